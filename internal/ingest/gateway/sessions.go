package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	// A session is pending until its first frame. The limits end the oldest, so a host that reconnects is never refused.
	maxPendingPerKey  = 4
	maxPendingPerNode = 1024
	// maxPublishingPerKey covers the current host and the replaced ones that are closing. A further session stays pending.
	maxPublishingPerKey = 4
	firstFrameTimeout   = 30 * time.Second
	accessCheckInterval = 500 * time.Millisecond
)

var (
	errEvicted           = errors.New("a newer connection has replaced this one, which had sent no frame")
	errFirstFrameTimeout = fmt.Errorf("the encoder has sent no usable frame within %s", firstFrameTimeout)
)

// session is one authorized connection, from before its Accept until after its Close.
type session struct {
	table *sessionTable
	id    streamID
	owner *keySessions
	// ctx ends with the reason to refuse the encoder.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	checkAccess  func() error
	timeout      *time.Timer
	isPublishing bool
}

// keySessions counts the sessions of one stream key. sessionTable.mutex guards the counts.
type keySessions struct {
	totalCount, pendingCount int
	// publishing has an element for each session that has passed startPublishing.
	publishing chan struct{}
}

// sessionTable limits the sessions of a gateway. The zero value is ready to use.
type sessionTable struct {
	mutex sync.Mutex // guards the fields below
	keys  map[streamID]*keySessions
	// pending is ordered by age, the oldest first.
	pending []*session
}

// openSession returns a session that ends once checkAccess fails. The caller must call its close.
func (t *sessionTable) openSession(id streamID, checkAccess func() error) *session {
	s := &session{table: t, id: id, checkAccess: checkAccess}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.timeout = time.AfterFunc(firstFrameTimeout, func() { s.cancel(errFirstFrameTimeout) })
	go s.watchAccess()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.keys == nil {
		t.keys = map[streamID]*keySessions{}
	}
	if t.keys[id] == nil {
		t.keys[id] = &keySessions{publishing: make(chan struct{}, maxPublishingPerKey)}
	}
	if s.owner = t.keys[id]; s.owner.pendingCount == maxPendingPerKey {
		oldest := t.pending[slices.IndexFunc(t.pending, func(other *session) bool { return other.owner == s.owner })]
		t.evictSession(oldest, "stream key", maxPendingPerKey)
	} else if len(t.pending) == maxPendingPerNode {
		// MaxFunc returns the first of equal elements.
		t.evictSession(slices.MaxFunc(t.pending, func(a, b *session) int { return a.owner.pendingCount - b.owner.pendingCount }), "node", maxPendingPerNode)
	}
	s.owner.totalCount++
	s.owner.pendingCount++
	t.pending = append(t.pending, s)
	return s
}

func (t *sessionTable) evictSession(s *session, scope string, limit int) {
	t.removePending(s)
	s.cancel(fmt.Errorf("%w: the limit is %d such connections for each %s", errEvicted, limit, scope))
}

func (t *sessionTable) removePending(s *session) {
	if index := slices.Index(t.pending, s); index >= 0 {
		t.pending = slices.Delete(t.pending, index, index+1)
		s.owner.pendingCount--
	}
}

// watchAccess reaches a session that has no publisher or writes no frame to it, and so gets no refusal from the origin.
func (s *session) watchAccess() {
	ticker := time.NewTicker(accessCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			if err := s.checkAccess(); err != nil {
				s.cancel(err)
			}
		}
	}
}

// startPublishing takes the first frame. It returns an error if the session has ended, and must not replace the channel's host.
// The end of ctx ends the wait for maxPublishingPerKey, because the other sessions may wait for this one's lease.
func (s *session) startPublishing(ctx context.Context) error {
	select {
	case s.owner.publishing <- struct{}{}:
		s.isPublishing = true
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	s.timeout.Stop()
	if err := s.checkAccess(); err != nil {
		s.cancel(err)
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.removePending(s)
	return context.Cause(s.ctx)
}

// runInterruptibly calls relay, and interrupts connection if the session ends meanwhile. It then returns the cause.
func (s *session) runInterruptibly(connection source.Connection, relay func() error) error {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(s.ctx, func() {
		connection.Interrupt()
		close(interrupted)
	})
	if err := relay(); stop() {
		return err
	}
	<-interrupted
	return context.Cause(s.ctx)
}

func (s *session) close() {
	s.timeout.Stop()
	if s.cancel(nil); s.isPublishing {
		<-s.owner.publishing
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.removePending(s)
	if s.owner.totalCount--; s.owner.totalCount == 0 {
		delete(s.table.keys, s.id)
	}
}

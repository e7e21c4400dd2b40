package gateway

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/client"
)

const (
	// handoverDelay is how long a publisher has to save its backlog once the next encoder has connected, or the gateway stops.
	handoverDelay = time.Second
	// maxDrainingPublishers limits a stream's publishers that only save a backlog. Each has two connections to every replica.
	maxDrainingPublishers = 3
	// maxLearnedURLs limits the replica URLs that a gateway remembers.
	maxLearnedURLs = 8
)

// streamID identifies the connections that may continue each other's publisher.
type streamID struct{ channel, streamKey string }

// publisherLease is one connection's exclusive use of its stream's publisher. The next connection starts a new session, which
// is newer than any host that has taken over meanwhile. At maxDrainingPublishers it continues the publisher instead.
type publisherLease struct {
	id streamID
	// ctx ends with the gateway, or with the cause client.ErrReplaced when the stream's next connection arrives.
	ctx     context.Context
	replace context.CancelCauseFunc
	// publisher is nil if the connection must start one. publisherTable.mutex guards writes.
	publisher *client.Publisher
	// isReleased is true once the connection has ended. publisherTable.mutex guards it.
	isReleased bool
	// handover passes the publisher, or nil, to the next lease.
	handover chan *client.Publisher
}

// publisherTable has the newest lease of each stream. The zero value is ready to use.
type publisherTable struct {
	mutex  sync.Mutex // guards the fields below
	leases map[streamID]*publisherLease
	// draining has the publishers of each stream that outlive their lease.
	draining map[streamID][]*client.Publisher
	// learnedURLs are replicas that closed publishers knew, the most recent first.
	learnedURLs []string
}

// acquireLease replaces the stream's current connection. It waits up to handoverDelay for the backlog of that.
func (t *publisherTable) acquireLease(ctx context.Context, id streamID) *publisherLease {
	return t.takeLease(ctx, id, true)
}

// acquireFreeLease is acquireLease, but returns nil if the stream has a connection.
func (t *publisherTable) acquireFreeLease(ctx context.Context, id streamID) *publisherLease {
	return t.takeLease(ctx, id, false)
}

func (t *publisherTable) takeLease(ctx context.Context, id streamID, replacesConnection bool) *publisherLease {
	t.mutex.Lock()
	previous := t.leases[id]
	if previous != nil && !previous.isReleased && !replacesConnection {
		t.mutex.Unlock()
		return nil
	}
	lease := &publisherLease{id: id, handover: make(chan *client.Publisher, 1)}
	lease.ctx, lease.replace = context.WithCancelCause(ctx)
	if t.leases == nil {
		t.leases, t.draining = map[streamID]*publisherLease{}, map[streamID][]*client.Publisher{}
	}
	t.leases[id] = lease
	t.mutex.Unlock()
	if previous != nil {
		previous.replace(client.ErrReplaced)
		t.setPublisher(lease, <-previous.handover)
	}
	return lease
}

func (t *publisherTable) setPublisher(lease *publisherLease, publisher *client.Publisher) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lease.publisher = publisher
	for _, older := range t.draining[lease.id] {
		older.YieldTo(publisher)
	}
}

// releaseLease waits until the backlog is saved or has expired, unless the next connection takes it or ctx ends.
// It leaves the show open, because an encoder does not tell the end of a show from a reconnect.
func (t *publisherTable) releaseLease(ctx context.Context, lease *publisherLease, logger *slog.Logger) {
	defer lease.replace(nil)
	t.mutex.Lock()
	lease.isReleased = true
	t.mutex.Unlock()
	publisher := lease.publisher
	var err error
	if publisher != nil {
		err = flushPublisher(lease.ctx, publisher)
	}
	t.mutex.Lock()
	hasSuccessor := t.leases[lease.id] != lease
	if !hasSuccessor {
		delete(t.leases, lease.id)
	}
	if publisher != nil {
		t.learnedURLs = joinURLs(publisher.ListReplicaURLs(), t.learnedURLs)
	}
	hasBacklog := hasSuccessor && errors.Is(err, context.Canceled)
	isContinued := hasBacklog && len(t.draining[lease.id]) >= maxDrainingPublishers && !publisher.Stats().IsReplaced
	if hasBacklog && !isContinued {
		t.draining[lease.id] = append(t.draining[lease.id], publisher)
	}
	t.mutex.Unlock()
	if isContinued {
		logger.Info("the next connection continues the backlog", "backlog_bytes", publisher.Stats().BacklogBytes)
		publisher.RemoveTracks()
		lease.handover <- publisher
		return
	}
	lease.handover <- nil
	if publisher == nil {
		return
	} else if hasBacklog {
		err = flushPublisher(ctx, publisher)
		t.mutex.Lock()
		t.draining[lease.id] = slices.DeleteFunc(t.draining[lease.id], func(other *client.Publisher) bool { return other == publisher })
		if len(t.draining[lease.id]) == 0 {
			delete(t.draining, lease.id)
		}
		t.mutex.Unlock()
	}
	publisher.Close()
	if stats := publisher.Stats(); stats.SavedFrames != stats.WrittenFrames {
		var unsavedCount uint64
		for track, writtenCount := range stats.WrittenFrames {
			unsavedCount += writtenCount - stats.SavedFrames[track]
		}
		logger.Warn("some of the encoder's frames are not saved", "frame_count", unsavedCount, "backlog_bytes", stats.BacklogBytes, "error", err)
	}
}

// flushPublisher waits for the backlog of publisher until handoverDelay after the end of ctx.
func flushPublisher(ctx context.Context, publisher *client.Publisher) error {
	flushContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(handoverDelay, cancel) })()
	return publisher.Flush(flushContext)
}

// listLearnedURLs returns replicas that running or closed publishers know. Any regional node accepts any channel.
func (t *publisherTable) listLearnedURLs() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	urls := t.learnedURLs
	for _, lease := range t.leases {
		if len(urls) == maxLearnedURLs {
			break
		} else if lease.publisher != nil {
			urls = joinURLs(urls, lease.publisher.ListReplicaURLs())
		}
	}
	return urls
}

// joinURLs returns the first maxLearnedURLs distinct URLs of first and second.
func joinURLs(first, second []string) (urls []string) {
	for _, url := range slices.Concat(first, second) {
		if len(urls) < maxLearnedURLs && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}

package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/delivery/httpserver/tlssession"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// connectionsPerLoop is the mean number of connections at which another loop
	// comes into use, if there is a thread for it. A broadcast wakes one thread for each loop with waiters.
	connectionsPerLoop = 128
	// At maxConnectionsPerLoop another one does even if the load has not raised GOMAXPROCS yet, as in a burst of joins.
	maxConnectionsPerLoop = 512
	// acceptsPerTurn bounds the work that a burst of connections puts before a busy loop.
	acceptsPerTurn = 16
	// acceptRetryDelay follows a failure such as a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// server accepts connections and divides them among event loops.
type server struct {
	options         Options
	group           *errgroup.Group
	connectionCount atomic.Int64
	startTime       time.Time

	mutex sync.Mutex // guards loops
	loops []*loop
}

func serveEventLoops(ctx context.Context, options Options, listeners []Listener) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err == nil && limit.Cur < 2*uint64(options.MaxConnections) {
		// The rest of the process needs descriptors too.
		options.MaxConnections = min(options.MaxConnections, int(limit.Cur-min(limit.Cur/4, 1024)))
	}
	group, ctx := errgroup.WithContext(ctx)
	s := &server{options: options, group: group, startTime: time.Now()}
	for _, listener := range listeners {
		group.Go(func() error { return s.acceptConnections(ctx, listener) })
	}
	return group.Wait()
}

// acceptConnections accepts raw descriptors, which Go's poller never watches.
func (s *server) acceptConnections(ctx context.Context, listener Listener) error {
	defer listener.Close()
	tcpListener, isTCP := listener.Listener.(*net.TCPListener)
	if !isTCP {
		return fmt.Errorf("listener on %s is a %T, expected a *net.TCPListener", listener.Addr(), listener.Listener)
	}
	file, err := tcpListener.File()
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Unix(1, 0)) })()
	rawListener, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var tlsConfig *tlssession.Config
	if base := listener.TLS.Clone(); base != nil {
		base.NextProtos, base.DynamicRecordSizingDisabled = []string{http2.NextProtoTLS, "http/1.1"}, true
		tlsConfig = tlssession.NewConfig(base)
	}
	for count := 1; ctx.Err() == nil; count++ {
		if count%acceptsPerTurn == 0 {
			runtime.Gosched()
		}
		var descriptor int
		var acceptErr error
		err := rawListener.Read(func(listenerDescriptor uintptr) bool {
			descriptor, acceptErr = acceptSocket(int(listenerDescriptor))
			return !errors.Is(acceptErr, unix.EAGAIN)
		})
		switch {
		case err != nil && ctx.Err() == nil:
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		case err != nil, errors.Is(acceptErr, unix.ECONNABORTED), errors.Is(acceptErr, unix.EINTR):
		case acceptErr != nil:
			s.options.Logger.Warn("accept failed", "address", listener.Addr(), "error", acceptErr)
			time.Sleep(acceptRetryDelay)
		default:
			s.startConnection(ctx, descriptor, tlsConfig)
		}
	}
	return nil
}

func (s *server) startConnection(ctx context.Context, descriptor int, tlsConfig *tlssession.Config) {
	if s.connectionCount.Add(1) > int64(s.options.MaxConnections) {
		s.closeSocket(descriptor)
		return
	}
	// A socket does not inherit TCP_NOTSENT_LOWAT from a Multipath TCP listener, which is Go's default.
	configureSocket(descriptor)
	accepted := &connection{descriptor: descriptor}
	if tlsConfig != nil {
		accepted.tls, accepted.tlsSession = &accepted.tlsSession, tlssession.New(tlsConfig)
	}
	s.assignConnection(ctx, accepted)
}

func (s *server) closeSocket(descriptor int) {
	closeDescriptor(descriptor)
	s.connectionCount.Add(-1)
}

// assignConnection passes accepted to the least loaded of the loops in use.
func (s *server) assignConnection(ctx context.Context, accepted *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.loops) < s.countRequiredLoops() {
		if added, err := newLoop(s); err != nil {
			s.options.Logger.Warn("cannot start an event loop", "error", err)
		} else {
			s.loops = append(s.loops, added)
			s.group.Go(func() error { return added.run(ctx) })
		}
	}
	if selected := s.findLeastLoadedLoop(); selected == nil || !selected.postConnection(accepted) {
		s.closeSocket(accepted.descriptor)
	}
}

// countRequiredLoops follows GOMAXPROCS, which follows the load, since further loops only add wake-ups.
func (s *server) countRequiredLoops() int {
	count := int(s.connectionCount.Load())
	return min(threads.GetLimit(), 1+count/connectionsPerLoop, max(runtime.GOMAXPROCS(0), 1+count/maxConnectionsPerLoop))
}

// findLeastLoadedLoop returns nil if there is no loop. It requires s.mutex.
func (s *server) findLeastLoadedLoop() (selected *loop) {
	for _, candidate := range s.loops[:min(s.countRequiredLoops(), len(s.loops))] {
		if selected == nil || candidate.connectionCount.Load() < selected.connectionCount.Load() {
			selected = candidate
		}
	}
	return selected
}

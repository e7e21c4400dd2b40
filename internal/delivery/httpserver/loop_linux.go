package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// roundSize is the number of connections that a loop serves between two
	// looks at its sockets and its mailbox.
	roundSize = 128
	// clockStride is the number of connections between two looks at the clock.
	clockStride       = 4
	receiveBytesLimit = 32 << 10
	// After maxBusyTime a loop wakes itself through Go's poller. The scheduler
	// polls only if nothing is runnable, so the links that bring media would
	// otherwise wait for the runtime's monitor thread, which may be asleep.
	maxBusyTime = 4 * time.Millisecond

	socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	closeEvents  = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// loop serves a set of connections on one goroutine, which owns them and every
// field outside the mailbox.
type loop struct {
	server          *server
	connectionCount atomic.Int64
	mailbox         mailbox

	// epollFile lets Go's poller wait for epollDescriptor, so an idle loop holds no thread.
	epollFile       *os.File
	epollDescriptor int
	// connections is indexed by epoll key. freeKeys are its nil elements.
	connections []*connection
	freeKeys    []int32
	// first and last delimit the queue of connections that may have output.
	first, last *connection
	// passEnd, unless nil, was the last of the queue when the pass started.
	passEnd   *connection
	passTimer *passTimer
	// joining has the new connections with input, oldest first.
	joining   []*connection
	waitLists map[*Signal]*waitList

	// now and dateField are updated once per round.
	now       time.Time
	dateField *Field

	// The buffers below are shared by all connections.
	events              [2 * roundSize]unix.EpollEvent
	vectors             [maxBatchChunks]unix.Iovec
	received, plaintext [receiveBytesLimit]byte
	headerBlock         []byte
	batch               batch
	request             requestBuilder
	paths               pathCache
	output              Output
	signalled           []*waitList
}

func newLoop(server *server) (*loop, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	l := &loop{server: server, waitLists: map[*Signal]*waitList{}, epollDescriptor: epollDescriptor}
	if err := errors.Join(l.mailbox.open(epollDescriptor), unix.SetNonblock(epollDescriptor, true)); err != nil {
		l.mailbox.closeDescriptors()
		return nil, errors.Join(fmt.Errorf("configure epoll: %w", err), unix.Close(epollDescriptor))
	}
	l.passTimer, l.epollFile = server.options.Lag.newTimer(), os.NewFile(uintptr(epollDescriptor), "epoll")
	return l, nil
}

// postConnection passes a connection to the loop, unless the loop has stopped.
func (l *loop) postConnection(accepted *connection) bool {
	l.mailbox.mutex.Lock()
	defer l.mailbox.mutex.Unlock()
	if l.mailbox.isClosed {
		return false
	}
	l.connectionCount.Add(1)
	if len(l.mailbox.connections) == 0 {
		signalEventfd(l.mailbox.eventfd)
	}
	l.mailbox.connections = append(l.mailbox.connections, accepted)
	return true
}

// removeConnection ends the loop's ownership of removed.
func (l *loop) removeConnection(removed *connection) {
	// Closing is not enough: a child process between fork and exec may hold the socket open, and with it the registration.
	_ = controlEpoll(l.epollDescriptor, unix.EPOLL_CTL_DEL, removed.descriptor, nil)
	l.connections[removed.key], l.freeKeys = nil, append(l.freeKeys, removed.key)
	l.connectionCount.Add(-1)
}

func (l *loop) run(ctx context.Context) error {
	defer l.closeAll()
	rawEpoll, err := l.epollFile.SyscallConn()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = l.epollFile.SetReadDeadline(time.Unix(1, 0)) })()
	options := l.server.options
	sweepInterval := min(time.Second, min(options.HeaderTimeout, options.IdleTimeout, options.WriteTimeout)/4)
	var sweepTime time.Time
	// serveUntilIdle returns false to wait for an event, and true when a sweep is due.
	serveUntilIdle := func(uintptr) bool {
		for startTime := time.Now(); l.runRound(); {
			if l.now.After(sweepTime) {
				return true
			}
			if l.now.Sub(startTime) > maxBusyTime {
				signalEventfd(l.mailbox.eventfd)
				break
			}
		}
		return false
	}
	for {
		sweepTime = time.Now().Add(sweepInterval)
		if err := l.epollFile.SetReadDeadline(sweepTime); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		default:
		}
		if err := rawEpoll.Read(serveUntilIdle); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("wait for epoll: %w", err)
		}
		l.sweep()
	}
}

// runRound handles ready events and serves part of the queue. It reports whether
// work may remain.
func (l *loop) runRound() bool {
	eventCount := pollEvents(l.epollDescriptor, l.events[:])
	if l.updateTime(); l.passEnd == nil {
		l.passTimer.startPass(l.now)
	}
	hasMail := l.handleEvents(l.events[:eventCount])
	// A key is reused only here, after the events that could refer to its old connection.
	if hasMail {
		l.readMailbox()
	}
	l.admitConnection()
	l.serveQueue()
	if l.first == nil && len(l.joining) == 0 {
		return eventCount == len(l.events)
	}
	// The goroutines that bring media may be waiting for this processor.
	runtime.Gosched()
	return true
}

// serveQueue flushes up to roundSize connections, and fewer on a slow machine, where joins must still get their answer in time.
func (l *loop) serveQueue() {
	if l.passEnd == nil && l.first != nil {
		l.passEnd = l.last
	}
	for count := 0; count < roundSize && l.first != nil; count++ {
		served := l.first
		l.first, served.next, served.isQueued = served.next, nil, false
		if served.flush(); served == l.passEnd {
			l.passEnd = nil
		}
		if served.destination != nil && !served.isQueued && !served.isClosed {
			served.moveToDestination()
		}
		if count%clockStride == clockStride-1 && time.Since(l.now) > maxBusyTime {
			break
		}
	}
	if l.passEnd == nil {
		l.passTimer.endPass(l.first == nil && len(l.joining) == 0)
	}
}

// handleEvents passes events to their connections, and reports whether one is for the mailbox.
func (l *loop) handleEvents(events []unix.EpollEvent) (hasMail bool) {
	for _, event := range events {
		if event.Fd == mailboxKey {
			hasMail = true
		} else if ready := l.connections[event.Fd]; ready != nil {
			ready.handleEvents(event.Events)
		}
	}
	return hasMail
}

// admitConnection reads the first input of one new connection, which costs a TLS
// handshake or the media of a join. Doing so once a round gives joins all the
// time that is left over, and about a tenth of a saturated loop.
func (l *loop) admitConnection() {
	for len(l.joining) > 0 {
		admitted := l.joining[0]
		if l.joining[0], l.joining = nil, l.joining[1:]; !admitted.isClosed {
			admitted.admit()
			return
		}
	}
}

func (l *loop) updateTime() {
	previous := l.now
	if l.now = time.Now(); l.now.Unix() != previous.Unix() {
		l.dateField = NewField("Date", l.now.UTC().Format(http.TimeFormat))
	}
}

// enqueue schedules a flush of queued.
func (l *loop) enqueue(queued *connection) {
	if queued.isQueued {
		return
	}
	if queued.isQueued = true; l.first == nil {
		l.first = queued
	} else {
		l.last.next = queued
	}
	l.last = queued
}

func (l *loop) readMailbox() {
	l.mailbox.mutex.Lock()
	connections := l.mailbox.connections
	l.mailbox.connections, l.mailbox.signalled, l.signalled = nil, l.signalled[:0], l.mailbox.signalled
	l.mailbox.mutex.Unlock()
	for _, list := range l.signalled {
		list.wakeWaiters()
	}
	clear(l.signalled)
	for _, accepted := range connections {
		if len(l.freeKeys) == 0 {
			l.freeKeys, l.connections = append(l.freeKeys, int32(len(l.connections))), append(l.connections, nil)
		}
		accepted.key, l.freeKeys = l.freeKeys[len(l.freeKeys)-1], l.freeKeys[:len(l.freeKeys)-1]
		l.connections[accepted.key] = accepted
		accepted.open(l)
	}
}

// sweep applies the timeouts and drops unused wait lists.
func (l *loop) sweep() {
	l.updateTime()
	for _, open := range l.connections {
		if open != nil {
			open.checkTimeouts()
		}
	}
	l.abortStaleReaders()
	for signal, list := range l.waitLists {
		if !list.dropUnusedTopics() {
			signal.unsubscribe(list)
			delete(l.waitLists, signal)
		}
	}
}

func (l *loop) closeAll() {
	l.mailbox.mutex.Lock()
	l.mailbox.isClosed = true
	l.mailbox.mutex.Unlock()
	l.readMailbox()
	for _, open := range l.connections {
		if open != nil {
			open.close()
		}
	}
	for signal, list := range l.waitLists {
		signal.unsubscribe(list)
	}
	_ = l.epollFile.Close()
	l.mailbox.closeDescriptors()
}

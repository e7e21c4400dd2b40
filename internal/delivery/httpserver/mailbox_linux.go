package httpserver

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mailboxKey identifies a mailbox's descriptors among the keys of connections.
	mailboxKey = -1
	// A wake-up costs as much as several writes. Broadcasts therefore wake all loops together, at an interval
	// of wakeupIntervalStep for each connectionsPerLoop connections, up to maxWakeupInterval.
	// journal/edge-wake-ups.md has the gain.
	wakeupIntervalStep = time.Millisecond
	maxWakeupInterval  = 8 * time.Millisecond
)

// mailbox carries work from other goroutines to a loop.
type mailbox struct {
	// eventfd wakes the loop at once, and timerfd later. Both are edge-triggered and never read.
	eventfd, timerfd int

	mutex    sync.Mutex // guards the fields below
	isClosed bool
	// The loop is due to wake while either list has content.
	connections []*connection
	signalled   []*waitList
}

// open adds the descriptors of m to an epoll instance. closeDescriptors must follow, even after an error.
func (m *mailbox) open(epollDescriptor int) error {
	var eventErr, timerErr error
	m.eventfd, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	m.timerfd, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := errors.Join(eventErr, timerErr); err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: mailboxKey}
	return errors.Join(unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_ADD, m.eventfd, &event), unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_ADD, m.timerfd, &event))
}

func (m *mailbox) closeDescriptors() { _, _ = unix.Close(m.eventfd), unix.Close(m.timerfd) }

// postBroadcast has the loop, which belongs to server, wake the waiters of list.
func (m *mailbox) postBroadcast(list *waitList, server *server) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.signalled = append(m.signalled, list); m.isClosed || len(m.signalled) > 1 {
		return
	}
	if delay := computeWakeupDelay(int(server.connectionCount.Load()), time.Since(server.startTime)); delay > 0 {
		startTimerfd(m.timerfd, delay)
	} else {
		signalEventfd(m.eventfd)
	}
}

// computeWakeupDelay returns the time from uptime until the next wake-up of a server with connectionCount connections.
func computeWakeupDelay(connectionCount int, uptime time.Duration) time.Duration {
	interval := min(time.Duration(connectionCount/connectionsPerLoop)*wakeupIntervalStep, maxWakeupInterval)
	if interval == 0 {
		return 0
	}
	return interval - uptime%interval
}

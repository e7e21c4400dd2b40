package batchpoll

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRoundEvents bounds the events of one system call.
const maxRoundEvents = 256

// listener polls the connections that it has accepted, until it and all of them are closed.
type listener struct {
	net.Listener
	// sockets is the epoll instance of the connections. alarm is another one, in Go's poller, that has sockets
	// as a one-shot event. Input therefore wakes the process only while the listener is waiting for it.
	sockets int
	alarm   *os.File

	mutex sync.Mutex // guards the fields below
	// conns maps each descriptor to its connection.
	conns    map[int32]*Conn
	isClosed bool
}

// NewListener returns a listener whose connections are a *Conn. inner must accept *net.TCPConn. It is closed after an error.
func NewListener(inner net.Listener) (net.Listener, error) {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	alarm, alarmErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err := errors.Join(socketsErr, alarmErr, unix.SetNonblock(alarm, true), unix.EpollCtl(alarm, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT})); err != nil {
		unix.Close(sockets)
		unix.Close(alarm)
		inner.Close()
		return nil, fmt.Errorf("create the poller of %s: %w", inner.Addr(), err)
	}
	l := &listener{Listener: inner, sockets: sockets, alarm: os.NewFile(uintptr(alarm), "epoll"), conns: map[int32]*Conn{}}
	go l.run()
	return l, nil
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// Closing the original takes the socket out of Go's poller.
	defer accepted.Close()
	raw, err := accepted.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	var duplicateErr error
	if err := raw.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || duplicateErr != nil {
		return nil, fmt.Errorf("duplicate the socket of %s: %w", accepted.RemoteAddr(), errors.Join(err, duplicateErr))
	}
	conn := newConn(l, descriptor, accepted)
	if err := l.addConn(conn); err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return conn, nil
}

func (l *listener) addConn(conn *Conn) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(conn.descriptor)}
	if err := unix.EpollCtl(l.sockets, unix.EPOLL_CTL_ADD, conn.descriptor, &event); err != nil {
		return fmt.Errorf("poll the socket of %s: %w", conn.RemoteAddr(), err)
	}
	l.conns[event.Fd] = conn
	return nil
}

// removeConn must precede the close of the descriptor, which a child process may share until its exec.
func (l *listener) removeConn(conn *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = unix.EpollCtl(l.sockets, unix.EPOLL_CTL_DEL, conn.descriptor, nil) // It fails only for invalid arguments.
	delete(l.conns, int32(conn.descriptor))
	l.stopIfUnused()
}

// Close implements net.Listener. The accepted connections stay open.
func (l *listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.stopIfUnused()
	return l.Listener.Close()
}

func (l *listener) stopIfUnused() {
	if l.isClosed && len(l.conns) == 0 {
		_ = l.alarm.SetReadDeadline(time.Unix(1, 0)) // It fails only if run has ended.
	}
}

func (l *listener) run() {
	defer unix.Close(l.sockets)
	defer l.alarm.Close()
	alarm, _ := l.alarm.SyscallConn() // It fails only for a nil file.
	events, meter := make([]unix.EpollEvent, maxRoundEvents), rateMeter{}
	// The read returns at the deadline of stopIfUnused.
	_ = alarm.Read(func(descriptor uintptr) bool {
		for count := l.runRound(events); count > 0; count = l.runRound(events) {
			if meter.addRound(count, time.Now()) && count < len(events) {
				time.Sleep(maxInterval)
			}
		}
		// The event fires at once if input has arrived since the last round.
		pollEvents(int(descriptor), events)
		_ = unix.EpollCtl(int(descriptor), unix.EPOLL_CTL_MOD, l.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return false
	})
}

// runRound wakes the goroutines whose connections have an event, and returns the number of events.
func (l *listener) runRound(events []unix.EpollEvent) int {
	// The mutex keeps a descriptor from passing to another connection between its event and the lookup.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := pollEvents(l.sockets, events)
	for _, event := range events[:count] {
		l.conns[event.Fd].handleEvents(event.Events)
	}
	return count
}

// pollEvents does not wait, so it is never interrupted.
func pollEvents(descriptor int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

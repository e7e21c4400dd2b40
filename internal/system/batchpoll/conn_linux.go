package batchpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/system/nonblocking"
)

// Conn is a TCP connection. Deadlines, errors and Close work as in net.TCPConn.
type Conn struct {
	// descriptorMutex is read-locked during each system call, and guards isClosed.
	descriptorMutex sync.RWMutex
	descriptor      int
	isClosed        bool
	// hasEnded is true once the peer has closed or reset the connection. No further event reports that.
	hasEnded atomic.Bool
	// isDrained is true if the last read has emptied the socket. input.mutex guards it.
	isDrained     bool
	input, output direction

	owner                       *listener
	localAddress, remoteAddress net.Addr
}

// direction is the state of a connection's reads or of its writes.
type direction struct {
	mutex sync.Mutex // serialises the calls
	// ready has a buffer of one. It gets a value after each event, and when the deadline passes or the connection is closed.
	ready chan struct{}
	// isExpired is true while the deadline has passed.
	isExpired atomic.Bool

	deadlineMutex sync.Mutex // guards the fields below
	deadline      time.Time
	timer         *time.Timer
}

func newConn(owner *listener, descriptor int, original net.Conn) *Conn {
	c := &Conn{descriptor: descriptor, owner: owner, localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr()}
	c.input.ready, c.output.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	return c
}

func (c *Conn) handleEvents(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.hasEnded.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		c.input.notify()
	}
	if events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.output.notify()
	}
}

func (d *direction) notify() {
	select {
	case d.ready <- struct{}{}:
	default:
	}
}

func (d *direction) setDeadline(deadline time.Time) {
	d.deadlineMutex.Lock()
	defer d.deadlineMutex.Unlock()
	d.deadline = deadline
	d.applyDeadline()
}

// applyDeadline requires d.deadlineMutex.
func (d *direction) applyDeadline() {
	remaining := time.Until(d.deadline)
	switch d.isExpired.Store(!d.deadline.IsZero() && remaining <= 0); {
	case remaining <= 0:
		if d.notify(); d.timer != nil {
			d.timer.Stop()
		}
	case d.timer != nil:
		d.timer.Reset(remaining)
	default:
		d.timer = time.AfterFunc(remaining, func() {
			d.deadlineMutex.Lock()
			defer d.deadlineMutex.Unlock()
			d.applyDeadline()
		})
	}
}

// transfer makes one system call for d, unless the connection is closed or the deadline has passed.
func (c *Conn) transfer(d *direction, name string, call func(uintptr, []byte) (int, error), buffer []byte) (size int, err error) {
	c.descriptorMutex.RLock()
	defer c.descriptorMutex.RUnlock()
	if c.isClosed {
		err = net.ErrClosed
	} else if d.isExpired.Load() {
		err = os.ErrDeadlineExceeded
	} else if size, err = call(uintptr(c.descriptor), buffer); err == nil || errors.Is(err, unix.EAGAIN) {
		return size, err
	} else {
		err = os.NewSyscallError(name, err)
	}
	return 0, &net.OpError{Op: name, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	for {
		if c.isDrained && len(buffer) > 0 {
			<-c.input.ready
		}
		size, err := c.transfer(&c.input, "read", nonblocking.Read, buffer)
		isEmpty := errors.Is(err, unix.EAGAIN)
		c.isDrained = isEmpty || size > 0 && size < len(buffer) && !c.hasEnded.Load()
		if size == 0 && err == nil && len(buffer) > 0 {
			return 0, io.EOF
		} else if !isEmpty {
			return size, err
		}
	}
}

// Write implements net.Conn.
func (c *Conn) Write(buffer []byte) (written int, err error) {
	c.output.mutex.Lock()
	defer c.output.mutex.Unlock()
	for {
		size, err := c.transfer(&c.output, "write", nonblocking.Write, buffer[written:])
		if written += size; errors.Is(err, unix.EAGAIN) {
			<-c.output.ready
		} else if err != nil || written == len(buffer) {
			return written, err
		}
	}
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.descriptorMutex.Lock()
	defer c.descriptorMutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.owner.removeConn(c)
	// That stops the timers, and wakes the calls in progress.
	c.input.setDeadline(time.Time{})
	c.output.setDeadline(time.Time{})
	return unix.Close(c.descriptor)
}

// Control calls use with the socket's descriptor, as syscall.RawConn does.
func (c *Conn) Control(use func(descriptor uintptr)) error {
	c.descriptorMutex.RLock()
	defer c.descriptorMutex.RUnlock()
	if c.isClosed {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	c.output.setDeadline(deadline)
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.input.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.output.setDeadline(deadline)
	return nil
}

//go:build !race

package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount limits the buffers of one system call.
const maxVectorCount = 64

// Conn is a TCP connection. Deadlines, errors and Close work as in net.TCPConn.
type Conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer operation
}

// operation holds the arguments and results of a call in progress, so that a
// call allocates no closure.
type operation struct {
	mutex sync.Mutex // guards the fields below
	// attempt reports false if the socket is not ready.
	attempt func(descriptor uintptr) bool
	buffer  []byte
	// rest are the buffers to write after buffer.
	rest net.Buffers
	size int
	err  error
}

// NewConn returns a Conn for tcp.
func NewConn(tcp *net.TCPConn) *Conn {
	c := &Conn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	return c
}

// Read reads from a non-blocking descriptor.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return transfer(syscall.SYS_READ, descriptor, unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer))
}

// transfer makes a system call whose further arguments, if any, are 0.
func transfer(call, descriptor uintptr, data unsafe.Pointer, count int) (int, error) {
	for {
		switch size, _, errno := syscall.RawSyscall6(call, descriptor, uintptr(data), uintptr(count), 0, 0, 0); errno {
		case 0:
			return int(size), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

func (o *operation) attemptRead(descriptor uintptr) bool {
	// Unlike read, recvfrom skips the file system layer.
	o.size, o.err = transfer(unix.SYS_RECVFROM, descriptor, unsafe.Pointer(unsafe.SliceData(o.buffer)), len(o.buffer))
	return !errors.Is(o.err, syscall.EAGAIN)
}

func (o *operation) attemptWrite(descriptor uintptr) bool {
	for written := 0; ; {
		for written >= len(o.buffer) {
			if len(o.rest) == 0 {
				return true
			}
			written -= len(o.buffer)
			o.buffer, o.rest = o.rest[0], o.rest[1:]
		}
		o.buffer = o.buffer[written:]
		if written, o.err = o.send(descriptor); o.err != nil {
			return !errors.Is(o.err, syscall.EAGAIN)
		}
		o.size += written
	}
}

// send writes once, from buffer on.
func (o *operation) send(descriptor uintptr) (int, error) {
	if len(o.rest) == 0 {
		return transfer(unix.SYS_SENDTO, descriptor, unsafe.Pointer(unsafe.SliceData(o.buffer)), len(o.buffer))
	}
	var vectors [maxVectorCount]syscall.Iovec
	count := 1 + min(len(o.rest), maxVectorCount-1)
	for index, buffer := 0, o.buffer; index < count; index++ {
		if index > 0 {
			buffer = o.rest[index-1]
		}
		vectors[index].Base = unsafe.SliceData(buffer)
		vectors[index].SetLen(len(buffer))
	}
	return transfer(syscall.SYS_WRITEV, descriptor, unsafe.Pointer(&vectors), count)
}

// run calls attempt through wait until it is done.
func (c *Conn) run(o *operation, name string, wait func(func(uintptr) bool) error, buffer []byte, rest net.Buffers) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.buffer, o.rest, o.size, o.err = buffer, rest, 0, nil
	err := wait(o.attempt)
	o.buffer, o.rest = nil, nil
	if waitErr, isWrapped := errors.AsType[*net.OpError](err); isWrapped {
		waitErr.Op = name
	} else if err == nil && o.err != nil {
		err = &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, o.err)}
	}
	return o.size, err
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil // recvfrom would wait for data.
	}
	size, err := c.run(&c.reader, "read", c.raw.Read, buffer, nil)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

// Write implements net.Conn.
func (c *Conn) Write(buffer []byte) (int, error) {
	return c.run(&c.writer, "write", c.raw.Write, buffer, nil)
}

// WriteBuffers writes all of buffers, which it may modify.
func (c *Conn) WriteBuffers(buffers net.Buffers) error {
	_, err := c.run(&c.writer, "write", c.raw.Write, nil, buffers)
	return err
}

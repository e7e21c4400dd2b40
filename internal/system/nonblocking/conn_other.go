//go:build !linux || race

package nonblocking

import (
	"net"
	"syscall"
)

// Conn is the TCP connection itself on other systems, and under the race
// detector, which learns from the net package that a write precedes its read.
type Conn struct{ *net.TCPConn }

// NewConn returns a Conn for tcp.
func NewConn(tcp *net.TCPConn) *Conn { return &Conn{tcp} }

// Read reads from a non-blocking descriptor.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	size, err := syscall.Read(int(descriptor), buffer)
	return max(size, 0), err
}

// WriteBuffers writes all of buffers, which it may modify.
func (c *Conn) WriteBuffers(buffers net.Buffers) error {
	_, err := buffers.WriteTo(c.TCPConn)
	return err
}

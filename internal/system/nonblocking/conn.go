// Package nonblocking reads and writes TCP sockets without telling Go's
// scheduler that a system call is in progress.
//
// The net package treats each read and write as a call that may block. In a
// process that sleeps between messages, the first one wakes the runtime's monitor
// thread, which then polls every 20 µs until the process sleeps again. A
// non-blocking socket never needs that. journal/wake-ups.md has the gain.
package nonblocking

import "net"

// Listener is a TCP listener whose connections are a *Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return Wrap(accepted), err
}

// Wrap returns a *Conn if conn is a *net.TCPConn, and otherwise conn.
func Wrap(conn net.Conn) net.Conn {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		return NewConn(tcp)
	}
	return conn
}

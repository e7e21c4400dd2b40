package ingest

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isAbandoned reports whether the host has closed conn. After a pause of the node, most of
// the connections that wait to be accepted are, and their handshakes would delay the others.
func isAbandoned(conn net.Conn) (isClosed bool) {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { // A failure shows in the first read.
				readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
				isClosed = readyCount > 0
			})
		}
	}
	return isClosed
}

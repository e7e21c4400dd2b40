package load

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// allowAllLocalPorts makes connect choose among even and odd ports alike. By default it tries every even
// port first, so each connection beyond half of ip_local_port_range scans that half.
func allowAllLocalPorts(_, _ string, socket syscall.RawConn) error {
	// The upper 16 bits are the highest port, and the lower 16 the lowest. The system's range still applies.
	const widestRange = -1<<16 | 1
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, widestRange) // An older kernel keeps its default.
	})
}

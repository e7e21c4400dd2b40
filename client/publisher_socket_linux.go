package client

import (
	"net/netip"
	"syscall"
)

// selectCongestionControl asks for BBR, because loss-based algorithms cannot
// carry a ladder over a lossy uplink. Loopback loses nothing and is left alone.
func selectCongestionControl(_, address string, socket syscall.RawConn) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return nil
	}
	return socket.Control(func(descriptor uintptr) {
		// Without the module, or permission to use it, the system's default applies.
		_ = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr")
	})
}

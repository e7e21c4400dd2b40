// Package bbr selects the BBR congestion control for TCP connections that carry a host's media.
package bbr

import (
	"net/netip"
	"syscall"
)

// Select is a net.Dialer.Control that asks for BBR, because loss-based algorithms cannot
// carry a ladder over a lossy path. Loopback loses nothing and is left alone.
func Select(_, address string, socket syscall.RawConn) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return nil
	}
	return socket.Control(setOption)
}

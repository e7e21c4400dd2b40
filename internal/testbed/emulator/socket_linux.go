package emulator

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isReset reports whether the peer of a socket has reset the connection, even
// if data is still unread.
func isReset(raw syscall.RawConn) (reset bool) {
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		reset = err == nil && info.State == unix.BPF_TCP_CLOSE
	})
	return reset
}

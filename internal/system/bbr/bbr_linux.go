package bbr

import "syscall"

func setOption(descriptor uintptr) {
	// Without the module, or permission to use it, the system's default applies.
	_ = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr")
}

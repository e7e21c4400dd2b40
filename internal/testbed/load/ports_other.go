//go:build !linux

package load

import "syscall"

func allowAllLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }

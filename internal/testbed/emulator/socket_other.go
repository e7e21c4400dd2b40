//go:build !linux

package emulator

import "syscall"

func isReset(syscall.RawConn) bool { return false }

//go:build !linux

package client

import "syscall"

func selectCongestionControl(_, _ string, _ syscall.RawConn) error { return nil }

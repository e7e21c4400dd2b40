//go:build !linux

package emulator

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"syscall"
)

var errPacketsUnsupported = errors.New("packet mode requires Linux")

func isReset(syscall.RawConn) bool { return false }

// RunWithPackets fails on this system.
func RunWithPackets(context.Context, string, ...string) error { return errPacketsUnsupported }

func openNodeTUN() ([]*os.File, error) { return nil, errPacketsUnsupported }

func openNumberedTUN(prefix netip.Prefix) ([]*os.File, netip.Prefix, error) {
	return nil, prefix, errPacketsUnsupported
}

func bindLoopback(func(port uint16)) func(string, string, syscall.RawConn) error { return nil }

//go:build !linux

package emulator

import (
	"context"
	"errors"
	"os"
	"syscall"
)

var errPacketsUnsupported = errors.New("packet mode requires Linux")

func isReset(syscall.RawConn) bool { return false }

// RunWithPackets fails on this system.
func RunWithPackets(context.Context, string, ...string) error { return errPacketsUnsupported }

func openTUN() ([]*os.File, error) { return nil, errPacketsUnsupported }

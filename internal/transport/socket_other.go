//go:build !linux

package transport

import (
	"errors"
	"net"
)

func tuneSocket(_ *net.TCPConn, isLoopback bool) error {
	if !isLoopback {
		return errors.New("BBR requires Linux")
	}
	return nil
}

func isLosingMostPackets(*net.TCPConn, bool) bool { return false }

func restartBBR(*net.TCPConn) {}

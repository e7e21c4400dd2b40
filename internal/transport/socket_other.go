//go:build !linux

package transport

import (
	"errors"
	"net"
)

func tuneSocket(_ *net.TCPConn, useBBR bool) error {
	if useBBR {
		return errors.New("BBR requires Linux")
	}
	return nil
}

func isLosingMostPackets(*net.TCPConn) bool { return false }

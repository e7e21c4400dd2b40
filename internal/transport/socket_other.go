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

func readSocketState(*net.TCPConn) (state socketState, isValid bool) { return state, false }

func restartBBR(*net.TCPConn) {}

func countArrivals(*net.TCPConn) uint64 { return 0 }

func limitPacingRate(*net.TCPConn, float64) {}

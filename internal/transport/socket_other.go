//go:build !linux

package transport

import (
	"errors"
	"net"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

func tuneSocket(_ *net.TCPConn, isLoopback bool) error {
	if !isLoopback {
		return errors.New("BBR requires Linux")
	}
	return nil
}

func readPacketCounts(*net.TCPConn) (counts congestion.PacketCounts, isValid bool) {
	return counts, false
}

func restartBBR(*net.TCPConn) {}

func countArrivals(*net.TCPConn) uint64 { return 0 }

func limitPacingRate(*net.TCPConn, float64) {}

func refreshBBR(*net.TCPConn) bool { return true }

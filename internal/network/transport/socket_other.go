//go:build !linux

package transport

import (
	"net"
	"syscall"
)

const (
	maxSocketCount = 1
	// maxPacketBytes fits most paths. A probe cannot tell, because its packet may be fragmented.
	maxPacketBytes = 1400
)

func newSocketControl(int) func(string, string, syscall.RawConn) error { return nil }

func steerDatagrams(*net.UDPConn, int) {}

func getReadBuffer(*net.UDPConn) int { return socketBufferBytes }

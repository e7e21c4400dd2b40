//go:build !linux

package udpoffload

import (
	"errors"
	"net"
	"net/netip"
)

func enableCoalescing(*net.UDPConn) error { return nil }

func parseSegmentSize([]byte) int { return 0 }

func writeSegments(*net.UDPConn, []byte, int, netip.AddrPort) error { return errors.ErrUnsupported }

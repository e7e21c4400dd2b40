//go:build !linux

package udpoffload

import (
	"net"
	"net/netip"
	"slices"
)

func enableCoalescing(*net.UDPConn) error { return nil }

func parseSegmentSize([]byte) int { return 0 }

func writeSegments(conn *net.UDPConn, batch []byte, segmentSize int, destination netip.AddrPort) error {
	for datagram := range slices.Chunk(batch, segmentSize) {
		if _, err := conn.WriteToUDPAddrPort(datagram, destination); err != nil {
			return err
		}
	}
	return nil
}

package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/system/threads"
	"github.com/sobel-market/livedge/internal/system/udpoffload"
)

// socketBufferBytes holds the bursts of several Gbit/s, and what arrives during a short pause of the process.
const socketBufferBytes = 16 << 20

// socket is one of the UDP sockets that share the peer port. Each has a reading goroutine.
type socket struct {
	*net.UDPConn
	reader *udpoffload.Reader
	// busySince is the monotonic time since which that goroutine has not read, or 0 while it waits for datagrams.
	busySince atomic.Int64
}

func openSockets(address string, logger *slog.Logger) (sockets []*socket, err error) {
	socketCount := min(threads.GetLimit(), maxSocketCount)
	for range socketCount {
		opened := &socket{}
		if opened.UDPConn, err = listenUDP(address, socketCount); err == nil {
			sockets = append(sockets, opened)
			opened.reader, err = udpoffload.NewReader(opened.UDPConn)
		}
		if err == nil {
			err = opened.reader.EnableTimestamps()
		}
		if err != nil {
			closeSockets(sockets)
			return nil, fmt.Errorf("open the UDP socket of the peer port: %w", err)
		}
	}
	steerDatagrams(sockets[0].UDPConn, socketCount)
	if size := getReadBuffer(sockets[0].UDPConn); size < socketBufferBytes/4 {
		logger.Warn("the UDP receive buffer is small, so bursts above about 100 Mbit/s are lost and sent again; raise net.core.rmem_max", "bytes", size, "recommended", socketBufferBytes)
	}
	return sockets, nil
}

// listenUDP opens one of socketCount sockets on address.
func listenUDP(address string, socketCount int) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: newSocketControl(socketCount)}
	opened, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	udp := opened.(*net.UDPConn)
	// Linux lowers a size above its limit, and other systems refuse it.
	_ = errors.Join(udp.SetReadBuffer(socketBufferBytes), udp.SetWriteBuffer(socketBufferBytes))
	return udp, nil
}

func closeSockets(sockets []*socket) {
	for _, open := range sockets {
		open.Close()
	}
}

// countOverheadBytes returns what IP, UDP and encryption add to the link's datagrams. A host name may resolve to IPv6.
func countOverheadBytes(peerAddress string) int {
	const ipv4Bytes, ipv6Bytes, udpBytes = 20, 40, 8
	if parsed, err := netip.ParseAddrPort(peerAddress); err == nil && parsed.Addr().Is4() {
		return ipv4Bytes + udpBytes + idBytes + tagBytes
	}
	return ipv6Bytes + udpBytes + idBytes + tagBytes
}

package virtualtcp

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

// proxyRoundTrip is that between a server and the proxy beside it.
const proxyRoundTrip = 200 * time.Microsecond

// ProxiedConn is a server's end of a connection through a proxy that terminates TCP. All
// that the proxy has taken looks delivered, and no socket option reaches the last mile.
type ProxiedConn struct{ *Conn }

// DialThroughProxy is Dial with a proxy beside the server, which takes data until bufferSize bytes are unsent.
func DialThroughProxy(ctx context.Context, lastMile *emulator.LastMile, bufferSize int) (*Conn, ProxiedConn, error) {
	client, server, err := Dial(ctx, lastMile)
	if err == nil {
		server.lock(func() { server.unsentLimit = bufferSize })()
	}
	return client, ProxiedConn{server}, err
}

// Measure implements httpserver.Socket.
func (c ProxiedConn) Measure() httpserver.SocketState {
	writtenBytes := c.Conn.Measure().WrittenBytes
	return httpserver.SocketState{WrittenBytes: writtenBytes, DeliveredBytes: writtenBytes, RoundTrip: proxyRoundTrip}
}

// RestartCongestionControl implements httpserver.Socket.
func (ProxiedConn) RestartCongestionControl() {}

// LimitPacingRate implements httpserver.Socket.
func (ProxiedConn) LimitPacingRate(int) {}

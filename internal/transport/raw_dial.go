package transport

import (
	"context"
	"net"
)

// DialContext opens a plain TCP connection to another node's public listener, by the same route as a link.
func (t *Transport) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return t.proxy.connect(ctx, address, false)
}

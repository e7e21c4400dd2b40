//go:build !linux

package httpserver

import (
	"context"
	"net"
)

func configureConnection(net.Conn) {}

func serveEventLoops(ctx context.Context, options Options, listeners []Listener) error {
	return serveStandard(ctx, options, listeners)
}

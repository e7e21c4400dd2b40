//go:build !linux

package httpserver

import (
	"context"
	"net"
)

func configureConnection(connection net.Conn) Socket {
	socket, _ := connection.(Socket)
	return socket
}

func serveEventLoops(ctx context.Context, options Options, listeners []Listener) error {
	return serveStandard(ctx, options, listeners)
}

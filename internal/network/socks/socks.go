// Package socks dials through a SOCKS5 proxy and keeps the socket accessible.
package socks

import (
	"context"
	"net"

	"golang.org/x/net/proxy"
)

// establishedDialer hands an open connection to the SOCKS client, whose own
// result hides the *net.TCPConn.
type establishedDialer struct{ net.Conn }

func (d establishedDialer) Dial(_, _ string) (net.Conn, error) { return d.Conn, nil }

// DialContext keeps the SOCKS client from wrapping Dial in a goroutine, which races when ctx ends.
func (d establishedDialer) DialContext(context.Context, string, string) (net.Conn, error) {
	return d.Conn, nil
}

// Dial connects to address through the proxy at proxyAddress. The result is a *net.TCPConn.
func Dial(ctx context.Context, proxyAddress, user, password, address string) (net.Conn, error) {
	opened, err := new(net.Dialer).DialContext(ctx, "tcp", proxyAddress)
	if err != nil {
		return nil, err
	}
	client, err := proxy.SOCKS5("tcp", proxyAddress, &proxy.Auth{User: user, Password: password}, establishedDialer{opened})
	if err == nil {
		_, err = client.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

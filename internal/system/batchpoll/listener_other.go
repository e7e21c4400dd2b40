//go:build !linux

package batchpoll

import "net"

// NewListener returns inner on a system without epoll.
func NewListener(inner net.Listener) (net.Listener, error) { return inner, nil }

//go:build !linux

package httpserver

import "net"

func limitUnsentBytes(net.Conn) {}

//go:build !linux

package client

import "net"

func limitUnsentBytes(net.Conn) {}

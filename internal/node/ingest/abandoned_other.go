//go:build !linux

package ingest

import "net"

// isAbandoned returns false, since only Linux reports a closed connection before its data is read.
func isAbandoned(net.Conn) bool { return false }

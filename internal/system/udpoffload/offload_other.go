//go:build !linux

package udpoffload

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

type receiver struct {
	conn        *net.UDPConn
	arrivalTime time.Time
}

func (*receiver) enableTimestamps() error { return nil }

func newReceiver(conn *net.UDPConn) (*receiver, error) { return &receiver{conn: conn}, nil }

func (r *receiver) receive(buffer []byte) (size, segmentSize int, err error) {
	size, err = r.conn.Read(buffer)
	return size, 0, err
}

func writeSegments(*net.UDPConn, []byte, int, netip.AddrPort) error { return errors.ErrUnsupported }

// Package udpoffload moves several UDP datagrams of one size in one system call,
// with Linux's UDP_SEGMENT and UDP_GRO (udp(7)). Without them, it moves one at a time.
package udpoffload

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// The kernel's limits for one call.
const (
	MaxSegmentCount = 64
	MaxBatchBytes   = 65507
)

// Reader reads batches from one socket, on one goroutine.
type Reader struct {
	receiver *receiver
	buffer   []byte
}

// NewReader lets the kernel coalesce the datagrams that arrive on conn.
func NewReader(conn *net.UDPConn) (*Reader, error) {
	created, err := newReceiver(conn)
	return &Reader{receiver: created, buffer: make([]byte, 1<<16)}, err
}

// ReadBatch returns consecutive datagrams of segmentSize bytes, of which the last
// may be shorter. They are valid until the next call.
func (r *Reader) ReadBatch() (batch []byte, segmentSize int, err error) {
	size, segmentSize, err := r.receiver.receive(r.buffer)
	if err != nil {
		return nil, 0, err
	}
	return r.buffer[:size], cmp.Or(segmentSize, size, 1), nil
}

// EnableTimestamps makes the kernel note when datagrams arrive, on Linux.
func (r *Reader) EnableTimestamps() error { return r.receiver.enableTimestamps() }

// MeasureWait returns the time since the last batch arrived, or 0 without timestamps. A step of the wall clock distorts it.
func (r *Reader) MeasureWait() time.Duration {
	if r.receiver.arrivalTime.IsZero() {
		return 0
	}
	return time.Since(r.receiver.arrivalTime)
}

// WriteBatch sends batch as datagrams of segmentSize bytes, of which the last may be shorter.
func WriteBatch(conn *net.UDPConn, batch []byte, segmentSize int, destination netip.AddrPort) error {
	if err := writeSegments(conn, batch, segmentSize, destination); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	for datagram := range slices.Chunk(batch, segmentSize) {
		if _, err := conn.WriteToUDPAddrPort(datagram, destination); err != nil {
			return err
		}
	}
	return nil
}

package srt

import (
	"io"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
)

// datagramSource is the input of a transport stream.
type datagramSource interface {
	// readDatagram also returns the number of datagrams that are lost directly before data.
	// It returns os.ErrDeadlineExceeded after flushTimeout without one.
	readDatagram() (data []byte, lostCount int, err error)
}

// datagramReader is the datagramSource of an SRT connection.
type datagramReader struct {
	conn gosrt.Conn
	// sequenceNumber is that of the latest datagram, if hasDatagrams is true.
	sequenceNumber circular.Number
	hasDatagrams   bool
	// readCount is the number of datagrams so far. The input ends at stopCount, unless that is nil.
	readCount uint64
	stopCount atomic.Pointer[uint64]
}

func (r *datagramReader) readStatistics() (statistics gosrt.Statistics) {
	r.conn.Stats(&statistics)
	return statistics
}

// stop ends the input after the datagrams that have arrived, which the library delivers only after their latency. Any goroutine may call it.
func (r *datagramReader) stop() {
	r.stopCount.CompareAndSwap(nil, new(r.readStatistics().Accumulated.PktRecvUnique))
	_ = r.conn.SetReadDeadline(time.Now()) // The next deadline ends the wait too.
}

func (r *datagramReader) readDatagram() (data []byte, lostCount int, err error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(flushTimeout)); err != nil {
		return nil, 0, err
	}
	stopCount := r.stopCount.Load()
	if stopCount != nil && r.readCount >= *stopCount {
		return nil, 0, io.EOF
	}
	received, err := r.conn.ReadPacket()
	if err != nil && stopCount != nil && r.readStatistics().Instantaneous.PktRecvBuf == 0 {
		return nil, 0, io.EOF // The library has dropped the rest.
	} else if err != nil {
		return nil, 0, err
	}
	r.readCount++
	number := received.Header().PacketSequenceNumber
	if r.hasDatagrams {
		lostCount = int(number.Distance(r.sequenceNumber)) - 1
	}
	r.sequenceNumber, r.hasDatagrams = number, true
	return received.Data(), lostCount, nil
}

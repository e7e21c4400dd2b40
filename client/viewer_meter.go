package client

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// maxReadGap caps each wait for bytes in a transfer's duration. A longer wait
// is a retransmission or an outage, and says nothing about the bandwidth.
const maxReadGap = 120 * time.Millisecond

// minBurstBytes are over two packets.
const minBurstBytes = 3000

// transfer is the measurement of one part.
type transfer struct {
	// idle is the wait before the first byte, which arrived at started.
	idle, started time.Duration
	// byteCount bytes arrived on all connections in duration, after the first read.
	byteCount int
	duration  time.Duration
}

// transferMeter times the socket reads of one connection.
type transferMeter struct {
	viewer *Viewer
	// stream is nil for a probe.
	stream   *viewerStream
	readTime atomic.Int64
	// isServed is false for a probe, and while stream is a hedge.
	isServed atomic.Bool
	// finishTime is when the previous transfer ended.
	finishTime, checkedDuration time.Duration
	baseBytes                   int64
	isActive                    bool
	current                     transfer
	// beforePause is the part of current before its first long wait. If the link
	// collapses during a transfer, those bytes would hide how slow it has become.
	beforePause transfer
	hasPaused   bool
	// isSuspended is true between the chunks of a part, which have chunkBytes so far.
	isSuspended bool
	chunkBytes  int
	// hasBurst is true if one of them had several packets. measured is the last transfer with such a chunk.
	hasBurst bool
	measured transfer
}

func (m *transferMeter) begin() {
	started := time.Duration(m.readTime.Load())
	if !m.isSuspended {
		m.current, m.checkedDuration, m.beforePause, m.hasPaused, m.chunkBytes, m.hasBurst = transfer{}, 0, transfer{}, false, 0, false
	}
	m.current.started, m.baseBytes, m.isActive = started, m.viewer.receivedBytes.Load()-int64(m.current.byteCount), true
	if m.finishTime > 0 {
		m.current.idle = started - m.finishTime
	}
}

func (m *transferMeter) observeRead(byteCount int) {
	now, total := m.viewer.readClock(), m.viewer.receivedBytes.Add(int64(byteCount))
	m.viewer.readTime.Store(int64(now))
	gap := now - time.Duration(m.readTime.Swap(int64(now)))
	if m.isServed.Load() {
		m.viewer.servedBytes.Add(int64(byteCount))
	}
	if !m.isActive {
		return
	}
	if gap >= maxReadGap/2 && !m.hasPaused {
		m.beforePause, m.hasPaused = m.current, true
	}
	m.current.byteCount = int(total - m.baseBytes)
	m.current.duration += min(gap, maxReadGap)
	if m.stream != nil && m.stream.video != noVideo && (m.hasPaused || m.current.duration >= ladder.MinBacklogDuration) && m.current.duration >= m.checkedDuration+busyTickInterval {
		m.checkedDuration = m.current.duration
		progress := transfer{byteCount: m.current.byteCount - m.beforePause.byteCount, duration: m.current.duration - m.beforePause.duration}
		m.viewer.update(m.stream, func(now time.Duration) {
			if m.stream.progress = progress; m.current.duration >= ladder.MinBacklogDuration {
				m.viewer.observeBacklog(now, m.stream, 0, progress)
			}
		})
	}
}

// suspend ends a chunk of size bytes. One chunk has too few packets for a
// measurement, so the transfer continues with the next, without the wait between them.
func (m *transferMeter) suspend(size int) transfer {
	m.isActive, m.isSuspended, m.finishTime, m.chunkBytes = false, true, time.Duration(m.readTime.Load()), m.chunkBytes+size
	m.hasBurst = m.hasBurst || size >= minBurstBytes
	return m.current
}

// finish ends a transfer with size further bytes.
func (m *transferMeter) finish(size int) transfer {
	m.suspend(size)
	if m.isSuspended = false; m.current.duration < 5*time.Millisecond {
		m.current.byteCount = m.chunkBytes // Most of it arrived with the first read.
	}
	if m.hasBurst {
		m.measured = m.current
	} else if size == 0 && m.chunkBytes > 0 {
		// Single packets arrive at once over any link.
		m.current.byteCount, m.current.duration = m.measured.byteCount, m.measured.duration
	}
	return m.current
}

// burstMeter times a response that the edge sends at once, until a retransmission interrupts it.
type burstMeter struct {
	transfer
	sent, firstRead time.Time
	isInterrupted   bool
}

func (m *burstMeter) observeRead(byteCount int) {
	if m.firstRead.IsZero() {
		m.firstRead = time.Now()
		return
	}
	elapsed, roundTrip := time.Since(m.firstRead), m.firstRead.Sub(m.sent)
	if m.isInterrupted = m.isInterrupted || elapsed-m.duration > max(roundTrip*3/4, maxReadGap/2); !m.isInterrupted {
		m.byteCount, m.duration = m.byteCount+byteCount, elapsed
	}
}

// bodyPools hold message bodies by size class, so an idle viewer holds none.
var bodyPools [2]sync.Pool

// readBody reads size bytes and passes them to consume, which must not retain them.
func readBody(reader io.Reader, size uint64, consume func(body []byte) error) error {
	const smallSize = 8 << 10
	if size > push.MaxMessageSize {
		return fmt.Errorf("body size %d exceeds the limit %d", size, push.MaxMessageSize)
	}
	pool := &bodyPools[min(size/smallSize, 1)]
	buffer, _ := pool.Get().(*[]byte)
	if buffer == nil {
		buffer = new([]byte)
	}
	defer pool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], max(int(size), smallSize))[:size]
	if _, err := io.ReadFull(reader, *buffer); err != nil {
		return err
	}
	return consume(*buffer)
}

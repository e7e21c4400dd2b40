package transport

import (
	"sync/atomic"
	"time"
)

const (
	// A busy connection writes at multiples of an interval, so that a burst of
	// messages takes one system call and one packet, and all writers wake together.
	// The interval doubles from minBatchInterval to maxBatchInterval until the
	// node's busy connections make at most maxWriteRate such writes a second.
	minBatchInterval = 4 * time.Millisecond
	maxBatchInterval = 16 * time.Millisecond
	maxWriteRate     = 4000
	// fullBatchBytes are written without waiting.
	fullBatchBytes = 64 << 10
	// A connection is busy if it wrote busyMessageCount messages in the last rateWindow.
	busyMessageCount = 10
	rateWindow       = 200 * time.Millisecond
)

// batchGrid chooses the interval between the writes of a node's busy connections.
type batchGrid struct {
	// busyWindowCount counts the rateWindows in which a connection was busy, since countedFrom.
	busyWindowCount atomic.Int64
	countedFrom     time.Duration
	doublingCount   atomic.Int64
}

func (g *batchGrid) getInterval() time.Duration { return minBatchInterval << g.doublingCount.Load() }

// update sets the interval once a second. Only the transport's timer calls it.
func (g *batchGrid) update(now time.Duration) {
	elapsed := now - g.countedFrom
	if elapsed < time.Second {
		return
	}
	busyCount := time.Duration(g.busyWindowCount.Swap(0)) * rateWindow / elapsed
	doublingCount := int64(0)
	for minBatchInterval<<doublingCount < min(busyCount*time.Second/maxWriteRate, maxBatchInterval) {
		doublingCount++
	}
	g.countedFrom = now
	g.doublingCount.Store(doublingCount)
}

// batcher delays the writes of a busy lane so that each carries several messages.
type batcher struct {
	// messageCount is the number of messages that were written since windowStart.
	messageCount int
	windowStart  time.Duration
	isBusy       bool
	// isWaiting is set while a writer sleeps in waitForMoreMessages, so that no other needs to wake.
	isWaiting bool
}

// computeDelay returns how long to wait before a write from waiting, or 0 if it starts now.
func (b *batcher) computeDelay(now time.Duration, waiting *queue, grid *batchGrid) time.Duration {
	if elapsed := now - b.windowStart; elapsed >= rateWindow {
		if b.isBusy = b.messageCount >= int(busyMessageCount*elapsed/rateWindow); b.isBusy {
			grid.busyWindowCount.Add(1)
		}
		b.messageCount, b.windowStart = 0, now
	}
	// The caller of a call may send nothing more until it has the response.
	if !b.isBusy || waiting.isEmpty() || waiting.bytes >= fullBatchBytes || waiting.peek().kind <= kindCancel {
		return 0
	}
	interval := grid.getInterval()
	return max(waiting.peek().queuedAt.Truncate(interval)+interval-now, 0)
}

// waitForMoreMessages reports whether it delayed a write of open. It requires
// l.mutex, and releases it while it waits. It returns at each multiple of
// minBatchInterval, which is therefore the longest that it delays a ping, a pong or a full batch.
func (l *link) waitForMoreMessages(open *connection) bool {
	now := l.transport.clock.Monotonic()
	state := &l.batchers[open.lane]
	delay := state.computeDelay(now, l.getDataQueue(open.lane), &l.transport.batchGrid)
	if delay == 0 || open.lane == laneControl && len(l.pings.urgent) > 0 {
		return false
	}
	state.isWaiting = true
	l.mutex.Unlock()
	time.Sleep(min(delay, minBatchInterval-now%minBatchInterval))
	l.mutex.Lock()
	state.isWaiting = false
	return true
}

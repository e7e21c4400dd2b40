package transport

import "time"

const (
	// A busy connection writes at multiples of batchInterval, so that a burst of
	// messages takes one system call and one packet, and all writers wake together.
	batchInterval = 4 * time.Millisecond
	// fullBatchBytes are written without waiting.
	fullBatchBytes = 64 << 10
	// A connection is busy if it wrote busyMessageCount messages in the last rateWindow.
	busyMessageCount = 10
	rateWindow       = 200 * time.Millisecond
)

// batcher delays the writes of a busy connection so that each carries several messages.
type batcher struct {
	// messageCount is the number of messages that were written since windowStart.
	messageCount int
	windowStart  time.Duration
	isBusy       bool
}

// computeDelay returns how long to wait before a write from waiting, or 0 if it starts now.
func (b *batcher) computeDelay(now time.Duration, waiting *queue) time.Duration {
	if elapsed := now - b.windowStart; elapsed >= rateWindow {
		b.isBusy = b.messageCount >= int(busyMessageCount*elapsed/rateWindow)
		b.messageCount, b.windowStart = 0, now
	}
	// The caller of a call may send nothing more until it has the response.
	if !b.isBusy || waiting.isEmpty() || waiting.bytes >= fullBatchBytes || waiting.peek().kind <= kindCancel {
		return 0
	}
	return max(waiting.peek().queuedAt.Truncate(batchInterval)+batchInterval-now, 0)
}

// waitForMoreMessages reports whether it delayed a write of open. It requires
// l.mutex, and releases it while it waits.
func (l *link) waitForMoreMessages(open *connection) bool {
	delay := open.batcher.computeDelay(l.transport.clock.Monotonic(), &l.queues[open.lane])
	if delay > 0 {
		l.mutex.Unlock()
		time.Sleep(delay)
		l.mutex.Lock()
	}
	return delay > 0
}

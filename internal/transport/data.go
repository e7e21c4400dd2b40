package transport

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

const (
	// pacingQuantum is the size of a write on a congested link, as time at its rate.
	pacingQuantum = 10 * time.Millisecond
	// minWriteBytes keeps the overhead of paced writes low.
	minWriteBytes        = 1000
	firstProbeFrameBytes = 8 << 10
	// maxVideoSendTime limits one paced video message, which holds up the probes behind it.
	maxVideoSendTime = time.Second
	// maxWindowUse is how many of its windows a video connection may hold when it starts a message.
	maxWindowUse = 2
	// bulkWaitLimit is how long bulk yields to video on a congested link before it sends one write.
	bulkWaitLimit = 200 * time.Millisecond
)

// writeData writes the messages of a video or bulk connection until it closes.
func (l *link) writeData(open *connection) error {
	var pieces [][]byte
	for {
		if pieces = l.waitForData(open, pieces[:0]); len(pieces) == 0 {
			return nil
		}
		if err := open.write(pieces...); err != nil {
			return err
		}
		clear(pieces)
	}
}

// waitForData appends the next write of open to pieces, or nothing when open is closed.
func (l *link) waitForData(open *connection, pieces [][]byte) [][]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !open.closed {
		now := l.transport.clock.Monotonic()
		budget, delay := l.computeBudget(open, now)
		if budget > 0 && open.remainder == nil && !l.isProbeDue(open) && l.waitForMoreMessages(open) {
			continue
		}
		if budget > 0 {
			if pieces = l.takeData(open, pieces, budget, now); len(pieces) > 0 {
				return pieces
			}
		}
		if delay == 0 {
			if !l.canTakeMessages(open) && !l.getDataQueue(open.lane).isEmpty() {
				l.wakeWriter(open.lane)
			}
			open.ready.Wait()
			continue
		}
		timer := l.runAfter(delay, open.ready.Broadcast)
		open.ready.Wait()
		timer.Stop()
	}
	return nil
}

// The methods below require l.mutex.

// canTakeMessages reports whether open may start a message.
func (l *link) canTakeMessages(open *connection) bool {
	return open.lane == laneBulk || open == l.selectVideoWriter()
}

// selectVideoWriter returns the connection for the next video message: the one
// with the most room in its window, which avoids those that are slow or wait for a
// retransmission. A paced link sends one message at a time, because several
// would share the rate and slow every part, and uses the pool only under loss.
func (l *link) selectVideoWriter() (selected *connection) {
	usesPool := !l.isRateLimited() || l.scheduler.probeBytes == 0 && l.controller.IsLossy(l.pings.sentAt)
	for _, open := range l.connections {
		switch {
		case open.lane != laneVideo || !open.dialed || open == l.scheduler.retiring && selected != nil:
		case l.isRateLimited() && open.remainder != nil:
			return open
		case selected == nil || usesPool && open.measureWindowUse() < selected.measureWindowUse():
			selected = open
		}
	}
	return selected
}

// computeBudget returns how many bytes open may write now. If none, delay is
// the time until that changes, or 0 if only a message or a pong changes it.
func (l *link) computeBudget(open *connection, now time.Duration) (budget int, delay time.Duration) {
	probeDue := l.isProbeDue(open)
	if open.remainder == nil && (l.getDataQueue(open.lane).isEmpty() && !probeDue || !l.canTakeMessages(open)) || l.shouldHoldData(now) {
		return 0, 0
	}
	budget = maxBatchBytes
	if window := open.kernel.windowPackets * open.kernel.segmentBytes; window > 0 {
		budget = min(budget, max(window, recordBytes))
	}
	if open.lane == laneVideo && open.remainder == nil && open.kernel.isBacklogged() && open.measureWindowUse() > maxWindowUse {
		return 0, 0 // The message waits in the queue, where a new connection can take it.
	}
	if open.lane == laneBulk {
		if budget = min(budget, int(l.controller.BulkWindow()-open.flight.countUnacknowledged())); budget <= 0 {
			if !l.scheduler.bulkLimited {
				l.scheduler.bulkLimited = true
				l.sendPing()
			}
			return 0, 0
		}
	}
	if !l.isRateLimited() || probeDue {
		return budget, 0
	}
	if wait := l.scheduler.pacedUntil - now; wait > 0 {
		return 0, wait
	}
	if open.lane == laneBulk && now-open.flight.writtenAt < bulkWaitLimit && (!l.queues[laneVideo].isEmpty() || l.hasRemainder(laneVideo)) {
		return 0, pacingQuantum
	}
	return min(budget, max(int(l.controller.Rate()*pacingQuantum.Seconds()), minWriteBytes)), 0
}

func (l *link) isProbeDue(open *connection) bool {
	return open.lane == laneVideo && l.scheduler.probeBytes > 0 && open.remainder == nil && l.canTakeMessages(open)
}

// hasRemainder reports whether a connection of dataLane is in the middle of a message.
func (l *link) hasRemainder(dataLane lane) bool {
	return slices.ContainsFunc(l.connections, func(open *connection) bool { return open.lane == dataLane && open.remainder != nil })
}

// takeData appends a probe that is due, or else up to budget bytes of the
// current message and of further ones, and records them as written.
func (l *link) takeData(open *connection, pieces [][]byte, budget int, now time.Duration) [][]byte {
	size, canTake := 0, l.canTakeMessages(open)
	for size < budget {
		if open.remainder == nil {
			if !canTake {
				break
			}
			prefix := l.startMessage(open, size, now)
			if prefix == nil {
				break
			}
			pieces, size = append(pieces, prefix), size+len(prefix)
		}
		piece := open.remainder[:min(len(open.remainder), max(budget-size, 0))]
		if open.remainder = open.remainder[len(piece):]; len(open.remainder) == 0 {
			open.remainder = nil
		}
		pieces, size = append(pieces, piece), size+len(piece)
	}
	if open.lane == laneVideo {
		l.scheduler.videoBytes += int64(size)
	}
	if l.isRateLimited() {
		l.scheduler.pacedUntil = max(l.scheduler.pacedUntil, now-pacingQuantum) + l.computeSendTime(size)
	}
	if l.isProbeDue(open) {
		if l.controller.IsLimitedByTCP() {
			restartBBR(open.socket.TCPConn)
		}
		pieces, size = l.appendProbe(pieces, size, now)
	}
	if size > 0 {
		open.flight.addWrite(size, now)
		l.scheduler.writtenBytes += int64(size)
		l.countSent(open.lane, size)
	}
	if !l.getDataQueue(open.lane).isEmpty() || l.scheduler.probeBytes > 0 {
		l.wakeWriter(open.lane)
	}
	return pieces
}

// appendProbe appends the padding of a probe and adds its size. On a lossy path
// it makes several frames, so that the peer reports the prefix before the first loss.
func (l *link) appendProbe(pieces [][]byte, size int, now time.Duration) ([][]byte, int) {
	total, sentAt := l.scheduler.probeBytes, now.Truncate(time.Microsecond)
	l.scheduler.probeBytes = 0
	l.controller.StartProbe(sentAt, total)
	l.runAfter(congestion.ProbePingDelay, l.sendPing)
	next := total
	if l.controller.IsLossy(now) {
		next = min(total, firstProbeFrameBytes)
	}
	for written := 0; written < total; written, next = next, min(2*next, total) {
		probe := frame{kindProbe, encodeFields(encodeDuration(sentAt), uint64(next)), padding[:next-written]}
		pieces, size = append(pieces, probe.appendPrefix(nil), probe.payload), size+probe.size()
	}
	return pieces, size
}

func (l *link) computeSendTime(size int) time.Duration {
	if !l.isRateLimited() {
		return 0
	}
	return time.Duration(float64(size) / l.controller.PacingRate() * float64(time.Second))
}

// startMessage takes the first message that can still meet its deadline, sets
// open.remainder to its payload and returns the bytes before that, or nil.
// batchBytes is what the current write holds so far.
func (l *link) startMessage(open *connection, batchBytes int, now time.Duration) []byte {
	for !l.getDataQueue(open.lane).isEmpty() && (open.lane != laneVideo || l.scheduler.probeBytes == 0) {
		next := l.getDataQueue(open.lane).pop()
		if sendTime := l.computeSendTime(next.size()); next.isExpired(now+sendTime) || open.lane == laneVideo && sendTime > maxVideoSendTime {
			l.drop(&next, dropExpired)
			continue
		}
		if end := open.flight.writtenBytes + int64(batchBytes+next.size()); next.class == Audio {
			open.flight.audio = append(open.flight.audio, flightAudio{end, next})
		} else if next.onDrop != nil {
			open.flight.messages = append(open.flight.messages, flightMessage{end, next.onDrop})
		}
		open.remainder = next.payload
		l.batchers[open.lane].messageCount++
		return next.appendPrefix(make([]byte, 0, len(next.header)+11))
	}
	return nil
}

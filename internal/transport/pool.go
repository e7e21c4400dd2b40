package transport

import (
	"iter"
	"math"
	"slices"
	"time"
)

const (
	// A link gets a lanePing connection if its round trip is at least
	// pingLaneRoundTrip and its video at least pingLaneRate bytes per second.
	pingLaneRoundTrip = 5 * time.Millisecond
	pingLaneRate      = 250_000

	maxVideoConnections = 8
	// poolGrowthInterval is the least time between two additions to the pool.
	poolGrowthInterval = 500 * time.Millisecond
	// poolShrinkDelay is how long a connection stays after the last need for it.
	poolShrinkDelay = 20 * time.Second
	// maxVideoWait is the time in the queue that shows that all connections are busy.
	maxVideoWait = 40 * time.Millisecond
	// lossyConnectionRate is the video, in bytes per second, that a connection on a lossy path is sized for.
	lossyConnectionRate = 500_000
)

// The methods in this file require l.mutex.

// closeWriters closes the connections, other than control, that this node dialed and that match.
func (l *link) closeWriters(matches func(*connection) bool) {
	for index := len(l.connections) - 1; index >= 0; index-- {
		if open := l.connections[index]; open.dialed && open.lane != laneControl && matches(open) {
			l.closeConnection(open)
		}
	}
}

// scheduleData opens and closes the link's other connections and starts probes.
func (l *link) scheduleData(now time.Duration) {
	l.detectCollapse(now)
	if l.detector.silent {
		return
	}
	lossy, congested, canGrow := l.controller.IsLossy(now), l.controller.Congested(), !l.transport.isOverloaded(now)
	l.requireWriter(laneBulk, !l.queues[laneBulk].isEmpty(), now)
	l.requireWriter(lanePing, congested || l.controller.MinRTT() >= pingLaneRoundTrip && (canGrow && l.detector.hasLongGaps() || l.controller.MeasureVideoRate() >= pingLaneRate), now)
	if lossy && !congested && !l.transport.testing.IsDisabled(SafeguardAudioDuplication) {
		l.requireWriter(laneDuplicate, canGrow && now-l.pings.messageAt < time.Second && !l.controller.HasQueue(), now)
	} else {
		l.closeWriters(func(open *connection) bool { return open.lane == laneDuplicate })
	}
	l.resizeVideoPool(lossy, now)
	l.wakeDataWriters()
	if l.isRateLimited() {
		l.scheduleProbe()
	}
}

// requireWriter dials a connection for writerLane if it is required and there is none.
func (l *link) requireWriter(writerLane lane, required bool, now time.Duration) {
	if required && l.countWriters(writerLane) == 0 {
		l.startDial(writerLane, now)
	}
}

func (l *link) resizeVideoPool(lossy bool, now time.Duration) {
	size, waiting := l.countWriters(laneVideo), &l.queues[laneVideo]
	if size == 0 {
		l.requireWriter(laneVideo, !waiting.isEmpty() || l.controller.Congested(), now)
		return
	}
	required := 1
	switch {
	case l.controller.Congested() || l.transport.testing.IsDisabled(SafeguardVideoPool):
	case waiting.measureWait(now) > maxVideoWait && l.controller.MinRTT() > time.Millisecond && !l.controller.HasQueue():
		// On a long path, slow start limits each new connection for seconds.
		required = size + 1 + int(l.controller.MinRTT()/(50*time.Millisecond))
	case lossy && !l.controller.HasQueue():
		required = int(math.Ceil(l.controller.MeasureVideoRate() / lossyConnectionRate))
	}
	if required >= size {
		l.scheduler.poolNeededAt = now
	}
	if size < min(required, maxVideoConnections) && now-l.scheduler.poolGrownAt > poolGrowthInterval && !l.transport.isOverloaded(now) {
		l.scheduler.poolGrownAt = now
		l.startDials(laneVideo, min(required, maxVideoConnections)-size, now)
	}
	if l.scheduler.shrinking = size > 1 && now-l.scheduler.poolNeededAt > poolShrinkDelay; l.scheduler.shrinking {
		if newest := l.findVideoWriter(slices.Backward(l.connections)); newest.flight.countUnacknowledged() == 0 && newest.remainder == nil {
			l.closeConnection(newest)
		}
	}
}

// findVideoWriter returns the first laneVideo connection in order that this node dialed.
func (l *link) findVideoWriter(order iter.Seq2[int, *connection]) *connection {
	for _, open := range order {
		if open.dialed && open.lane == laneVideo {
			return open
		}
	}
	return nil
}

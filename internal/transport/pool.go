package transport

import (
	"math"
	"slices"
	"time"
)

const (
	// A link gets a lanePing connection if its round trip is at least
	// pingLaneRoundTrip and its video at least pingLaneRate bytes per second.
	pingLaneRoundTrip = 5 * time.Millisecond
	pingLaneRate      = 250_000

	maxVideoConnections = 48
	// poolGrowthInterval is the least time between two additions to the pool.
	poolGrowthInterval = 500 * time.Millisecond
	// poolShrinkDelay is how long a connection stays after the last need for it.
	poolShrinkDelay = 20 * time.Second
	// maxVideoWait is the time in the queue that shows that all connections are busy.
	maxVideoWait = 40 * time.Millisecond
	// connectionWindow is the video in flight that one connection is sized for on a
	// lossy path of longRoundTrip. A packet that is lost twice holds up all of it.
	// On a shorter path that does less harm, and the pool is smaller in proportion,
	// because each connection competes with audio if the path is then capped.
	connectionWindow = 40_000
	longRoundTrip    = 400 * time.Millisecond
)

// computePoolSize returns the number of connections for bytesPerSecond of video on a path of roundTrip.
func computePoolSize(bytesPerSecond float64, roundTrip time.Duration) int {
	forWindow := min(bytesPerSecond*roundTrip.Seconds()/connectionWindow, maxVideoConnections)
	return int(math.Ceil(forWindow * min(float64(roundTrip)/float64(longRoundTrip), 1)))
}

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
	if l.scheduler.countUnacknowledged() >= busyBytes || l.controller.IsPaused() || l.controller.HasOverflowed(now) || l.pings.measureUnanswered(now) > l.estimateRoundTrip()+tickInterval {
		l.observePackets(now)
	}
	if l.detector.silent {
		return
	}
	lossy, congested := l.controller.IsLossy(now), l.controller.Congested()
	// A handshake takes several kilobytes, which audio needs more on a saturated path.
	hasRoom := !l.controller.MayBeSaturated()
	canGrow := hasRoom && !l.transport.isOverloaded(now)
	l.requireWriter(laneBulk, hasRoom && !l.queues[laneBulk].isEmpty(), now)
	l.requireWriter(laneVideo, hasRoom && (congested || !l.queues[laneVideo].isEmpty()), now)
	l.requireWriter(lanePing, hasRoom && (congested || l.controller.MinRTT() >= pingLaneRoundTrip &&
		(canGrow && l.detector.hasLongGaps() || l.controller.MeasureVideoRate() >= pingLaneRate)), now)
	if lossy && !congested && !l.transport.testing.IsDisabled(SafeguardAudioDuplication) {
		l.requireWriter(laneDuplicate, canGrow && now-l.pings.messageAt < time.Second, now)
	} else {
		l.closeWriters(func(open *connection) bool { return open.lane == laneDuplicate })
	}
	l.resizeVideoPool(lossy, canGrow, now)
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

func (l *link) resizeVideoPool(lossy, canGrow bool, now time.Duration) {
	size := l.countWriters(laneVideo)
	if size == 0 {
		return
	}
	roundTrip := l.controller.GetRoundTrip()
	isFull := l.queues[laneVideo].measureWait(now) > maxVideoWait || l.selectVideoWriter().kernel.isBacklogged()
	required := 1
	switch waiting := &l.queues[laneVideo]; {
	case l.transport.testing.IsDisabled(SafeguardVideoPool):
	case !l.controller.Congested() && isFull && l.controller.MinRTT() > time.Millisecond:
		// On a long path, slow start limits each new connection for seconds.
		queuedRate := float64(waiting.bytes) / max(waiting.measureWait(now), roundTrip).Seconds()
		required = max(size+1, computePoolSize(l.controller.MeasureVideoRate()+queuedRate, roundTrip))
	case lossy || l.needsSpill() && l.canSpillAudio():
		required = computePoolSize(l.controller.MeasureVideoRate(), roundTrip)
	}
	if required >= size {
		l.scheduler.poolNeededAt = now
	}
	if size < min(required, maxVideoConnections) && now-l.scheduler.poolGrownAt > poolGrowthInterval && canGrow {
		l.scheduler.poolGrownAt = now
		l.startDials(laneVideo, min(required, maxVideoConnections)-size, now)
	}
	l.scheduler.retiring = nil
	if size > 1 && now-l.scheduler.poolNeededAt > poolShrinkDelay {
		l.retireNewestVideoWriter()
	}
}

func (l *link) retireNewestVideoWriter() {
	for _, open := range slices.Backward(l.connections) {
		if open.dialed && open.lane == laneVideo {
			if l.scheduler.retiring = open; open.flight.countUnacknowledged() == 0 && open.remainder == nil {
				l.closeConnection(open)
			}
			return
		}
	}
}

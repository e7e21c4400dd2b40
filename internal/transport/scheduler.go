package transport

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	// maxVideoBacklog is how much video may be queued on a congested link, as time at its rate.
	maxVideoBacklog = 600 * time.Millisecond
	// feedbackTimeout stops video and bulk when a pong is this much later than a round trip.
	feedbackTimeout = 400 * time.Millisecond
	// stallTimeout closes a data connection that delivers nothing while pings are answered.
	stallTimeout = 3 * time.Second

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

// padding is the payload of every probe.
var padding [congestion.MaxProbeBytes]byte

// schedulerState is what a link's video and bulk writers share.
type schedulerState struct {
	// The byte counts are cumulative over all data connections. abandonedBytes
	// were unacknowledged when their connections closed.
	writtenBytes, videoBytes, deliveredBytes, abandonedBytes int64
	// pacedUntil is when the bytes written so far will have left at the allowed rate.
	pacedUntil time.Duration
	// bulkLimited records that bulk data waited for its window since the last pong.
	bulkLimited bool
	// probeSlot is the last slot that was considered, and probeBytes the size of a probe that is due.
	probeSlot  int64
	probeBytes int
	// poolGrownAt and poolNeededAt are the last addition to the pool and the last need for its size.
	poolGrownAt, poolNeededAt time.Duration
	// shrinking stops the newest video connection from taking messages. It
	// closes once it has delivered those that it has.
	shrinking bool
}

func (s *schedulerState) countUnacknowledged() int64 {
	return s.writtenBytes - s.deliveredBytes - s.abandonedBytes
}

// The methods in this file require l.mutex.

func (l *link) isRateLimited() bool {
	return l.controller.Congested() && !l.transport.testing.IsDisabled(SafeguardRateControl)
}

func (l *link) shedVideo() {
	limit := maxQueueBytes
	if l.isRateLimited() {
		limit = min(limit, int(l.controller.Rate()*maxVideoBacklog.Seconds()))
	}
	l.queues[laneVideo].shed(limit, func(dropped *item) { l.drop(dropped, dropShed) })
}

func (l *link) acknowledge(connectionID uint64, receivedBytes int64, now time.Duration) {
	for _, open := range l.connections {
		if open.id == connectionID && open.dialed && open.lane >= laneVideo {
			l.scheduler.deliveredBytes += open.flight.acknowledge(receivedBytes, now)
		}
	}
}

// abandonFlight reports the unacknowledged messages of a closed connection as dropped.
func (l *link) abandonFlight(closed *connection) {
	l.scheduler.abandonedBytes += closed.flight.countUnacknowledged()
	for _, message := range closed.flight.messages {
		go message.onDrop()
	}
	closed.flight = flight{}
}

// applyFeedback completes feedback with the state of the data connections and acts on it.
func (l *link) applyFeedback(feedback congestion.Feedback, now time.Duration) {
	feedback.DeliveredBytes = l.scheduler.deliveredBytes
	// The mean discounts a single connection that waits for a retransmission.
	activeCount := 0
	for _, open := range slices.Clone(l.connections) {
		lag := open.flight.measureLag(feedback.SentAt)
		if min(lag, feedback.SentAt-open.flight.advancedAt) > stallTimeout {
			l.closeConnection(open)
		} else if open.lane == laneVideo && (lag > 0 || open.flight.advancedAt == now) {
			feedback.Lag += lag
			activeCount++
		}
	}
	feedback.Lag /= time.Duration(max(activeCount, 1))
	wasCongested := l.controller.Congested()
	l.controller.Update(now, feedback, l.scheduler.bulkLimited)
	l.scheduler.bulkLimited = false
	if l.controller.Congested() && !wasCongested {
		l.transport.metrics.congestions.Inc()
		l.transport.logger.Info("link is congested", "peer", l.name, "video_bits_per_second", int64(8*l.controller.Rate()), "lag", feedback.Lag, "round_trip", feedback.RoundTrip)
	}
	if l.isRateLimited() && l.controller.ShouldDiscard(l.scheduler.countUnacknowledged()) && !l.transport.testing.IsDisabled(SafeguardBacklogReset) {
		l.transport.metrics.resets.Inc()
		l.closeWriters(func(open *connection) bool { return open.flight.measureLag(feedback.SentAt) > 0 })
	}
	l.shedVideo()
	l.wakeDataWriters()
}

func (l *link) wakeDataWriters() {
	for _, open := range l.connections {
		if open.lane >= laneVideo && (open.remainder != nil || !l.queues[open.lane].isEmpty()) {
			l.ready[open.lane].Broadcast()
		}
	}
}

// closeWriters closes the connections, other than control, that this node dialed and that match.
func (l *link) closeWriters(matches func(*connection) bool) {
	for index := len(l.connections) - 1; index >= 0; index-- {
		if open := l.connections[index]; open.dialed && open.lane != laneControl && matches(open) {
			l.closeConnection(open)
		}
	}
}

func (l *link) handleProbeResult(fields *wire.Reader) {
	sentAt, receivedAt, size := readDuration(fields), readDuration(fields), fields.ReadUvarint()
	if fields.Err() != nil || !l.controller.Congested() {
		return
	}
	l.controller.AddProbeResult(int(min(size, congestion.MaxProbeBytes)), sentAt, receivedAt)
	if !l.controller.Congested() {
		l.transport.logger.Info("link has recovered", "peer", l.name)
	}
}

// scheduleData opens and closes the link's other connections and starts probes.
func (l *link) scheduleData(now time.Duration) {
	if l.detector.silent {
		return
	}
	lossy := l.controller.IsLossy(now)
	if lossy && now-l.pings.messageAt < time.Second && !l.transport.testing.IsDisabled(SafeguardAudioDuplication) {
		if l.countWriters(laneDuplicate) == 0 {
			l.startDial(laneDuplicate, now)
		}
	} else {
		l.closeWriters(func(open *connection) bool { return open.lane == laneDuplicate })
	}
	if !l.queues[laneBulk].isEmpty() && l.countWriters(laneBulk) == 0 {
		l.startDial(laneBulk, now)
	}
	l.resizeVideoPool(lossy, now)
	l.wakeDataWriters()
	if l.isRateLimited() {
		l.scheduleProbe()
	}
}

func (l *link) resizeVideoPool(lossy bool, now time.Duration) {
	size, waiting := l.countWriters(laneVideo), &l.queues[laneVideo]
	if size == 0 {
		if !waiting.isEmpty() || l.controller.Congested() {
			l.startDial(laneVideo, now)
		}
		return
	}
	required := 1
	switch {
	case l.controller.Congested() || l.transport.testing.IsDisabled(SafeguardVideoPool):
	case !waiting.isEmpty() && now-waiting.peek().queuedAt > maxVideoWait && l.controller.MinRTT() > time.Millisecond && !l.controller.HasQueue():
		required = size + 1
	case lossy:
		required = int(math.Ceil(l.controller.MeasureVideoRate() / lossyConnectionRate))
	}
	if required >= size {
		l.scheduler.poolNeededAt = now
	}
	if size < min(required, maxVideoConnections) && now-l.scheduler.poolGrownAt > poolGrowthInterval {
		l.scheduler.poolGrownAt = now
		l.startDial(laneVideo, now)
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

// scheduleProbe sets a timer if the next probe slot starts before the tick after next.
func (l *link) scheduleProbe() {
	clusterTime := time.Duration(l.transport.Now().UnixNano())
	slot := int64(clusterTime/congestion.ProbePeriod) + 1
	delay := time.Duration(slot)*congestion.ProbePeriod - clusterTime
	if slot == l.scheduler.probeSlot || delay > 2*tickInterval {
		return
	}
	l.scheduler.probeSlot = slot
	time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.countWriters(laneVideo) > 0 && !l.isFeedbackLate(l.transport.clock.Monotonic()) {
			l.scheduler.probeBytes = l.controller.SizeProbe(slot)
			l.ready[laneVideo].Broadcast()
		}
	})
}

func (l *link) isFeedbackLate(now time.Duration) bool {
	return l.pings.measureUnanswered(now) > l.estimateRoundTrip()+feedbackTimeout
}

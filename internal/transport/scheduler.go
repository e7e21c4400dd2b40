package transport

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	// maxVideoBacklog is how much video may be queued on a congested link, as time at its rate.
	maxVideoBacklog = 600 * time.Millisecond
	// feedbackTimeout stops video and bulk when a pong is this much later than two retransmissions make it.
	feedbackTimeout = 400 * time.Millisecond
	// stallTimeout closes a data connection that delivers nothing while pings are answered.
	stallTimeout = 3 * time.Second
)

// padding is the payload of every probe.
var padding [congestion.MaxProbeBytes]byte

// schedulerState is what a link's video and bulk writers share.
type schedulerState struct {
	// The byte counts are cumulative over all data connections. abandonedBytes
	// were unacknowledged when their connections closed.
	writtenBytes, videoBytes, deliveredBytes, abandonedBytes int64
	// congested is the controller's state at the last applyRate.
	congested bool
	// pacedUntil is when the bytes written so far will have left at the allowed rate.
	pacedUntil time.Duration
	// bulkLimited records that bulk data waited for its window since the last pong.
	bulkLimited bool
	// probeSlot is the last slot that was considered, and probeBytes the size of a probe that is due.
	probeSlot  int64
	probeBytes int
	// poolGrownAt and poolNeededAt are the last addition to the pool and the last need for its size.
	poolGrownAt, poolNeededAt time.Duration
	// retiring is the newest video connection while the pool is too large, or nil.
	// It takes no messages, and closes once it has delivered those that it has.
	retiring *connection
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
	l.queues[laneVideo].setRanked(l.isRateLimited())
	if l.isRateLimited() {
		limit = min(limit, int(l.controller.Rate()*maxVideoBacklog.Seconds()))
	}
	l.queues[laneVideo].shed(limit, func(dropped *item) { l.drop(dropped, dropShed) })
}

func (l *link) acknowledge(connectionID uint64, receivedBytes int64, now time.Duration) {
	for _, open := range l.connections {
		if open.id == connectionID && open.lane == laneControl {
			l.pings.deliveredBytes += open.flight.acknowledge(receivedBytes, now)
		} else if open.id == connectionID && open.dialed && open.lane >= laneVideo {
			l.scheduler.deliveredBytes += open.flight.acknowledge(receivedBytes, now)
		}
	}
}

// abandonFlight reports the unacknowledged messages of a closed connection as dropped.
func (l *link) abandonFlight(closed *connection) {
	if closed.lane >= laneVideo {
		l.scheduler.abandonedBytes += closed.flight.countUnacknowledged()
	}
	for _, message := range closed.flight.messages {
		go message.onDrop()
	}
	if closed.lane == laneVideo {
		l.spillAgain(closed)
	}
	closed.flight = flight{}
}

// applyFeedback completes feedback with the state of the data connections and acts on it.
func (l *link) applyFeedback(feedback congestion.Feedback, now time.Duration) {
	feedback.DeliveredBytes = l.scheduler.deliveredBytes + l.pings.deliveredBytes
	var video []congestion.Progress
	for _, open := range slices.Clone(l.connections) {
		lag := open.flight.measureLag(feedback.SentAt)
		open.flight.progress.Observe(&feedback, lag, open.flight.countBacklog(feedback.SentAt), open.flight.advancedAt == now)
		feedback.HasBulkBacklog = feedback.HasBulkBacklog || open.lane == laneBulk && lag > 0
		l.resendStalledAudio(open, lag, now)
		if min(lag, feedback.SentAt-open.flight.advancedAt) > stallTimeout {
			l.closeConnection(open)
		} else if open.lane == laneVideo && open.dialed {
			video = append(video, open.flight.progress)
		}
	}
	if l.control == nil {
		return
	}
	feedback.SetProgress(l.control.flight.progress, video)
	if l.scheduler.countUnacknowledged() < busyBytes {
		l.observePackets(now)
	}
	l.controller.Update(now, feedback, l.scheduler.bulkLimited)
	l.scheduler.bulkLimited = false
	l.applyDecision(now)
}

// applyDecision acts on what the controller has decided at now.
func (l *link) applyDecision(now time.Duration) {
	if l.controller.ShouldDiscard(now, l.scheduler.countUnacknowledged()) {
		l.discardBacklog()
	}
	l.applyRate()
}

// applyRate acts on a change of the controller's state.
func (l *link) applyRate() {
	switch congested := l.controller.Congested(); {
	case congested && !l.scheduler.congested:
		l.transport.metrics.congestions.Inc()
		l.transport.logger.Info("link is congested", "peer", l.name, "video_bits_per_second", int64(8*l.controller.Rate()))
	case !congested && l.scheduler.congested:
		l.transport.logger.Info("link has recovered", "peer", l.name)
	}
	if l.scheduler.congested = l.controller.Congested(); !l.scheduler.congested {
		l.scheduler.probeBytes = 0
	}
	if l.isRateLimited() {
		l.closeWriters(func(open *connection) bool {
			return open.lane == laneVideo && l.computeSendTime(len(open.remainder)) > maxVideoSendTime
		})
		// The last write may have been paced at a much lower rate.
		longestPause := max(l.computeSendTime(2*minWriteBytes), 2*pacingQuantum)
		l.scheduler.pacedUntil = min(l.scheduler.pacedUntil, l.transport.clock.Monotonic()+longestPause)
	}
	l.shedVideo()
	l.wakeDataWriters()
}

// discardBacklog resets the connections, other than control and ping, that have
// unacknowledged data. TCP would otherwise keep
// retransmitting seconds of stale video in competition with audio.
func (l *link) discardBacklog() {
	if l.isRateLimited() && !l.transport.testing.IsDisabled(SafeguardBacklogReset) {
		l.transport.metrics.resets.Inc()
		l.closeWriters(func(open *connection) bool {
			return open.lane == laneDuplicate || open.lane >= laneVideo && open.flight.countUnacknowledged() > 0
		})
	}
}

func (l *link) wakeDataWriters() {
	for _, open := range l.connections {
		if open.remainder != nil {
			open.ready.Broadcast()
		}
	}
	for _, dataLane := range []lane{laneVideo, laneBulk} {
		if !l.queues[dataLane].isEmpty() || l.scheduler.probeBytes > 0 {
			l.wakeWriter(dataLane)
		}
	}
}

func (l *link) handleProbeResult(fields *wire.Reader) {
	sentAt, receivedBytes, receivedAt := readDuration(fields), fields.ReadUvarint(), readDuration(fields)
	if fields.Err() == nil && l.controller.Congested() {
		l.controller.AddProbeResult(sentAt, receivedAt, int(min(receivedBytes, congestion.MaxProbeBytes)))
		l.applyRate()
	}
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
	l.runAfter(delay, func() {
		if now := l.transport.clock.Monotonic(); l.countWriters(laneVideo) > 0 && !l.shouldHoldData(now) {
			l.scheduler.probeBytes = l.controller.SizeProbe(now, slot)
			l.wakeWriter(laneVideo)
		}
	})
}

// runAfter runs action under l.mutex after delay.
func (l *link) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		action()
	})
}

// shouldHoldData reports that video and bulk must wait, because pongs or
// acknowledgements are overdue, or because audio is catching up.
func (l *link) shouldHoldData(now time.Duration) bool {
	isAudioBehind := l.controller.HasOverflowed(now) && l.control != nil && l.control.kernel.isBacklogged()
	return (isAudioBehind || l.controller.IsYielding(now) || l.controller.IsPaused()) && !l.transport.testing.IsDisabled(SafeguardRateControl) ||
		l.pings.measureUnanswered(now) > l.estimateRoundTrip()*7/2+feedbackTimeout
}

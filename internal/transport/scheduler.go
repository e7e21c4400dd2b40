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
	// feedbackTimeout stops video and bulk when a pong is this much later than a round trip.
	feedbackTimeout = 400 * time.Millisecond
	// A path can collapse only with collapseBytes in flight. Pings are late for
	// that purpose after collapseTimeout more than a round trip.
	collapseTimeout = 150 * time.Millisecond
	collapseBytes   = 64 << 10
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
	closed.flight = flight{}
}

// applyFeedback completes feedback with the state of the data connections and acts on it.
func (l *link) applyFeedback(feedback congestion.Feedback, now time.Duration) {
	feedback.DeliveredBytes = l.scheduler.deliveredBytes + l.pings.deliveredBytes
	feedback.AudioLag = l.control.flight.measureLag(feedback.SentAt)
	// The mean discounts a single connection that waits for a retransmission.
	activeCount := 0
	for _, open := range slices.Clone(l.connections) {
		lag := open.flight.measureLag(feedback.SentAt)
		feedback.HasBulkBacklog = feedback.HasBulkBacklog || open.lane == laneBulk && lag > 0
		if min(lag, feedback.SentAt-open.flight.advancedAt) > stallTimeout {
			l.closeConnection(open)
		} else if open.lane == laneVideo && (lag > 0 || open.flight.advancedAt == now) {
			feedback.VideoLag += lag
			feedback.VideoAdvanced = feedback.VideoAdvanced || open.flight.advancedAt == now
			activeCount++
		}
	}
	feedback.VideoLag /= time.Duration(max(activeCount, 1))
	l.controller.Update(now, feedback, l.scheduler.bulkLimited)
	l.scheduler.bulkLimited = false
	if l.controller.ShouldDiscard(now, l.scheduler.countUnacknowledged()) {
		l.discardBacklog(feedback.SentAt)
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
	l.scheduler.congested = l.controller.Congested()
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
// not delivered what they wrote before cutoff. TCP would otherwise keep
// retransmitting seconds of stale video in competition with audio.
func (l *link) discardBacklog(cutoff time.Duration) {
	if l.isRateLimited() && !l.transport.testing.IsDisabled(SafeguardBacklogReset) {
		l.transport.metrics.resets.Inc()
		l.closeWriters(func(open *connection) bool { return open.lane == laneDuplicate || open.flight.measureLag(cutoff) > 0 })
	}
}

// detectCollapse covers a queue that overflows so much that pings are lost as
// well. It must act before TCP retransmits the lost audio into the same queue.
func (l *link) detectCollapse(now time.Duration) {
	if l.scheduler.countUnacknowledged() < collapseBytes {
		return
	}
	arePingsLate := l.pings.measureUnanswered(now) > l.controller.MinRTT()+collapseTimeout
	if slices.ContainsFunc(l.connections, func(open *connection) bool {
		return open.dialed && open.lane == laneVideo && isLosingMostPackets(open.socket.TCPConn, arePingsLate)
	}) {
		l.controller.Collapse(now)
		l.discardBacklog(now)
		l.applyRate()
	}
}

func (l *link) wakeDataWriters() {
	for _, open := range l.connections {
		if open.lane >= laneVideo && (open.remainder != nil || !l.queues[open.lane].isEmpty()) {
			l.ready[open.lane].Broadcast()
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
		if now := l.transport.clock.Monotonic(); l.countWriters(laneVideo) > 0 && !l.isFeedbackLate(now) {
			l.scheduler.probeBytes = l.controller.SizeProbe(now, slot)
			l.ready[laneVideo].Broadcast()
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

func (l *link) isFeedbackLate(now time.Duration) bool {
	return l.pings.measureUnanswered(now) > l.estimateRoundTrip()+feedbackTimeout
}

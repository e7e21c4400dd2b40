package link

import "time"

const (
	// watchDuration is how long one call of Watch, or one frameWatch, stays in effect.
	watchDuration = 3 * time.Second
	// heartbeatInterval is the longest that a watched node sends nothing.
	heartbeatInterval = 100 * time.Millisecond
	// minSilence and maxSilence bound the gap after which a watched peer is silent.
	minSilence, maxSilence = 325 * time.Millisecond, 1200 * time.Millisecond
	// gapMemory is how long a long gap raises that threshold.
	gapMemory = 15 * time.Second
	// ackSilence detects a peer that does not hear this node, and the silence of one that nobody watches.
	ackSilence = 2 * time.Second
)

// detector decides whether a peer is silent.
type detector struct {
	isSilent, wasHeard bool
	heardAt            time.Duration
	// expectedFrom is when the first heartbeat of the present watch is due.
	expectedFrom, watchedUntil time.Duration
	// longestGap is the longest recent gap that ended. Loss, queues and slow machines lengthen gaps.
	longestGap, longestGapAt time.Duration
	// confirmAt, unless 0, is when an overdue peer becomes silent.
	confirmAt time.Duration
}

func (d *detector) isWatching(now time.Duration) bool { return now < d.watchedUntil }

// watch extends the watch. The peer needs responseTime to learn of a new one and answer.
func (d *detector) watch(now, responseTime time.Duration) {
	if !d.isWatching(now) {
		d.expectedFrom = now + responseTime
	}
	d.watchedUntil = now + watchDuration
}

// hear records a datagram. It ends a silence unless acknowledgements have been missing for ackWait.
func (d *detector) hear(now, ackWait time.Duration) {
	if now-d.longestGapAt > gapMemory {
		d.longestGap = 0
	}
	if gap := now - max(d.heardAt, d.expectedFrom); d.isWatching(now) && gap < maxSilence && gap > d.longestGap {
		d.longestGap, d.longestGapAt = gap, now
	}
	d.heardAt, d.wasHeard = now, true
	if ackWait < ackSilence {
		d.isSilent, d.confirmAt = false, 0
	}
}

// findDeadline returns the next time at which update may find the peer silent.
func (d *detector) findDeadline(sent *flight) time.Duration {
	switch {
	case d.isSilent:
		return Never
	case d.confirmAt != 0:
		return d.confirmAt
	}
	deadline := Never
	if sent.awaitedCount > 0 {
		deadline = sent.waitingSince + ackSilence
	}
	// The onset of a cap drops heartbeats until its senders react, which takes a round trip.
	threshold := min(max(minSilence, minSilence-heartbeatInterval+sent.smoothedRTT*5/4, 2*d.longestGap-heartbeatInterval), maxSilence)
	if overdueAt := max(d.heardAt, d.expectedFrom) + threshold; d.isWatching(overdueAt) {
		deadline = min(deadline, overdueAt)
	}
	return deadline
}

// update takes the lag of this node. Datagrams may be waiting for that long, or for as long as this call is late.
func (d *detector) update(now, lag time.Duration, sent *flight) {
	deadline := d.findDeadline(sent)
	switch {
	case now < deadline:
	case d.confirmAt == 0:
		d.confirmAt = now + min(now-deadline+2*lag+ackInterval/2, maxSilence)
	default:
		d.isSilent = true
	}
}

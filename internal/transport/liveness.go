package transport

import "time"

const (
	// watchDuration is how long one call of Peer, or one ping that asks for
	// heartbeats, stays in effect.
	watchDuration = 3 * time.Second
	// heartbeatInterval is the longest that a watched node leaves a link quiet.
	heartbeatInterval = 100 * time.Millisecond
	// quietThreshold is the gap after which a heartbeat is overdue.
	quietThreshold = 130 * time.Millisecond
	// minSilence and maxSilence bound the gap after which a watched peer is silent.
	minSilence = 325 * time.Millisecond
	maxSilence = 1200 * time.Millisecond
	// gapMemory is how long a long gap raises the threshold.
	gapMemory = 15 * time.Second
	// settlingTime follows an outage. Its gaps come from retransmission timers and say nothing about the path.
	settlingTime = 2 * time.Second
	// pongTimeout detects a peer that is heard but does not hear this node, and
	// the silence of a peer that nobody watches.
	pongTimeout = 3 * time.Second
)

// detector decides whether a peer is silent. It does no I/O.
type detector struct {
	silent    bool
	roundTrip time.Duration
	// heardAt is the last reception that update has seen, and 0 if there was none.
	heardAt time.Duration
	// expectedFrom is when the first heartbeat of the current watch is due.
	expectedFrom time.Duration
	watchedUntil time.Duration
	// longestGap is the longest recent gap that ended. Loss and queues lengthen
	// gaps, and the threshold follows them.
	longestGap, longestGapAt time.Duration
	outageEndedAt            time.Duration
}

func (d *detector) isWatched(now time.Duration) bool { return now < d.watchedUntil }

// watch extends the watch, and reports whether it starts a new one. The peer
// needs responseTime to learn of a new watch and answer.
func (d *detector) watch(now, responseTime time.Duration) bool {
	started := !d.isWatched(now)
	if started {
		d.expectedFrom = now + responseTime
	}
	d.watchedUntil = now + watchDuration
	return started
}

// hasLongGaps reports whether heartbeats have recently been delayed as losses delay them.
func (d *detector) hasLongGaps() bool {
	return d.longestGap > 2*heartbeatInterval+d.roundTrip/2
}

// postpone discounts the time before until, in which this node could not have heard the peer.
func (d *detector) postpone(until time.Duration) { d.expectedFrom = max(d.expectedFrom, until) }

// update takes the time of the last reception and the age of the oldest
// unanswered ping, which is 0 if there is none.
func (d *detector) update(now, heardAt, unansweredFor time.Duration) {
	if now-d.longestGapAt > gapMemory {
		d.longestGap = 0
	}
	if heardAt > d.heardAt {
		if d.silent && heardAt-d.heardAt > maxSilence {
			d.outageEndedAt = now
		}
		isSettled := d.outageEndedAt == 0 || now-d.outageEndedAt > settlingTime
		if gap := heardAt - max(d.heardAt, d.expectedFrom); d.isWatched(now) && isSettled && gap < maxSilence && gap > d.longestGap {
			d.longestGap, d.longestGapAt = gap, now
		}
		d.heardAt, d.silent = heardAt, false
	}
	// The next heartbeat reveals a lost one, and the repair takes about 1.25 round trips.
	repairedGap := 2*heartbeatInterval + tickInterval/2 + d.roundTrip*5/4
	threshold := min(max(minSilence, repairedGap, 2*d.longestGap-heartbeatInterval), maxSilence)
	if d.isWatched(now) && now-max(d.heardAt, d.expectedFrom) > threshold || unansweredFor > pongTimeout && now > d.expectedFrom {
		d.silent = true
	}
}

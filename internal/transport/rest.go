package transport

import "time"

// restingTickInterval is the time between the ticks of a link at rest. Most
// links of a large cluster are, and each tick of one misses the CPU's caches.
const restingTickInterval = 500 * time.Millisecond

// restState lets the transport's timer, which alone uses it, skip a link without its mutex.
type restState struct {
	// usedAt is the link's usedAt at its last tick. Any message or watch changes that.
	usedAt int64
	until  time.Duration
}

func (l *link) isResting(now time.Duration) bool {
	return now < l.rest.until && l.usedAt.Load() == l.rest.usedAt
}

// updateRest puts the link to rest if none of its timers needs a resolution
// below restingTickInterval. It requires l.mutex.
func (l *link) updateRest(now time.Duration) {
	l.rest = restState{usedAt: l.usedAt.Load()}
	if l.control == nil || l.detector.silent || l.detector.isWatched(now) || now < l.pings.heartbeatsUntil ||
		len(l.calls) > 0 || len(l.pings.pending) > 0 || l.pings.messageAt > l.pings.sentAt ||
		l.scheduler.countUnacknowledged() > 0 || l.controller.Congested() || !l.spilled.isEmpty() {
		return
	}
	for index := range l.queues {
		if !l.queues[index].isEmpty() {
			return
		}
	}
	l.rest.until = now + restingTickInterval
}

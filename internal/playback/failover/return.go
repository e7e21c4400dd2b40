package failover

import "time"

// A site can look healthy only because its viewers have left, so each attempt to return doubles the next delay.
const (
	minReturnDelay = time.Minute
	maxReturnDelay = 16 * time.Minute
)

// ReturnTimer decides when a viewer that has left the site of its join asks that site to admit it again.
type ReturnTimer struct {
	// spread, in [0, 1), is this viewer's position in the range of each delay.
	spread float64
	delay  time.Duration
	// dueTime is 0 unless the viewer is at another site.
	dueTime time.Duration
}

// NewReturnTimer returns the ReturnTimer of one viewer. spread is a random value in [0, 1).
func NewReturnTimer(spread float64) ReturnTimer {
	return ReturnTimer{spread: spread, delay: minReturnDelay}
}

// StartAttempt reports whether to ask now. isAway is true while the viewer is at another site.
func (r *ReturnTimer) StartAttempt(now time.Duration, isAway bool) bool {
	switch {
	case !isAway:
		r.dueTime = 0
	case r.dueTime == 0:
		r.dueTime = now + addJitter(r.delay, r.spread)
	case now >= r.dueTime:
		r.dueTime, r.delay = 0, min(2*r.delay, maxReturnDelay)
		return true
	}
	return false
}

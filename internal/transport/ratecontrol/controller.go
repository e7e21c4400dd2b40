package ratecontrol

import (
	"math"
	"time"
)

const (
	// MinRate keeps acknowledgements coming, and MaxRate stands for no limit.
	MinRate, MaxRate = 4e3, 5e9
	// The congestion threshold rises from minThreshold to maxThreshold with the urgency of the traffic.
	minThreshold, maxThreshold = 30 * time.Millisecond, 150 * time.Millisecond
	// drainedDelay is the congestion at which a drain ends.
	drainedDelay = 10 * time.Millisecond
	// drainTime, plus two round trips, is the time constant of a drain at an urgency of one half.
	drainTime = 300 * time.Millisecond
	// drainTimeout, plus two round trips, ends a drain that does not lower the congestion.
	drainTimeout = 600 * time.Millisecond
	// After a drain the rate grows by initialGrowth a second, and that growth by a factor of e every growthTime.
	initialGrowth = 0.1
	growthTime    = 600 * time.Millisecond
	// reactionTime, plus a round trip, is how long an overshoot goes unnoticed. The rate at most doubles in that time.
	reactionTime = 100 * time.Millisecond
)

// Controller alternates between two phases. The rate increases on a timer until the congestion
// exceeds a threshold, and then stays below the throughput until the queue has drained.
//
// Urgency, from 0 to 1, describes the traffic that a change of the rate would add or remove. A more
// urgent link tolerates a longer queue and yields less, so links behind one bottleneck converge on one cutoff.
type Controller struct {
	rate       float64
	isDraining bool
	// growth is the present relative increase a second.
	growth float64
	// lowestCongestion is the lowest signal of the present drain, and improvedAt its time.
	congestion, lowestCongestion, improvedAt time.Duration
}

// NewController returns a controller that starts at rate, and grows as fast as it can.
func NewController(rate float64) Controller { return Controller{rate: rate, growth: math.Inf(1)} }

// Rate returns the allowed rate.
func (c *Controller) Rate() float64 { return c.rate }

// IsDraining reports that the rate follows the throughput.
func (c *Controller) IsDraining() bool { return c.isDraining }

// Observe applies a new estimate of the path.
func (c *Controller) Observe(now, congestion time.Duration, throughput, urgency float64, roundTrip time.Duration) {
	threshold := minThreshold + time.Duration(urgency*float64(maxThreshold-minThreshold))
	switch c.congestion = congestion; {
	case !c.isDraining && congestion <= threshold:
		if congestion > threshold/2 {
			c.growth = min(c.growth, 4*initialGrowth)
		}
		return
	case !c.isDraining, congestion < c.lowestCongestion-drainedDelay:
		c.lowestCongestion, c.improvedAt = congestion, now
	}
	reduction := (congestion + drainedDelay).Seconds() / (drainTime + 2*roundTrip).Seconds() * (1.5 - urgency)
	c.rate = max(throughput*max(1-reduction, 0.5), MinRate)
	c.isDraining, c.growth = congestion > drainedDelay, initialGrowth
}

// Advance runs the timers for the elapsed time before now, and raises the rate no further than
// limit. It reports a drain that has timed out: the delay is then the path's own.
func (c *Controller) Advance(now, elapsed, roundTrip time.Duration, limit float64) (hasTimedOut bool) {
	if c.isDraining {
		if now-c.improvedAt > drainTimeout+2*roundTrip {
			// A queue that has grown meanwhile is being filled by more urgent links.
			c.isDraining = c.congestion > c.lowestCongestion+drainedDelay
			c.lowestCongestion, c.improvedAt = c.congestion, now
		}
		return !c.isDraining
	}
	if c.rate < limit {
		c.growth = min(c.growth*math.Exp(elapsed.Seconds()/growthTime.Seconds()), math.Ln2/(reactionTime+roundTrip).Seconds())
		c.rate = min(c.rate*math.Exp(c.growth*elapsed.Seconds()), limit)
	}
	return false
}

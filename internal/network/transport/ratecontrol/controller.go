package ratecontrol

import (
	"math"
	"time"
)

const (
	// MinRate keeps acknowledgements coming, and MaxRate stands for no limit.
	MinRate, MaxRate = 4e3, 5e9
	// The congestion threshold rises from minThreshold to maxThreshold with the urgency of the traffic.
	minThreshold, maxThreshold = 35 * time.Millisecond, 125 * time.Millisecond
	// drainedDelay is the congestion at which a drain ends.
	drainedDelay = 10 * time.Millisecond
	// Above queuedDelay the rate stays within maxOverload of the throughput.
	queuedDelay, maxOverload = 30 * time.Millisecond, 0.12
	// drainTime is the time constant of a drain. It must exceed the round trip. A drain takes at most maxReduction of the share.
	drainTime, maxReduction = 600 * time.Millisecond, 0.5
	// A link that sends all that it may drains a queue that has stood for maxQueueTime, however urgent it is. So a
	// delay that a drain has not lowered for twice as long is the path's own, and not a queue of more urgent links.
	maxQueueTime = 1200 * time.Millisecond
	// maxYield and maxGrowth are the highest relative changes a second, of the share in a drain and
	// of the rate otherwise. The actual ones depend on the urgency alone, and not on the round trip.
	maxYield, maxGrowth = 1.2, 0.42
	// minGrowthShare is the part of any growth that the least urgent traffic gets.
	minGrowthShare = 0.1
	// If no queue has formed steadyTime after a drain, the capacity has risen, and the growth accelerates by acceleration a second.
	steadyTime, acceleration = time.Second, 3
	// A queue that is gone within pauseTime plus a round trip came from a pause of a machine, and not from a lack of capacity.
	pauseTime = 500 * time.Millisecond
	// reactionTime, plus a round trip, is how long an overshoot goes unnoticed. The rate at most doubles in that time.
	reactionTime = 100 * time.Millisecond
	// A search stops at firstSearchRatio times the throughput that last built a queue, until the path has carried confirmedSearchRatio times that.
	// An unchanged bottleneck then does not overflow, which would take the share of more urgent links.
	firstSearchRatio, confirmedSearchRatio = 1.3, 1.2
	// A rate within a factor of maxDeficitRatio below the required rate gains the difference in about deficitTime. A larger
	// difference is no uneven share but a path without room for video, where faster growth would only delay audio.
	maxDeficitRatio, deficitTime = 2, time.Second
)

// Controller alternates between two phases. The rate increases on a timer until the congestion
// exceeds a threshold, and then stays below the link's share of the path until the queue has drained.
//
// Urgency, from 0 to 1, describes the traffic that a change of the rate would add or remove. A more urgent link
// tolerates a longer queue, yields less and grows faster, so links behind one bottleneck converge on one cutoff.
type Controller struct {
	// share is the link's part of the path's capacity. It equals rate unless there is a queue.
	rate, share float64
	urgency     float64
	isDraining  bool
	// drainedAt is the last time of a drain, or of a queue that less urgent links drain, and emptyAt the last without a queue.
	drainedAt, emptyAt time.Duration
	congestion         time.Duration
	progress           drainProgress
	// A drain that ends before confirmedAt is undone. previousRate and previousDrainedAt are from before it.
	confirmedAt, previousDrainedAt time.Duration
	previousRate                   float64
	// queuedThroughput is the throughput at the last queue that built up outside a drain, or the target rate after a drain.
	// isSearchLimited is set while a saturated link has not clearly exceeded it.
	queuedThroughput float64
	isSearchLimited  bool
	requiredRate     float64
	packetInterval   time.Duration
	// raisedShare is the argument of the last RaiseShare, which holds until raisedUntil.
	raisedShare float64
	raisedUntil time.Duration
}

// NewController returns a controller that starts at rate, and grows as fast as it can.
func NewController(rate float64) Controller {
	return Controller{rate: rate, share: rate, drainedAt: -time.Hour}
}

// Rate returns the allowed rate.
func (c *Controller) Rate() float64 { return c.rate }

// Share returns the rate that the path can sustain. Rate is above it while it probes, and below it while it drains.
func (c *Controller) Share(now time.Duration) float64 {
	if now < c.confirmedAt {
		return c.previousRate
	}
	return c.share
}

// IsDraining reports that the rate is below the share.
func (c *Controller) IsDraining() bool { return c.isDraining }

// HasDrainedRecently reports a drain whose backlog at the sender may not be gone yet.
func (c *Controller) HasDrainedRecently(now time.Duration) bool {
	return c.isDraining || now-c.drainedAt < 2*steadyTime
}

// RaiseShare raises the share and the rate to at least rate. For drainTime, a lower throughput
// without heavy loss is that of the former rate, and does not undo this.
func (c *Controller) RaiseShare(now time.Duration, rate float64) {
	c.rate, c.share, c.raisedShare, c.raisedUntil = max(c.rate, rate), max(c.share, rate), rate, now+drainTime
}

// SetPacketInterval sets the time between the packets of a link that fills its rate. It sees a queue that much later, so
// its threshold is that much lower, down to a third of what its urgency adds. A narrow cap would otherwise overflow and lose audio.
func (c *Controller) SetPacketInterval(interval time.Duration) { c.packetInterval = interval }

// SetRequiredRate sets the rate that the traffic without a substitute needs.
func (c *Controller) SetRequiredRate(rate float64) { c.requiredRate = rate }

// findDeficit returns what rate lacks of the required rate, or 0 beyond maxDeficitRatio.
func (c *Controller) findDeficit(rate float64) float64 {
	if c.requiredRate >= maxDeficitRatio*rate {
		return 0
	}
	return max(c.requiredRate-rate, 0)
}

// IsStalled reports a drain that has not lowered the congestion lately.
func (c *Controller) IsStalled(now time.Duration) bool {
	return c.isDraining && now-c.progress.improvedAt > drainTime/2
}

// Observe applies a new estimate of the path. isSaturated says that the link sends all that the rate allows.
func (c *Controller) Observe(now time.Duration, path Estimate, urgency float64, isSaturated bool, roundTrip time.Duration) {
	throughput := max(path.Throughput, MinRate)
	if now < c.raisedUntil && !path.HasHeavyLoss {
		throughput = max(throughput, c.raisedShare)
	}
	c.congestion, c.urgency = path.Congestion, urgency
	if c.congestion <= 2*drainedDelay || !isSaturated {
		c.emptyAt = now
	}
	if c.congestion > queuedDelay && !c.isDraining {
		c.queuedThroughput = throughput
	}
	if isSaturated && c.congestion > (minThreshold+maxThreshold)/2 {
		// Less urgent links drain this queue, and the room that they leave is no new capacity.
		c.drainedAt = now
	}
	c.isSearchLimited = isSaturated && throughput < confirmedSearchRatio*c.queuedThroughput
	tolerance := time.Duration(urgency * float64(maxThreshold-minThreshold))
	switch threshold := minThreshold + max(tolerance-c.packetInterval, tolerance/3); {
	case !c.isDraining && c.congestion <= threshold && now-c.emptyAt < maxQueueTime:
		if c.congestion > queuedDelay && isSaturated {
			c.rate, c.share = min(c.rate, throughput*(1+maxOverload*(0.5+urgency))), min(c.rate, throughput)
		}
		return
	case !c.isDraining:
		if !isSaturated && now-c.drainedAt > steadyTime {
			c.confirmedAt, c.previousRate, c.previousDrainedAt = now+pauseTime+roundTrip, c.rate, c.drainedAt
		}
		c.share, c.progress = throughput, startDrain(now, c.congestion, throughput)
	}
	if path.HasLongerPath {
		c.share = max(c.share, c.progress.share)
	}
	c.progress.observe(now, path, c.share)
	// A lower throughput is mostly the drain's own effect. Following it would make links yield the faster, the shorter their round trip.
	// It counts only while the queue is overflowing and has not begun to shrink.
	isOverflowing := path.HasHeavyLoss || path.QueueDelay > 2*maxThreshold || throughput < severeRatio*(1-maxReduction)*c.share
	if c.progress.longestQueue = max(c.progress.longestQueue, path.QueueDelay); isOverflowing && path.QueueDelay > c.progress.longestQueue-queuedDelay {
		c.share = throughput
	} else if throughput > c.share {
		c.share += (throughput - c.share) / lossSamples
	}
	// Datagrams of other links leave a short queue, which a slow link cannot drain.
	isDrained := c.congestion <= drainedDelay || c.congestion <= 2*drainedDelay && now-c.progress.improvedAt > drainTime/4
	c.isDraining, c.drainedAt, c.rate = !isDrained, now, c.share
	// At the onset of a cap, the throughput that built the queue is that from before the cap.
	c.queuedThroughput = c.share + c.findDeficit(c.share)
	if c.isDraining {
		c.rate = max(c.share*(1-c.findReduction(now)), MinRate)
	}
	if path.HasHeavyLoss {
		c.confirmedAt = 0
	} else if !c.isDraining && now < c.confirmedAt {
		c.rate, c.share, c.drainedAt, c.confirmedAt = c.previousRate, c.previousRate, c.previousDrainedAt, 0
	}
}

// findReduction returns the part of the share that a drain leaves unused. A drain that has no effect gets deeper, because the share may be too high.
func (c *Controller) findReduction(now time.Duration) float64 {
	stalledFor := max(now-c.progress.improvedAt-drainTime/2, 0)
	return min(((1.5-c.urgency)*(c.congestion+queuedDelay).Seconds()+stalledFor.Seconds()/2)/drainTime.Seconds(), maxReduction)
}

// Advance runs the timers for the elapsed time before now, and raises the rate no further than
// limit. fixedRate is the traffic that is never shed. If a drain times out, it returns the delay that the drain could not remove.
func (c *Controller) Advance(now, elapsed, roundTrip time.Duration, limit, fixedRate float64) (pathDelay time.Duration) {
	if c.isDraining {
		c.share = max(c.share*math.Exp(-maxYield*(1-c.urgency)*(1-c.urgency)*min(elapsed, drainTime).Seconds()), MinRate)
		if now-c.progress.variedAt > 2*maxQueueTime+roundTrip {
			c.share = max(c.share, c.progress.share)
			c.isDraining, c.rate, c.congestion, c.drainedAt, c.emptyAt = false, c.share, 0, now-steadyTime/2, now
			return c.progress.remaining
		}
		return 0
	}
	// Only the other traffic drains an overshoot, so the growth is mostly in proportion to that.
	growth := maxGrowth*max(c.urgency*c.urgency*max(1-fixedRate/c.rate, 3*minGrowthShare), minGrowthShare) + c.findSearchGrowth(now, roundTrip)
	growth += c.findDeficit(c.rate) / c.rate / deficitTime.Seconds()
	if c.rate < limit {
		c.rate = min(max(c.rate, fixedRate)*math.Exp(growth*elapsed.Seconds()), limit)
	}
	if c.congestion <= queuedDelay {
		c.share = c.rate
	}
	return 0
}

// findSearchGrowth returns the growth with which the rate looks for a higher capacity. Less urgent
// traffic starts later and more gently, because an overshoot would make other links yield.
func (c *Controller) findSearchGrowth(now, roundTrip time.Duration) float64 {
	if c.isSearchLimited && c.rate > firstSearchRatio*c.queuedThroughput {
		return 0
	}
	searchSeconds := max((now-c.drainedAt).Seconds()-(2-c.urgency)*steadyTime.Seconds(), 0)
	growth := min(acceleration*min(minGrowthShare*(1+searchSeconds*searchSeconds)+3*c.urgency, 1)*searchSeconds, math.Ln2/(reactionTime+roundTrip).Seconds())
	return growth * min(max((queuedDelay-c.congestion).Seconds()/(queuedDelay-drainedDelay).Seconds(), 0), 1)
}

// drainProgress follows the congestion signal through one drain.
type drainProgress struct {
	// improvedAt is the last time that the signal fell well below lowest.
	lowest, improvedAt time.Duration
	longestQueue       time.Duration
	// share is that at improvedAt. It is restored if the rest of the drain proves needless.
	share float64
	// variedAt is the last time that it behaved as only a queue does: it varied, or the path lost much.
	// trough and peak are its extremes since then, and remaining is its minimum since maxQueueTime later.
	trough, peak, variedAt, remaining time.Duration
}

func startDrain(now, congestion time.Duration, share float64) drainProgress {
	return drainProgress{lowest: congestion, improvedAt: now, share: share, trough: congestion, peak: congestion, variedAt: now}
}

func (p *drainProgress) observe(now time.Duration, path Estimate, share float64) {
	congestion := path.Congestion
	if congestion < p.lowest-drainedDelay {
		p.lowest, p.improvedAt, p.share = congestion, now, share
	}
	p.trough, p.peak = min(p.trough, congestion), max(p.peak, congestion)
	if p.peak-p.trough > minPathStep || path.RecentLoss > maxRandomLoss || path.IsOverflowing {
		p.trough, p.peak, p.variedAt = congestion, congestion, now
	}
	if now-p.variedAt < maxQueueTime || congestion < p.remaining {
		p.remaining = congestion
	}
}

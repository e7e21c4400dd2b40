package congestion

import "time"

// The methods in this file interpret the history and change nothing.

const (
	// A path is saturated once data has trickled for trickleIntervalCount intervals and lags by trickleLag.
	trickleIntervalCount = 3
	trickleLag           = 250 * time.Millisecond
	// lossyTrickleLag exceeds a few retransmissions that are each shorter than the interval between pings.
	lossyTrickleLag = 400 * time.Millisecond
	// A backlog stands if it has exceeded backlogLimit plus one retransmission for
	// backlogWindow plus one round trip.
	backlogLimit  = 250 * time.Millisecond
	backlogWindow = 500 * time.Millisecond
	// Above busyRate on a lossy path, some packet is nearly always being lost twice.
	busyRate = 400_000
	// poolBacklogLimit is backlogLimit for the sum of a pool's connections, which varies little.
	poolBacklogLimit = 100 * time.Millisecond
	// maxRoundTripAllowance limits the round trip in those sums, which a queue lengthens too.
	maxRoundTripAllowance = 600 * time.Millisecond
	// starvedThreshold is the queueing delay that is congestion even without a backlog.
	starvedThreshold = 600 * time.Millisecond
	// The delay ramps if its minimum rises by minRampStep to maxRampStep in each of rampPeriodCount
	// periods of rampPeriod. A delay of fullQueue within rampMemory of that is a queue.
	minRampStep, maxRampStep    = 15 * time.Millisecond, 130 * time.Millisecond
	rampPeriod, rampPeriodCount = 500 * time.Millisecond, 3
	fullQueue, rampMemory       = 140 * time.Millisecond, 5 * time.Second
	// minHarmfulRoundTrip is the round trip below which a retransmission does no harm.
	minHarmfulRoundTrip = 20 * time.Millisecond
)

// detectRetransmission reports that data was held up while pings passed it.
func (c *Controller) detectRetransmission() bool {
	last, previous := c.fromEnd(0), c.fromEnd(1)
	roundTrip := c.findMinimum(0, getRoundTrip)
	limit := max(roundTrip/2, 30*time.Millisecond)
	switch {
	case roundTrip < minHarmfulRoundTrip:
		return false
	case c.congested:
		// Probes and pacing move the other signals as well.
		return previous.AudioLag-last.AudioLag > limit && previous.getForwardDelay() <= c.baseDelay+queueThreshold
	case !last.videoAdvanced && last.VideoLag > min(limit, 100*time.Millisecond) && last.ReceivedAt-previous.ReceivedAt > minPongSpacing:
		return true
	}
	return max(previous.AudioLag-last.AudioLag, previous.VideoLag-last.VideoLag, previous.getForwardDelay()-last.getForwardDelay()) > limit
}

// countTrickleIntervals returns for how many consecutive pongs data has trickled through a bottleneck.
func (c *Controller) countTrickleIntervals() int {
	if len(c.samples) == 0 || c.packets.hasCounts() && !c.packets.isLosingHeavily() {
		return 0 // TCP's slow start or the peer's CPU is the limit, and audio is not affected.
	}
	return min(c.fromEnd(0).trickleCount, len(c.samples)-1)
}

// measurePoolBacklog returns the backlog of all connections as time at the offered
// rate. Each of many connections gets its turn too rarely to show a trickle.
func (c *Controller) measurePoolBacklog() time.Duration {
	offered := c.measureAudioRate() + max(c.measureVideoRate(backlogWindow), c.measureVideoRate(sampleWindow), MinimumRate)
	return c.findMinimum(0, func(f Feedback) time.Duration {
		return time.Duration(float64(f.poolBacklogBytes) / offered * float64(time.Second))
	})
}

// detectSteepRamp reports that each of the last pings was much later than the one
// before it. Pings that a retransmission or a pause holds up are each less late than the first.
func (c *Controller) detectSteepRamp() bool {
	const riseCount, minRise, maxRise, minTotal = 3, 35 * time.Millisecond, 300 * time.Millisecond, 220 * time.Millisecond
	if len(c.samples) <= riseCount || c.packets.hasCounts() && !c.IsPaused() {
		return false
	}
	for index := range riseCount {
		if rise := c.fromEnd(index).getForwardDelay() - c.fromEnd(index+1).getForwardDelay(); rise < minRise || rise > maxRise {
			return false
		}
	}
	last := c.fromEnd(0)
	return last.getForwardDelay() > c.baseDelay+minTotal && last.getBacklog() > 0
}

// detectRamp reports a delay that keeps rising, as it does when a path delivers
// slightly less than it is offered. A longer path raises it only once.
func (c *Controller) detectRamp() bool {
	var lowest [rampPeriodCount + 1]time.Duration
	var isSampled [rampPeriodCount + 1]bool
	for index := 1; index+1 < len(c.samples); index++ {
		past := c.fromEnd(index)
		if min(c.fromEnd(index-1).ReceivedAt-past.ReceivedAt, past.ReceivedAt-c.fromEnd(index+1).ReceivedAt) < minPongSpacing {
			continue // A retransmission has held it up.
		}
		period := int((c.fromEnd(1).SentAt - past.SentAt) / rampPeriod)
		delay := past.getForwardDelay()
		if !c.IsLossy(past.SentAt) {
			delay += past.VideoLag // The ramp continues at the sender once the queue is full.
		}
		if period < len(lowest) && (!isSampled[period] || delay < lowest[period]) {
			lowest[period], isSampled[period] = delay, true
		}
	}
	for period := range rampPeriodCount {
		if rise := lowest[period] - lowest[period+1]; !isSampled[period+1] || rise < minRampStep || rise > maxRampStep {
			return false
		}
	}
	return true
}

// hasFullQueue reports a standing delay that has built up gradually or beside
// a narrow neighbor. Where the kernel can tell, the queue must overflow too: until then it delivers everything.
func (c *Controller) hasFullQueue() bool {
	hasRamped := c.rampedAt != 0 && c.fromEnd(0).SentAt-c.rampedAt < rampMemory
	return (!c.packets.hasCounts() || c.packets.isLossy()) &&
		(hasRamped && c.findMinimum(backlogWindow, Feedback.getForwardDelay) > c.floorDelay+fullQueue || c.hasNarrowNeighbor() && c.measureQueue(backlogWindow/2) > fullQueue)
}

// detectSaturation reports whether the path delivers less than the link offers,
// and returns the time over which that has been measured.
func (c *Controller) detectSaturation() (window time.Duration, isSaturated bool) {
	last, isLossy, minLag := c.fromEnd(0), c.IsLossy(c.fromEnd(0).SentAt), trickleLag
	if isLossy {
		minLag = lossyTrickleLag
	}
	if count := c.countTrickleIntervals(); count >= trickleIntervalCount && last.getBacklog() >= minLag {
		// The first interval includes the time before the cap.
		return last.ReceivedAt - c.fromEnd(count-1).ReceivedAt, true
	}
	roundTrip := min(c.estimateRepairRoundTrip(75), maxRoundTripAllowance)
	window, limit := backlogWindow+roundTrip, backlogLimit+roundTrip*5/4
	queueWindow := backlogWindow
	if isLossy && !c.packets.isLosingHeavily() {
		queueWindow += 3 * roundTrip // Pings are lost too.
		if c.measureAudioRate()+c.measureVideoRate(sampleWindow) > busyRate {
			limit += roundTrip * 5 / 4
		}
	}
	switch {
	case c.detectSteepRamp():
		return last.ReceivedAt - c.fromEnd(2).ReceivedAt, true
	case c.measureQueue(queueWindow) > starvedThreshold:
		return backlogWindow, true
	case !c.packets.hasCounts() && c.measurePoolBacklog() > poolBacklogLimit+max(c.estimateRepairRoundTrip(50)*5/4, backlogLimit):
		return backlogWindow, true
	case !c.congested && c.hasFullQueue():
		return window, true
	case c.packets.isLosingHeavily():
		return backlogWindow, last.getBacklog() > limit
	case c.packets.hasCounts():
		// Slow start and further connections may yet clear the backlog.
		window = min(2*backlogWindow+4*roundTrip, sampleWindow-backlogWindow)
	}
	return backlogWindow + roundTrip, c.findMinimum(window, Feedback.getBacklog) > limit
}

// Package congestion decides how much video and bulk data a link may carry. It
// does no I/O: the caller passes in feedback and times. Rates are in bytes per second.
package congestion

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// queueThreshold is the forward queueing delay that counts as a standing queue.
	queueThreshold = 60 * time.Millisecond
	// starvedThreshold is the queueing delay that is congestion even if no video falls behind.
	starvedThreshold = 600 * time.Millisecond
	// standingWindow is how long a queue must stand to be congestion by itself.
	standingWindow = time.Second
	// decreaseInterval is how long a decrease takes effect before the next is considered.
	decreaseInterval = 300 * time.Millisecond
	// discardThreshold is the backlog in flight, as time at the allowed rate, that is discarded.
	discardThreshold = 600 * time.Millisecond
	// utilization is the fraction of the measured capacity that the link plans to use.
	utilization = 0.8
	// pacingGain lets the queue drain after a keyframe. utilization*pacingGain is below 1.
	pacingGain = 1.15
	// MinimumRate keeps calls and probes moving on a link that has room only for audio.
	MinimumRate = 1000
	// doubtDuration is how long a delay that was adopted without evidence stays in
	// doubt, and doubtDemand the rate that a probe must confirm to end the doubt.
	doubtDuration = 30 * time.Second
	doubtDemand   = 500_000
	// lossMemory is how long a path counts as lossy after the evidence.
	lossMemory = 20 * time.Second

	minBulkWindow     = 16 << 10
	initialBulkWindow = 256 << 10
	maxBulkWindow     = 16 << 20
)

// Controller is the state of one direction of one link. The zero value is an
// uncongested link.
type Controller struct {
	history
	congested bool
	// rate is the allowance for video and bulk while congested.
	rate float64
	// demand is the video rate before congestion, which rate must exceed to end it.
	// demandAudio is the audio rate at that time.
	demand, demandAudio float64
	// decreasedAt is the time of the last decrease, and decreasedDelay the forward delay then.
	decreasedAt, decreasedDelay time.Duration
	probe                       probe
	trial                       trial
	bulkWindow                  int64
	// Until doubtUntil, a base delay above delayBeforeDoubt may include a queue.
	doubtUntil, delayBeforeDoubt time.Duration
	// spikes has the SentAt of the last two pings that followed a retransmission.
	spikes [2]time.Duration
}

// Congested reports whether Rate applies.
func (c *Controller) Congested() bool { return c.congested }

// Rate returns the average that video and bulk may use, which is infinite unless congested.
func (c *Controller) Rate() float64 {
	if !c.congested {
		return math.Inf(1)
	}
	return c.rate
}

// PacingRate returns the rate at which queued video and bulk are written.
func (c *Controller) PacingRate() float64 { return pacingGain * c.Rate() }

// MinRTT returns the lowest recent round trip.
func (c *Controller) MinRTT() time.Duration { return c.minRTT }

// BulkWindow returns how many bulk bytes may be unacknowledged.
func (c *Controller) BulkWindow() int64 { return cmp.Or(c.bulkWindow, initialBulkWindow) }

// IsLossy reports whether the path has recently delayed data as retransmissions do.
func (c *Controller) IsLossy(now time.Duration) bool {
	return c.spikes[0] > 0 && now-c.spikes[0] < lossMemory
}

// HasQueue reports whether the last two pings were queued on their way.
func (c *Controller) HasQueue() bool { return c.measureQueue(0) > queueThreshold }

// MeasureVideoRate returns the rate at which video was written in the last second.
func (c *Controller) MeasureVideoRate() float64 { return c.measureVideoRate(time.Second) }

// Update applies feedback that arrived at now. bulkLimited says that bulk data
// is waiting for BulkWindow.
func (c *Controller) Update(now time.Duration, feedback Feedback, bulkLimited bool) {
	c.add(feedback)
	if len(c.samples) < minSamples {
		return
	}
	if c.detectRepair() {
		c.spikes = [2]time.Duration{c.spikes[1], feedback.SentAt}
	}
	switch {
	case c.measureQueue(0) > queueThreshold/2:
		c.bulkWindow = max(c.BulkWindow()*3/4, minBulkWindow)
	case bulkLimited:
		c.bulkWindow = min(c.BulkWindow()*3/2, maxBulkWindow)
	}
	if !c.congested {
		c.watchForOnset(now, bulkLimited || feedback.HasBulkBacklog)
	} else if feedback.SentAt > c.decreasedAt+decreaseInterval {
		c.reactToQueue(now)
	}
	c.addProbePing(feedback)
}

// watchForOnset is Update for a link that is not congested.
func (c *Controller) watchForOnset(now time.Duration, hasBulk bool) {
	last := c.fromEnd(0)
	// Without anything to shed, probes would only add to the delay.
	canShed := hasBulk || last.VideoLag > 0 || c.measureVideoRate(sampleWindow) > 0
	switch {
	case !hasBulk && c.detectPathChange():
		c.adoptDelay(now, last.SentAt-c.fromEnd(c.findStep()-1).SentAt)
	case canShed && c.detectOnset():
		c.decrease(now, c.measureDeliveredRate(c.measureQueueAge()))
	case c.measureQueue(standingWindow) <= queueThreshold:
	case hasBulk || c.MeasureVideoRate() > c.measureAudioRate():
		// The link keeps up behind a standing delay. A decrease shows whether that is a queue.
		c.decrease(now, c.measureDeliveredRate(standingWindow))
	default:
		c.adoptDelay(now, standingWindow)
	}
}

// adoptDelay takes the delay of window as the path's own. Only a link that
// carries video has evidence for that: to any other, a full queue looks the same.
func (c *Controller) adoptDelay(now, window time.Duration) {
	if c.measureVideoRate(sampleWindow) <= c.measureAudioRate() {
		if now > c.doubtUntil {
			c.delayBeforeDoubt = c.baseDelay
		}
		c.doubtUntil = now + doubtDuration
	}
	c.rebase(window)
}

// PrepareForVideo is called before video is queued. If the link's delay has
// risen while it had none, it starts slowly and probes, because a relay that
// avoids a congested link often chooses another behind the same bottleneck.
func (c *Controller) PrepareForVideo(now time.Duration) {
	if now < c.doubtUntil && !c.congested && c.baseDelay > c.delayBeforeDoubt+queueThreshold {
		c.congested, c.rate, c.decreasedAt, c.trial = true, MinimumRate, now, trial{}
		c.demand, c.demandAudio, c.doubtUntil = doubtDemand, 1, 0
	}
}

// Collapse reports that the path drops most packets, pings included.
func (c *Controller) Collapse(now time.Duration) {
	if len(c.samples) >= minSamples {
		c.decrease(now, 0)
		c.trial.hasOverflowed = true
	}
}

// reactToQueue decreases the rate of a congested link that still builds a queue.
func (c *Controller) reactToQueue(now time.Duration) {
	const window = 200 * time.Millisecond
	queue := c.measureQueue(window)
	delay, sinceDecrease := queue+c.baseDelay, now-c.decreasedAt
	if queue <= queueThreshold {
		c.trial = trial{}
	}
	switch {
	case c.isBacklogged():
	case sinceDecrease > 2*time.Second && c.MeasureVideoRate() < c.rate && c.findMinimum(standingWindow, getVideoWait) > window:
		// TCP takes less than the rate.
	case queue <= queueThreshold, c.fromEnd(0).SentAt < c.probe.sentAt+c.probe.drainTime+window:
		return
	case c.trial.isActive && delay < c.decreasedDelay-queueThreshold/3 && sinceDecrease < standingWindow+c.minRTT:
		// The queue is draining.
		return
	case c.trial.isActive && c.concludeTrial(delay):
		return
	}
	c.decrease(now, c.measureDeliveredRate(500*time.Millisecond+2*c.minRTT))
}

// trial is a series of decreases in response to one rise in delay. It shows
// whether that delay is a queue: the path's own does not fall with the rate.
type trial struct {
	isActive bool
	// hasOverflowed is proof of a queue, so nothing is undone.
	hasOverflowed bool
	// rate is the allowance before the first decrease, videoRate its use, and delay the forward delay.
	rate, videoRate  float64
	startedAt, delay time.Duration
}

// concludeTrial takes delay for the path's own if it has outlasted a deep
// decrease while nothing fell behind. If delay has not fallen at all, there was
// no queue, and the decreases are undone.
func (c *Controller) concludeTrial(delay time.Duration) bool {
	const window = 300 * time.Millisecond
	isDeep := c.rate <= max(c.trial.videoRate*0.6, MinimumRate)
	isLevel := (delay - c.decreasedDelay).Abs() < queueThreshold/2
	// A queue starts to drain only when the backlog behind it is gone.
	wasEmpty := slices.ContainsFunc(c.samples, func(f Feedback) bool {
		return f.SentAt > c.trial.startedAt && f.SentAt < c.fromEnd(0).SentAt-window && f.getLag() < queueThreshold/2
	})
	if !isDeep || !isLevel || !wasEmpty || c.findMinimum(window, Feedback.getLag) > queueThreshold/2 {
		return false
	}
	// After a backlog that took long to clear, other links are likely to have one still.
	switch age := c.fromEnd(0).SentAt - c.trial.startedAt; {
	case !c.trial.hasOverflowed && age < standingWindow+2*c.fromEnd(0).RoundTrip && delay > c.trial.delay-queueThreshold/2:
		c.rate, c.congested = c.trial.rate, !math.IsInf(c.trial.rate, 1)
	case age < 2*sampleWindow && delay > c.trial.delay-queueThreshold:
		return false
	}
	c.rebase(window)
	c.trial = trial{}
	return true
}

// decrease sets the rate below delivered, less the audio.
func (c *Controller) decrease(now time.Duration, delivered float64) {
	c.decreasedAt, c.decreasedDelay, c.probe = now, c.measureQueue(0)+c.baseDelay, probe{}
	if !c.congested {
		c.congested, c.rate, c.trial = true, math.Inf(1), trial{}
		c.demand, c.demandAudio = c.measureVideoRate(sampleWindow), max(c.measureAudioRate(), 1)
	}
	if !c.trial.isActive {
		c.trial = trial{isActive: true, rate: c.rate, videoRate: c.measureVideoRate(sampleWindow), startedAt: now, delay: c.decreasedDelay}
	}
	c.rate = max(min(utilization*c.rate, utilization*delivered-c.measureAudioRate()), MinimumRate)
}

// ShouldDiscard reports whether the rate was decreased at now, and
// unacknowledgedBytes of video and bulk would compete with audio for so long
// that their connections should be reset.
func (c *Controller) ShouldDiscard(now time.Duration, unacknowledgedBytes int64) bool {
	return c.congested && c.decreasedAt == now &&
		float64(unacknowledgedBytes) > max(c.rate, c.measureAudioRate())*(discardThreshold+c.fromEnd(0).RoundTrip).Seconds()
}

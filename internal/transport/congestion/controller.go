// Package congestion decides how much video and bulk data a link may carry. It
// does no I/O: the caller passes in feedback and times. Rates are in bytes per second.
//
// A link becomes congested only when its path delivers less than it offers, and
// then gets a rate below the delivered one. Delay, loss and pauses alone never
// limit it. While it is congested it keeps the queue empty and probes for more.
package congestion

import (
	"cmp"
	"math"
	"time"
)

const (
	// queueThreshold is the forward queueing delay that counts as a standing queue.
	queueThreshold = 60 * time.Millisecond
	// decreaseInterval is how long a decrease takes effect before the next is considered.
	decreaseInterval = 300 * time.Millisecond
	// drainDuration is how long a link that has become congested tries to drain a queue that was there before.
	drainDuration = 4 * time.Second
	// If audio is starvedAudioDelay late when a link becomes congested, video stops
	// until audio has caught up, for maxYieldDuration at most.
	starvedAudioDelay, maxYieldDuration = 300 * time.Millisecond, 2 * time.Second
	// discardThreshold is the backlog in flight, as time at the allowed rate, that is discarded.
	discardThreshold = 600 * time.Millisecond
	// utilization is the fraction of the measured capacity that the link plans to use.
	utilization = 0.8
	// pacingGain lets the queue drain after a keyframe. utilization*pacingGain is below 1.
	pacingGain = 1.15
	// MinimumRate keeps calls and probes moving on a link that has room only for audio.
	MinimumRate = 1000
	// lowestRenditionRatio is the video for each byte of audio that is assumed on a link that has had none.
	lowestRenditionRatio = 8
	// A link whose delay has risen by doubtThreshold while it had no video starts
	// congested, until a probe confirms doubtDemand.
	doubtThreshold = 120 * time.Millisecond
	doubtDemand    = 500_000
	// For overflowMemory after heavy loss, audio is paced at catchUpGain times its usual rate.
	overflowMemory     = 700 * time.Millisecond
	catchUpGain        = 1.7
	minAudioPacingRate = 30_000
	// neighborMemory outlasts the interval between the pings of an idle link.
	neighborMemory = 2500 * time.Millisecond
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
	packets   packetHistory
	congested bool
	// isPrecaution is set by PrepareForVideo, until the link itself shows a limit.
	isPrecaution bool
	// rate is the allowance for video and bulk while congested.
	rate float64
	// demandRatio is the video for each byte of audio before the congestion, and
	// minDemand the least video that is assumed whatever the audio.
	demandRatio, minDemand float64
	// congestedAt is the first decrease of this congestion.
	congestedAt time.Duration
	// yieldUntil is the end of IsYielding at the latest.
	yieldUntil time.Duration
	// decreasedAt is the time of the last decrease, and decreasedDelay the forward delay then.
	decreasedAt, decreasedDelay time.Duration
	probe                       probe
	bulkWindow                  int64
	// pausedAt is when acknowledgements became overdue, or 0, and overflowedAt the last time of heavy loss.
	pausedAt, overflowedAt time.Duration
	// usualAudioRate is the audio rate before overflowedAt.
	usualAudioRate float64
	// rampedAt is the SentAt of the last ping at which detectRamp held, or 0.
	rampedAt time.Duration
	// neighborNarrowUntil is the end of the last report that another link to the peer lacks room.
	neighborNarrowUntil time.Duration
	// videoOfferedAt is the time of the last call of PrepareForVideo.
	videoOfferedAt time.Duration
	// spikes has the SentAt of the last two pings that followed a retransmission.
	spikes [2]time.Duration
}

// Congested reports whether Rate applies.
func (c *Controller) Congested() bool { return c.congested }

// IsPrecaution reports that Rate applies only because the link has not been probed yet.
func (c *Controller) IsPrecaution() bool { return c.congested && c.isPrecaution }

// LacksRoom reports whether the link has shown a limit below what it would send.
func (c *Controller) LacksRoom() bool {
	return c.congested && !c.isPrecaution && c.rate <= c.computeSufficientRate()
}

// SetNarrowNeighbor records whether another link to the same peer lacks room at
// now. The two may share their bottleneck, so this link then needs less evidence.
func (c *Controller) SetNarrowNeighbor(isNarrow bool, now time.Duration) {
	if c.neighborNarrowUntil = 0; isNarrow {
		c.neighborNarrowUntil = now + neighborMemory
	}
}

func (c *Controller) hasNarrowNeighbor() bool { return c.fromEnd(0).SentAt < c.neighborNarrowUntil }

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

// MayBeSaturated reports early signs that the path has no room, so that further
// connections and copies would do harm.
func (c *Controller) MayBeSaturated() bool {
	switch {
	case c.packets.isLosingHeavily():
		return true
	case c.congested:
		last := c.fromEnd(0)
		return last.SentAt < c.decreasedAt || c.HasQueue() || last.AudioLag > backlogLimit+c.minRTT*5/4
	}
	return c.countTrickleIntervals() >= trickleIntervalCount-1
}

// IsPaused reports that video and bulk must wait for overdue acknowledgements.
// TCP's window can be several times the data in flight, and if the path has lost
// its capacity, the queue drops audio for as long as that is sent. A pause needs
// no certainty: it ends with the acknowledgements and loses nothing.
func (c *Controller) IsPaused() bool { return c.pausedAt != 0 }

// IsYielding reports that video and bulk must wait at now for audio to catch up.
func (c *Controller) IsYielding(now time.Duration) bool { return now < c.yieldUntil }

// HasOverflowed reports that the path has dropped much shortly before now.
func (c *Controller) HasOverflowed(now time.Duration) bool {
	return c.overflowedAt != 0 && now-c.overflowedAt < overflowMemory+2*c.minRTT
}

// AudioPacingRate returns the limit of the control connection at now, which is
// infinite unless HasOverflowed. BBR would otherwise keep
// the queue overflowing while it catches up, and each further loss costs a round trip.
func (c *Controller) AudioPacingRate(now time.Duration) float64 {
	if !c.HasOverflowed(now) {
		return math.Inf(1)
	}
	return max(catchUpGain*max(c.usualAudioRate, c.measureAudioRate()/2), c.measureCapacity(backlogWindow)/2, minAudioPacingRate)
}

// GetRoundTrip returns the lower of the last two round trips.
func (c *Controller) GetRoundTrip() time.Duration { return c.findMinimum(0, getRoundTrip) }

// MeasureVideoRate returns the rate at which video was written in the last second.
func (c *Controller) MeasureVideoRate() float64 { return c.measureVideoRate(time.Second) }

// Update applies feedback that arrived at now. bulkLimited says that bulk data
// is waiting for BulkWindow.
func (c *Controller) Update(now time.Duration, feedback Feedback, bulkLimited bool) {
	feedback.isPaced = c.congested
	c.add(feedback)
	if c.congested && now-c.congestedAt < drainDuration {
		c.excludeStandingQueue()
	}
	if len(c.samples) < minSamples {
		return
	}
	if c.detectRetransmission() && (!c.packets.hasCounts() || c.packets.isLossy()) {
		c.spikes = [2]time.Duration{c.spikes[1], feedback.SentAt}
	}
	if c.IsYielding(now) && feedback.SentAt > c.congestedAt && feedback.AudioLag < queueThreshold && c.measureQueue(0) < starvedAudioDelay/2 {
		c.yieldUntil = 0
	}
	if c.detectRamp() {
		c.rampedAt = feedback.SentAt
	}
	switch {
	case c.measureQueue(0) > queueThreshold/2:
		c.bulkWindow = max(c.BulkWindow()*3/4, minBulkWindow)
	case bulkLimited:
		c.bulkWindow = min(c.BulkWindow()*3/2, maxBulkWindow)
	}
	// Without anything to shed, probes would only add to the delay.
	canShed := c.congested || bulkLimited || feedback.HasBulkBacklog || feedback.VideoLag > 0 || c.measureVideoRate(sampleWindow) > 0
	if canShed && !c.IsYielding(now) && feedback.SentAt > c.decreasedAt+decreaseInterval {
		if window, isSaturated := c.detectSaturation(); isSaturated {
			c.decrease(now, c.measureCapacity(window))
		} else if c.congested && c.isBuildingQueue(now) {
			c.decrease(now, c.measureCapacity(backlogWindow+2*c.minRTT))
		}
	}
	c.addProbePing(feedback)
}

// ObservePackets applies the kernel's counts since the previous call. It covers
// a queue that overflows so much that pings are lost as well, and reports whether
// it has decreased the rate.
func (c *Controller) ObservePackets(now time.Duration, counts PacketCounts) bool {
	c.packets.add(now, counts)
	audio, video := c.measureAudioRate(), min(c.measureVideoRate(sampleWindow), c.Rate())
	if !c.packets.areAcknowledgementsOverdue(c.GetRoundTrip()) {
		c.pausedAt = 0
	} else if c.pausedAt == 0 {
		c.pausedAt = now
	}
	if counts.Lost > 0 && c.packets.isLosingHeavily() {
		c.overflowedAt = now
	} else if !c.congested && now-c.overflowedAt > sampleWindow {
		c.usualAudioRate = audio
	}
	delivered, hasCollapsed := c.packets.detectCollapse(c.decreasedAt+c.minRTT, c.pausedAt, audio+video)
	if !hasCollapsed {
		delivered, hasCollapsed = c.packets.detectOverflow(c.decreasedAt+c.minRTT, audio+video)
	}
	if hasCollapsed = hasCollapsed && video > MinimumRate; hasCollapsed {
		c.decrease(now, delivered)
	}
	return hasCollapsed
}

// measureCapacity returns the rate at which the path has delivered for window.
func (c *Controller) measureCapacity(window time.Duration) float64 {
	if total, _ := c.packets.sum(window); c.packets.hasCounts() {
		return total.getDeliveredRate()
	}
	return c.measureDeliveredRate(window)
}

// PrepareForVideo is called before video is queued at now. If the link's delay has
// risen while it had none, or its neighbor is narrow, it starts slowly and probes, because
// a relay that avoids a congested link often chooses another behind the same bottleneck.
func (c *Controller) PrepareForVideo(now time.Duration) {
	wasIdle := now-c.videoOfferedAt > sampleWindow
	c.videoOfferedAt = now
	if !wasIdle || c.congested || len(c.samples) < minSamples {
		return
	}
	if hasRisen := c.findMinimum(backlogWindow, Feedback.getForwardDelay) > c.floorDelay+doubtThreshold; hasRisen || now < c.neighborNarrowUntil {
		c.congested, c.isPrecaution, c.rate, c.decreasedAt = true, !hasRisen, MinimumRate, now
		c.demandRatio, c.minDemand = lowestRenditionRatio, doubtDemand
	}
}

// isBuildingQueue reports whether a congested link sends more than the path or TCP takes.
func (c *Controller) isBuildingQueue(now time.Duration) bool {
	const window = 200 * time.Millisecond
	queue, sinceDecrease := c.measureQueue(window), now-c.decreasedAt
	switch {
	case sinceDecrease > 2*time.Second && c.MeasureVideoRate() < c.rate && c.findMinimum(time.Second, getVideoWait) > window:
		return true
	case queue <= queueThreshold, c.fromEnd(0).SentAt < c.probe.sentAt+c.probe.drainTime+window:
		return false
	}
	isDraining := queue+c.baseDelay < c.decreasedDelay-queueThreshold/3 && sinceDecrease < time.Second+c.minRTT
	return !isDraining
}

// decrease sets the rate below delivered, less the audio.
func (c *Controller) decrease(now time.Duration, delivered float64) {
	c.decreasedAt, c.decreasedDelay, c.probe = now, c.measureQueue(0)+c.baseDelay, probe{}
	c.isPrecaution = false
	if c.congested && c.fromEnd(0).VideoLag == 0 && !c.packets.isLosingHeavily() {
		// The video that the link has sent has arrived, so delivered is no measure of its share.
		delivered = max(delivered, (c.rate/2+c.measureAudioRate())/utilization)
	}
	if !c.congested {
		c.congested, c.rate, c.congestedAt = true, math.Inf(1), now
		c.recordDemand()
		if c.fromEnd(0).AudioLag+c.measureQueue(0) > starvedAudioDelay+c.minRTT/2 {
			c.yieldUntil = now + maxYieldDuration
		}
	}
	c.rate = max(min(utilization*c.rate, utilization*delivered-c.measureAudioRate()), MinimumRate)
}

// recordDemand estimates what the link would send from the time before its congestion.
func (c *Controller) recordDemand() {
	// Above maxRatio, the audio is too little to tell the number of channels.
	const maxRatio = 100
	audio, video := max(c.measureAudioRate(), 1), c.measureVideoRate(sampleWindow)
	switch c.demandRatio, c.minDemand = video/audio, 0; {
	case c.demandRatio > maxRatio:
		c.demandRatio, c.minDemand = 0, video
	case video < audio/4:
		c.demandRatio = lowestRenditionRatio
	}
}

// ShouldDiscard reports whether the rate was decreased at now, and
// unacknowledgedBytes of video and bulk would compete with audio for so long
// that their connections should be reset.
func (c *Controller) ShouldDiscard(now time.Duration, unacknowledgedBytes int64) bool {
	if !c.congested || c.decreasedAt != now {
		return false
	}
	return c.congestedAt == now && c.IsYielding(now) || c.packets.isLosingHeavily() ||
		float64(unacknowledgedBytes) > max(c.rate, c.measureAudioRate()/2)*(discardThreshold+c.minRTT).Seconds()
}

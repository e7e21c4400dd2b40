// Package congestion decides how much video and bulk data a link may carry. It
// does no I/O: the caller passes in feedback and times. Rates are in bytes per second.
package congestion

import (
	"math"
	"slices"
	"time"
)

const (
	// queueThreshold is the forward queueing delay that counts as a standing queue.
	queueThreshold = 60 * time.Millisecond
	// starvedThreshold is the queueing delay at which audio itself is backlogged.
	starvedThreshold = 400 * time.Millisecond
	// baseWindow is how long the lowest forward delay counts as the path's own.
	baseWindow = 3 * time.Second
	// utilization is the fraction of the measured capacity that the link uses.
	utilization = 0.85
	// MinimumRate keeps calls and probes moving on a link that has room only for audio.
	MinimumRate = 1000

	// ProbePeriod separates probe slots, which start at its multiples in cluster
	// time. All links behind one bottleneck then probe at once, so that each
	// measures its own share and not the whole capacity.
	ProbePeriod = 500 * time.Millisecond
	// probeDuration is the size of a probe, as time at the link's allowed rate.
	probeDuration = 100 * time.Millisecond
	// MaxProbeBytes limits the size of a probe.
	MaxProbeBytes = 4 << 20
	maxProbeGain  = 4
	// busyProbeSlots is the number of slots per probe while video flows.
	busyProbeSlots = 4

	minBulkWindow     = 16 << 10
	initialBulkWindow = 256 << 10
	maxBulkWindow     = 16 << 20
)

// Feedback is what the answer to one ping tells the sender.
type Feedback struct {
	// SentAt is on the sender's clock and ReceivedAt on the peer's.
	SentAt, ReceivedAt time.Duration
	RoundTrip          time.Duration
	// The byte counts are cumulative. AudioBytes, which includes control
	// messages, DataBytes and VideoBytes were written before the ping.
	// DataBytes counts video, bulk and probes, and VideoBytes only video.
	AudioBytes, DataBytes, VideoBytes int64
	// DeliveredBytes is the part of DataBytes that had arrived with the ping.
	DeliveredBytes int64
	// Lag is how long before the ping the oldest video that had not arrived was
	// written. A longer path does not change it; a shortage of capacity does.
	Lag time.Duration
}

func (f Feedback) forwardDelay() time.Duration { return f.ReceivedAt - f.SentAt }

// Controller is the state of one direction of one link. The zero value is an
// uncongested link.
type Controller struct {
	history   []Feedback // the last baseWindow, oldest first
	baseDelay time.Duration
	minRTT    time.Duration

	congested bool
	// rate is the allowance for video and bulk while congested.
	rate float64
	// demand is the video rate before congestion, which rate must exceed to end it.
	demand      float64
	decreasedAt time.Duration
	bulkWindow  int64
	spikes      [2]time.Duration // SentAt of the last two pings that a retransmission delayed
}

// Congested reports whether Rate applies.
func (c *Controller) Congested() bool { return c.congested }

// Rate returns the allowance for video and bulk, which is infinite unless congested.
func (c *Controller) Rate() float64 {
	if !c.congested {
		return math.Inf(1)
	}
	return c.rate
}

// MinRTT returns the lowest recent round trip.
func (c *Controller) MinRTT() time.Duration { return c.minRTT }

// BulkWindow returns how many bulk bytes may be unacknowledged.
func (c *Controller) BulkWindow() int64 {
	if c.bulkWindow == 0 {
		return initialBulkWindow
	}
	return c.bulkWindow
}

// IsLossy reports whether the path has room for more traffic and has recently
// delayed messages as retransmissions do, so that more connections would help.
func (c *Controller) IsLossy(now time.Duration) bool {
	return !c.congested && c.spikes[0] > 0 && now-c.spikes[0] < 20*time.Second && c.measureQueue(3, c.minRTT*2) < queueThreshold
}

// HasQueue reports whether the last two pings were queued on their way.
func (c *Controller) HasQueue() bool {
	return len(c.history) > 1 && c.measureQueue(2, 0) > queueThreshold
}

// MeasureVideoRate returns the rate at which video was written in the last second.
func (c *Controller) MeasureVideoRate() float64 {
	return c.measureSendRate(time.Second, func(f Feedback) int64 { return f.VideoBytes })
}

// Update applies feedback that arrived at now. bulkLimited says that bulk data
// is waiting for BulkWindow.
func (c *Controller) Update(now time.Duration, feedback Feedback, bulkLimited bool) {
	c.record(feedback)
	if len(c.history) < 3 {
		return
	}
	switch queue := c.measureQueue(2, 0); {
	case queue > queueThreshold/2:
		c.bulkWindow = max(c.BulkWindow()*3/4, minBulkWindow)
	case bulkLimited:
		c.bulkWindow = min(c.BulkWindow()*3/2, maxBulkWindow)
	}
	switch {
	case !c.congested && c.detectOnset():
		c.congested, c.rate = true, math.Inf(1)
		c.demand = c.measureSendRate(baseWindow, func(f Feedback) int64 { return f.VideoBytes })
		c.decrease(now, 150*time.Millisecond)
	case c.congested && feedback.SentAt > c.decreasedAt+300*time.Millisecond && c.detectOveruse():
		c.decrease(now, 500*time.Millisecond)
	}
}

func (c *Controller) record(feedback Feedback) {
	for len(c.history) > 3 && feedback.SentAt-c.history[0].SentAt > baseWindow {
		c.history = slices.Delete(c.history, 0, 1)
	}
	c.history = append(c.history, feedback)
	c.baseDelay, c.minRTT = feedback.forwardDelay(), feedback.RoundTrip
	for _, past := range c.history {
		c.baseDelay, c.minRTT = min(c.baseDelay, past.forwardDelay()), min(c.minRTT, past.RoundTrip)
	}
	// A retransmission takes a round trip. Below 20 ms it does no harm.
	if len(c.history) > 1 && c.minRTT >= 20*time.Millisecond {
		previous := c.fromEnd(1)
		if max(previous.forwardDelay()-feedback.forwardDelay(), previous.Lag-feedback.Lag) > max(c.minRTT/2, 30*time.Millisecond) {
			c.spikes = [2]time.Duration{c.spikes[1], feedback.SentAt}
		}
	}
}

func (c *Controller) fromEnd(index int) Feedback { return c.history[len(c.history)-1-index] }

// measureQueue returns the lowest queueing delay of the last count pings and of
// all within window. The minimum ignores pings that a retransmission delayed.
func (c *Controller) measureQueue(count int, window time.Duration) time.Duration {
	lowest := time.Duration(math.MaxInt64)
	for index := range c.history {
		if index >= count && c.fromEnd(0).SentAt-c.fromEnd(index).SentAt > window {
			break
		}
		lowest = min(lowest, c.fromEnd(index).forwardDelay()-c.baseDelay)
	}
	return lowest
}

// findWindowStart returns the newest feedback that is at least window older
// than the last one by timeOf, or else the oldest.
func (c *Controller) findWindowStart(window time.Duration, timeOf func(Feedback) time.Duration) Feedback {
	for _, past := range slices.Backward(c.history) {
		if timeOf(c.fromEnd(0))-timeOf(past) >= window {
			return past
		}
	}
	return c.history[0]
}

func (c *Controller) measureRate(window time.Duration, timeOf func(Feedback) time.Duration, bytesOf func(Feedback) int64) float64 {
	if len(c.history) < 2 {
		return 0
	}
	first, last := c.findWindowStart(window, timeOf), c.fromEnd(0)
	return float64(bytesOf(last)-bytesOf(first)) / max(timeOf(last)-timeOf(first), time.Millisecond).Seconds()
}

func (c *Controller) measureSendRate(window time.Duration, bytesOf func(Feedback) int64) float64 {
	return c.measureRate(window, func(f Feedback) time.Duration { return f.SentAt }, bytesOf)
}

func (c *Controller) measureAudioRate() float64 {
	return c.measureSendRate(2*time.Second, func(f Feedback) int64 { return f.AudioBytes })
}

// measureDeliveredRate returns the rate at which the peer received all classes.
func (c *Controller) measureDeliveredRate(window time.Duration) float64 {
	return c.measureRate(window, func(f Feedback) time.Duration { return f.ReceivedAt }, func(f Feedback) int64 { return f.DeliveredBytes + f.AudioBytes })
}

// isBacklogged reports a lag that repeated retransmissions do not explain.
func (c *Controller) isBacklogged() bool {
	return min(c.fromEnd(0).Lag, c.fromEnd(1).Lag) > 400*time.Millisecond+4*c.minRTT
}

// detectOnset requires more than a rise in delay, which a longer path also
// causes: video must fall behind, unless audio is already starved.
func (c *Controller) detectOnset() bool {
	last, previous := c.fromEnd(0), c.fromEnd(1)
	fallingBehind := last.Lag > 100*time.Millisecond+c.minRTT && last.Lag > previous.Lag && previous.Lag > 0
	return fallingBehind && c.measureQueue(2, c.minRTT*3/2) > queueThreshold ||
		c.isBacklogged() || c.measureQueue(3, 500*time.Millisecond) > starvedThreshold
}

func (c *Controller) detectOveruse() bool {
	return c.measureQueue(2, 250*time.Millisecond+c.minRTT) > queueThreshold || c.isBacklogged()
}

// decrease sets the rate below what the peer received in window, less the audio.
func (c *Controller) decrease(now, window time.Duration) {
	c.rate = max(min(utilization*c.rate, utilization*c.measureDeliveredRate(window)-c.measureAudioRate()), MinimumRate)
	c.decreasedAt = now
}

// ShouldDiscard reports whether unacknowledgedBytes of video and bulk would
// compete with audio for so long that their connections should be reset.
func (c *Controller) ShouldDiscard(unacknowledgedBytes int64) bool {
	if !c.congested || c.fromEnd(0).Lag == 0 || !c.HasQueue() {
		return false
	}
	return float64(unacknowledgedBytes) > max(c.rate, c.measureAudioRate())*(time.Second+c.minRTT).Seconds()
}

// SizeProbe returns the number of padding bytes to send at the start of the
// probe slot numbered slot, or 0 for no probe.
func (c *Controller) SizeProbe(slot int64) int {
	if !c.congested || c.HasQueue() {
		return 0
	}
	if c.MeasureVideoRate() > c.rate/2 && slot%busyProbeSlots != 0 {
		return 0
	}
	return min(int((c.rate+c.measureAudioRate())*probeDuration.Seconds()), MaxProbeBytes)
}

// AddProbeResult applies a probe of size bytes that was written at sentAt and
// whose last byte arrived at receivedAt on the peer's clock.
func (c *Controller) AddProbeResult(size int, sentAt, receivedAt time.Duration) {
	if !c.congested || sentAt < c.decreasedAt {
		return
	}
	audio := c.measureAudioRate()
	capacity := float64(size) / max(receivedAt-sentAt-c.baseDelay, time.Millisecond).Seconds()
	c.rate = max(c.rate, min(utilization*capacity, maxProbeGain*(c.rate+audio))-audio)
	if c.rate > 1.25*max(c.demand, 10*audio, c.MeasureVideoRate()) {
		c.congested = false
	}
}

package congestion

import (
	"math"
	"slices"
	"time"
)

const (
	// ProbePeriod separates probe slots, which start at its multiples in cluster
	// time. All links behind one bottleneck then probe at once, so that each
	// measures its own share and not the whole capacity.
	ProbePeriod = 250 * time.Millisecond
	// ProbePingDelay is the time from a probe to the ping that measures the
	// queue which all the probes of the slot have built.
	ProbePingDelay = 20 * time.Millisecond
	// emptyDrainTime is the drain time below which a probe has built no queue to speak of.
	emptyDrainTime = 45 * time.Millisecond
	// MaxProbeBytes limits the size of a probe.
	MaxProbeBytes = 4 << 20
	// probeDuration is the size of a probe, as time at the link's allowed rate.
	probeDuration = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// maxGain limits a measured capacity to this multiple of the allowed rate.
	maxGain = 4.0
	// assumedGain is the capacity that is assumed when a probe cannot show it, as the same multiple.
	assumedGain = 1.7
	// maxYield is the fraction of its rate that a link gives up after one probe that measures less.
	maxYield = 0.07
	// A link probes in one slot of commonSlotInterval, and in every slot while its
	// probes build no queue and raise its rate by risingGain. A probe in a slot that
	// other links skip would measure their share as well.
	commonSlotInterval = 3
	risingGain         = 1.3
	// risingProbeScale enlarges those probes, and the capacity that they may measure.
	risingProbeScale = 2
)

// probe is a burst of padding. The time that it takes to drain gives the capacity.
type probe struct {
	sentAt time.Duration
	size   int
	// baseDelay is the lowest forward delay of the last seconds before the probe.
	baseDelay time.Duration
	// startRate is the link's allowance, audio included, before the probe.
	startRate float64
	// ownCapacity comes from the arrival of the padding, and sharedCapacity
	// from the ping behind it. Each is 0 until known.
	ownCapacity, sharedCapacity float64
	// drainTime is how long the bottleneck took for the probes of the slot, or 0 until known.
	drainTime  time.Duration
	isComplete bool
	// maxCapacity limits what the probe may measure.
	maxCapacity float64
}

// hasProbeBuiltNoQueue also checks the later pings, because TCP may pace a probe.
func (c *Controller) hasProbeBuiltNoQueue() bool {
	return c.probe.drainTime > 0 && c.probe.drainTime < emptyDrainTime && !slices.ContainsFunc(c.samples, func(f Feedback) bool {
		return f.SentAt > c.probe.sentAt && f.SentAt < c.probe.sentAt+probeDuration+2*c.minRTT && f.getForwardDelay() > c.probe.baseDelay+emptyDrainTime
	})
}

// isRising reports whether the last probe has found far more room than the link uses.
func (c *Controller) isRising() bool {
	return c.hasProbeBuiltNoQueue() && c.rate+c.measureAudioRate() > risingGain*c.probe.startRate
}

// IsLimitedByTCP reports whether the last probe was slow although the path had room for it.
func (c *Controller) IsLimitedByTCP() bool {
	return c.probe.ownCapacity < c.probe.sharedCapacity/2 && c.hasProbeBuiltNoQueue()
}

// SizeProbe returns the number of padding bytes to send at now, the start of
// the slot numbered slot, or 0 for no probe.
func (c *Controller) SizeProbe(now time.Duration, slot int64) int {
	total := c.rate + c.measureAudioRate()
	switch {
	case !c.congested || c.HasQueue() || c.fromEnd(0).VideoLag > queueThreshold+2*c.minRTT:
		return 0
	case c.baseDelay > c.floorDelay+queueThreshold && now-max(c.decreasedAt, c.baseFellAt) < time.Second+c.minRTT:
		// baseDelay may include a queue that is draining, which would make a probe look fast.
		return 0
	case c.probe.size > 0 && (!c.probe.isComplete || c.probe.sharedCapacity == 0) && now-c.probe.sentAt < probeTimeout:
		return 0
	case slot%commonSlotInterval != 0 && !c.isRising():
		return 0
	}
	duration := probeDuration
	if c.isRising() {
		duration *= risingProbeScale
	}
	if c.IsLimitedByTCP() {
		// BBR speeds up only if it has data for more than a round trip.
		duration += c.minRTT * 3 / 2
	}
	return min(int(c.computeWeight()*total*duration.Seconds()), MaxProbeBytes)
}

// computeWeight scales a probe, and so the share that it measures. Every channel
// has one audio track, so a link with little video per audio byte probes harder,
// and links that share a bottleneck converge on the same video rate per channel.
func (c *Controller) computeWeight() float64 {
	const typicalRatio, exponent, minWeight, maxWeight = 10, -0.2, 0.7, 1.2
	audio := max(c.measureAudioRate(), 1)
	return min(max(math.Pow((c.rate+audio)/audio/typicalRatio, exponent), minWeight), maxWeight)
}

// StartProbe records that a probe of size bytes was written at sentAt.
func (c *Controller) StartProbe(sentAt time.Duration, size int) {
	startRate, gain := c.rate+c.measureAudioRate(), maxGain
	if c.isRising() {
		gain *= risingProbeScale
	}
	c.probe = probe{sentAt: sentAt, size: size, baseDelay: c.baseDelay, startRate: startRate, maxCapacity: gain * startRate}
}

// AddProbeResult records that the first receivedBytes of the probe that was
// written at sentAt had arrived by receivedAt on the peer's clock. The fastest
// prefix counts, because a retransmission delays everything behind it.
func (c *Controller) AddProbeResult(sentAt, receivedAt time.Duration, receivedBytes int) {
	if sentAt != c.probe.sentAt {
		return
	}
	duration := max(receivedAt-sentAt-c.probe.baseDelay, time.Millisecond)
	c.probe.ownCapacity = max(c.probe.ownCapacity, float64(receivedBytes)/duration.Seconds())
	c.probe.isComplete = receivedBytes >= c.probe.size
	switch isInUse := c.MeasureVideoRate() > c.rate/2; {
	case !c.probe.isComplete || duration > 2*probeDuration+4*c.minRTT:
	case c.hasProbeBuiltNoQueue() && sentAt-c.spikes[0] < sampleWindow,
		isInUse && c.probe.sharedCapacity > assumedGain*c.probe.startRate && c.measureQueue(ProbePeriod) < queueThreshold/2:
		// The bottleneck had room, so retransmissions, TCP or the CPU made the probe late.
		c.probe.ownCapacity = max(c.probe.ownCapacity, assumedGain*c.probe.startRate)
	}
	c.applyProbe()
}

// addProbePing uses feedback if it is from the first ping after ProbePingDelay.
func (c *Controller) addProbePing(feedback Feedback) {
	if c.probe.size == 0 || c.probe.sharedCapacity > 0 || feedback.SentAt-c.probe.sentAt < ProbePingDelay {
		return
	}
	c.probe.drainTime = max(feedback.ReceivedAt-c.probe.baseDelay-c.probe.sentAt, ProbePingDelay)
	// The link's other traffic between the probe and the ping has drained as well.
	otherBytes := (c.MeasureVideoRate() + c.measureAudioRate()) * ProbePingDelay.Seconds()
	c.probe.sharedCapacity = (float64(c.probe.size) + otherBytes) / c.probe.drainTime.Seconds()
	if c.probe.drainTime > emptyDrainTime {
		c.isPrecaution = false
		c.rate = max(min(c.rate, utilization*c.probe.sharedCapacity-c.measureAudioRate()), (1-maxYield)*c.rate, MinimumRate)
	}
	c.applyProbe()
}

func (c *Controller) applyProbe() {
	audio := c.measureAudioRate()
	total := utilization * min(c.probe.ownCapacity, c.probe.sharedCapacity, c.probe.maxCapacity)
	if c.probe.drainTime > emptyDrainTime {
		// Near the capacity, traffic that does not probe makes the share look larger than it is.
		total = (total + c.probe.startRate) / 2
	}
	c.rate = max(c.rate, total-audio)
	sufficient := c.computeSufficientRate()
	if c.hasNarrowNeighbor() {
		// A small share of a shared bottleneck may be enough for now, but not for what moves here next.
		sufficient *= maxGain
	}
	if c.rate > sufficient {
		c.congested, c.probe = false, probe{}
	}
}

// computeSufficientRate returns the rate above which the link needs no limit.
// Demand follows the audio, as channels join and leave the link.
func (c *Controller) computeSufficientRate() float64 {
	return 1.25 * max(c.demandRatio*c.measureAudioRate(), c.minDemand, c.MeasureVideoRate())
}

package congestion

import "time"

const (
	// ProbePeriod separates probe slots, which start at its multiples in cluster
	// time. All links behind one bottleneck then probe at once, so that each
	// measures its own share and not the whole capacity.
	ProbePeriod = 250 * time.Millisecond
	// ProbePingDelay is the time from a probe to the ping that measures the
	// queue which all the probes of the slot have built.
	ProbePingDelay = 20 * time.Millisecond
	// MaxProbeBytes limits the size of a probe.
	MaxProbeBytes = 4 << 20
	// probeDuration is the size of a probe, as time at the link's allowed rate.
	probeDuration = 100 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// maxGain limits a measured capacity to this multiple of the allowed rate.
	maxGain = 5
	// A link probes in every slot while its rate is rising fast. Otherwise it
	// uses one slot in idleProbeSlots, or in busyProbeSlots while video flows.
	idleProbeSlots = 2
	busyProbeSlots = 4
	risingGain     = 1.5
)

// probe is a burst of padding. The time that it takes to drain gives the capacity.
type probe struct {
	sentAt time.Duration
	size   int
	// baseDelay is the forward delay just before the probe.
	baseDelay time.Duration
	// startRate is the link's allowance, audio included, before the probe.
	startRate float64
	// ownCapacity comes from the arrival of the padding, and sharedCapacity
	// from the ping behind it. Each is 0 until known.
	ownCapacity, sharedCapacity float64
	isComplete                  bool
}

// getDrainTime returns how long the bottleneck took for the probes of the slot, or 0 if that is unknown.
func (p probe) getDrainTime() time.Duration {
	if p.sharedCapacity == 0 {
		return 0
	}
	return time.Duration(float64(p.size) / p.sharedCapacity * float64(time.Second))
}

// SizeProbe returns the number of padding bytes to send at now, the start of
// the slot numbered slot, or 0 for no probe.
func (c *Controller) SizeProbe(now time.Duration, slot int64) int {
	total := c.rate + c.measureAudioRate()
	switch {
	case !c.congested || c.HasQueue() || c.fromEnd(0).AudioLag > queueThreshold+2*c.minRTT:
		return 0
	case c.probe.size > 0 && (!c.probe.isComplete || c.probe.sharedCapacity == 0) && now-c.probe.sentAt < probeTimeout:
		return 0
	case c.probe.size > 0 && total > risingGain*c.probe.startRate:
	case slot%idleProbeSlots != 0 || slot%busyProbeSlots != 0 && c.MeasureVideoRate() > c.rate/2:
		return 0
	}
	duration := probeDuration
	if c.probe.ownCapacity < c.probe.sharedCapacity/2 && c.probe.getDrainTime() < 2*ProbePingDelay {
		// The last probe built no queue, so TCP limited it and not the path.
		// BBR speeds up only if it has data for more than a round trip.
		duration += c.minRTT * 3 / 2
	}
	return min(int(total*duration.Seconds()), MaxProbeBytes)
}

// StartProbe records that a probe of size bytes was written at sentAt.
func (c *Controller) StartProbe(sentAt time.Duration, size int) {
	c.probe = probe{sentAt: sentAt, size: size, baseDelay: c.findMinimum(2*ProbePeriod, Feedback.getForwardDelay), startRate: c.rate + c.measureAudioRate()}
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
	c.applyProbe()
}

// addProbePing uses feedback if it is from the first ping after ProbePingDelay.
func (c *Controller) addProbePing(feedback Feedback) {
	if c.probe.size == 0 || c.probe.sharedCapacity > 0 || feedback.SentAt-c.probe.sentAt < ProbePingDelay {
		return
	}
	c.probe.sharedCapacity = float64(c.probe.size) / max(feedback.ReceivedAt-c.probe.baseDelay-c.probe.sentAt, ProbePingDelay).Seconds()
	c.applyProbe()
}

func (c *Controller) applyProbe() {
	audio := c.measureAudioRate()
	c.rate = max(c.rate, utilization*min(c.probe.ownCapacity, c.probe.sharedCapacity, maxGain*c.probe.startRate)-audio)
	// The lowest rendition is about 8 times the audio.
	if c.rate > 1.25*max(c.demand, 8*audio, c.MeasureVideoRate()) {
		c.congested, c.probe = false, probe{}
	}
}

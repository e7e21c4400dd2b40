package ladder

import (
	"time"
)

const (
	// DefaultMinDelay is the lowest playout target unless the caller sets another.
	DefaultMinDelay = 720 * time.Millisecond
	// MaxDelay is the delay above which a player skips to its target, if it has
	// newer audio. It leaves 200 ms of the 2 s limit on the age of played audio for clock error.
	MaxDelay = 1800 * time.Millisecond

	// MaxTarget leaves room for the rate controller's error within a 1.5 s budget.
	MaxTarget = 1380 * time.Millisecond
	// arrivalMargin is the buffer that is left when the slowest recent part arrives.
	arrivalMargin = 100 * time.Millisecond
	// rerouteMargin covers, with the slower playback of overdue audio, the extra round
	// trip of an origin handover. That seldom meets a slow arrival, so it is added to
	// the fastest one. It applies as far as the delay stays under 1 s.
	rerouteMargin    = 300 * time.Millisecond
	maxRerouteTarget = 930 * time.Millisecond
	// The target covers the arrivals in bucketCount periods of bucketDuration, except
	// the worst period: one late part costs less than a high delay for all of them.
	bucketDuration = 2 * time.Second
	bucketCount    = 8
	// One fault can span two periods. Once incidentAge periods have followed, the
	// neighbors of the worst period are ignored too.
	incidentAge = 3
)

// Pacer adapts the playout target to the age at which parts arrive, and steers
// the delay to that target with the playback rate.
type Pacer struct {
	// KeepsReserve raises the target to the most that the budget allows.
	KeepsReserve bool

	minDelay    time.Duration
	bucketStart time.Duration
	// buckets are ranges of ages, newest first. The first usedCount have samples.
	buckets   [bucketCount]struct{ lowest, highest time.Duration }
	usedCount int
	minTarget time.Duration
	rate      float64
}

// NewPacer returns a pacer whose target is at least minDelay.
func NewPacer(minDelay time.Duration) Pacer {
	return Pacer{minDelay: minDelay, minTarget: minDelay, rate: 1}
}

// ObserveArrival records that a live part arrived age after the capture of its first sample.
func (p *Pacer) ObserveArrival(now, age time.Duration) {
	current := &p.buckets[0]
	if p.usedCount == 0 || now-p.bucketStart >= bucketDuration {
		copy(p.buckets[1:], p.buckets[:])
		current.lowest, current.highest, p.bucketStart, p.usedCount = age, age, now, min(p.usedCount+1, bucketCount)
	}
	current.lowest, current.highest = min(current.lowest, age), max(current.highest, age)

	used := p.buckets[:p.usedCount]
	lowest, worst := current.lowest, 0
	for position, bucket := range used {
		if lowest = min(lowest, bucket.lowest); bucket.highest > used[worst].highest {
			worst = position
		}
	}
	highest := lowest
	for position, bucket := range used {
		isSameIncident := min(position, worst) >= incidentAge && max(position-worst, worst-position) == 1
		if len(used) == 1 || position != worst && !isSameIncident {
			highest = max(highest, bucket.highest)
		}
	}
	// A wide range predicts arrivals beyond it. A path that is always slower than
	// MaxTarget is played late instead of with constant stalls.
	target := min(highest+arrivalMargin+(highest-lowest)/4, MaxTarget)
	target = max(target, min(lowest+rerouteMargin, maxRerouteTarget))
	recentLowest := min(current.lowest, p.buckets[min(1, p.usedCount-1)].lowest)
	p.minTarget = max(target, recentLowest+arrivalMargin, p.minDelay).Truncate(time.Millisecond)
}

// Target returns the delay from capture at which to play.
func (p *Pacer) Target() time.Duration {
	if p.KeepsReserve {
		return max(p.MinTarget(), MaxTarget)
	}
	return p.MinTarget()
}

// MinTarget returns the Target without a reserve.
func (p *Pacer) MinTarget() time.Duration { return p.minTarget }

// UpdateRate returns the playback rate for the current delay. A correction starts
// outside a dead band around the target and continues to the middle of it.
func (p *Pacer) UpdateRate(delay time.Duration) float64 {
	switch excess := delay - p.Target(); {
	case excess > 200*time.Millisecond:
		p.rate = 1.25
	case excess > 50*time.Millisecond, excess > 10*time.Millisecond && p.rate > 1:
		p.rate = 1.08
	case excess < -120*time.Millisecond:
		p.rate = 0.85
	case excess < -40*time.Millisecond, excess < -10*time.Millisecond && p.rate < 1:
		p.rate = 0.94
	default:
		p.rate = 1
	}
	return p.rate
}

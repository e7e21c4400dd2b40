package ladder

import (
	"cmp"
	"slices"
	"time"
)

const (
	// DefaultMinDelay is the lowest playout target, unless the caller sets another or the
	// budget is under twice this. A near viewer spends the rest of it on fewer stalls.
	DefaultMinDelay = 720 * time.Millisecond
	// MaxDelay is the delay above which a player skips to its target, if it has
	// newer audio. It leaves 200 ms of the 2 s limit on the age of played audio for clock error.
	MaxDelay = 1800 * time.Millisecond

	// maxBudget is the budget of a channel that states none, or a higher one.
	maxBudget = 1500 * time.Millisecond
	// budgetMargin leaves room within a budget for the errors of the rate controller and the clock.
	budgetMargin = 120 * time.Millisecond
	// MaxTarget is the highest target of a path that delivers within it.
	MaxTarget = maxBudget - budgetMargin
	// arrivalMargin is the buffer that is left when a recurring late part arrives.
	arrivalMargin = 100 * time.Millisecond
	// rerouteMargin covers, with the slower playback of overdue audio, the extra round
	// trip of an origin handover. That seldom meets a slow arrival, so it is added to
	// the fastest period. It applies as far as the delay stays under 1 s.
	rerouteMargin    = 280 * time.Millisecond
	maxRerouteTarget = 930 * time.Millisecond
	// The target covers the arrivals in periodCount periods of periodDuration, except the
	// ignoredCount worst: a late part that does not recur costs less than a high delay for
	// all parts. So a fault stops raising the target about 3.2 s after its end.
	periodDuration = 400 * time.Millisecond
	periodCount    = 10
	ignoredCount   = 2
)

// FindMinDelay returns the lowest playout target on a channel with budget, unless the caller sets another.
func FindMinDelay(budget time.Duration) time.Duration { return min(DefaultMinDelay, budget/2) }

// Pacer adapts the playout target to the age at which parts arrive, and steers
// the delay to that target with the playback rate.
type Pacer struct {
	// KeepsReserve raises the target to the most that the budget allows.
	KeepsReserve bool
	// Budget is the channel's delay budget, or 0 if it is unknown. It limits the
	// margins for events that have not happened, but not those for measured arrivals.
	Budget time.Duration

	minDelay time.Duration
	// tolerance is the excess delay at which catch-up starts. Browsers use a higher one.
	tolerance   time.Duration
	periodStart time.Duration
	// ages has the highest age of each period, newest first. The first usedCount have samples.
	ages      [periodCount]time.Duration
	usedCount int
	// arrivalTarget covers the measured arrivals, and rerouteTarget a handover.
	arrivalTarget, rerouteTarget time.Duration
	rate                         float64
}

// NewPacer returns a pacer whose target is at least minDelay. With 0, the budget selects that limit.
func NewPacer(minDelay time.Duration) Pacer {
	return Pacer{minDelay: minDelay, tolerance: 15 * time.Millisecond, rate: 1}
}

// ObserveArrival records that a live part arrived age after the capture of its first sample.
func (p *Pacer) ObserveArrival(now, age time.Duration) {
	if p.usedCount == 0 || now-p.periodStart >= periodDuration {
		copy(p.ages[1:], p.ages[:])
		p.ages[0], p.periodStart, p.usedCount = age, now, min(p.usedCount+1, periodCount)
	}
	p.ages[0] = max(p.ages[0], age)

	sorted := p.ages
	slices.Sort(sorted[:p.usedCount])
	lowest, highest := sorted[0], sorted[max(p.usedCount-1-ignoredCount, 0)]
	// A wide range predicts arrivals beyond it.
	jitterTarget := min(highest+arrivalMargin+(highest-lowest)/2, MaxTarget)
	// A path that has become slower, even than MaxTarget, is played late instead of with constant stalls.
	currentAge := min(age, p.ages[min(1, p.usedCount-1)])
	p.arrivalTarget, p.rerouteTarget = max(jitterTarget, currentAge+arrivalMargin), min(lowest+rerouteMargin, maxRerouteTarget)
}

func (p *Pacer) getBudget() time.Duration { return min(cmp.Or(p.Budget, maxBudget), maxBudget) }

// Target returns the delay from capture at which to play.
func (p *Pacer) Target() time.Duration {
	if p.KeepsReserve {
		return max(p.MinTarget(), p.getBudget()-budgetMargin)
	}
	return p.MinTarget()
}

// MinTarget returns the Target without a reserve.
func (p *Pacer) MinTarget() time.Duration {
	minDelay := cmp.Or(p.minDelay, FindMinDelay(p.getBudget()))
	return max(p.arrivalTarget, min(p.rerouteTarget, p.getBudget()-budgetMargin), minDelay).Truncate(time.Millisecond)
}

// UpdateRate returns the playback rate for the current delay. A correction starts
// outside a dead band around the target and continues to the middle of it.
func (p *Pacer) UpdateRate(delay time.Duration) float64 {
	switch excess := delay - p.Target(); {
	case excess > 4*p.tolerance:
		p.rate = 1.25
	case excess > p.tolerance, excess > p.tolerance/3 && p.rate > 1:
		p.rate = 1.08
	case excess < -120*time.Millisecond:
		p.rate = 0.85
	case excess < -30*time.Millisecond, excess < -10*time.Millisecond && p.rate < 1:
		p.rate = 0.94
	default:
		p.rate = 1
	}
	return p.rate
}

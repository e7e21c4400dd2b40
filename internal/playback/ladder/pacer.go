package ladder

import (
	"cmp"
	"slices"
	"time"
)

// journal/playout-buffer.md has the replays that chose these values.
const (
	// MaxDelay is the delay above which a player skips to its target, if it has
	// newer audio. It leaves 200 ms of the 2 s limit on the age of played audio for clock error.
	MaxDelay = 1800 * time.Millisecond
	// HandoverReserve covers, with the slower playback of overdue audio, the pause of up to 430 ms in which an origin moves.
	// A player keeps it for HandoverMemory after each entry that announces that.
	HandoverReserve = 300 * time.Millisecond
	HandoverMemory  = 3 * time.Second

	// maxBudget is the budget of a channel that states none, or a higher one.
	maxBudget = 1500 * time.Millisecond
	// budgetMargin leaves room within a budget for the errors of the rate controller and the clock.
	budgetMargin = 120 * time.Millisecond
	// MaxTarget is the highest target of a path that delivers within it.
	MaxTarget = maxBudget - budgetMargin
	// defaultMargin is the buffer that is left when a recurring late span arrives. A channel that
	// has chosen the least delay waits for no disk, and gets immediateMargin.
	defaultMargin   = 100 * time.Millisecond
	immediateMargin = 50 * time.Millisecond
	// Media is overdue when it is overdueMargin later than such a span.
	overdueMargin = 25 * time.Millisecond
	// The target covers the arrivals in periodCount periods of periodDuration, except the
	// ignoredCount worst: a late span that does not recur costs less than a high delay for
	// all spans. So a fault stops raising the target about 3.2 s after its end.
	periodDuration = 400 * time.Millisecond
	periodCount    = 10
	ignoredCount   = 2
	// The target falls by 1 ms in decayDivisor ms, which remembers the worse seconds of a lossy
	// path. It falls at once if it is too high by releaseMargin and twice the range of the arrivals.
	decayDivisor  = 100
	releaseMargin = 30 * time.Millisecond
	// announcementMemory exceeds the interval at which an edge repeats an announcement.
	announcementMemory = 1500 * time.Millisecond
)

// Pacer adapts the playout target to the age at which parts and chunks arrive,
// and steers the delay to that target with the playback rate.
type Pacer struct {
	// Reserve is added to the target for a pause that the caller foresees.
	Reserve time.Duration
	// Budget is the channel's delay budget, or 0 if it is unknown. It limits Reserve, but no margin for measured arrivals.
	Budget time.Duration
	// IsImmediate is true if the channel shows frames before they are saved.
	IsImmediate bool

	minDelay time.Duration
	// tolerance is the excess delay at which catch-up starts on a steady path. Browsers use a higher one.
	tolerance                time.Duration
	periodStart, arrivalTime time.Duration
	// ages has the highest age of each period, newest first. The first usedCount have samples.
	ages      [periodCount]time.Duration
	usedCount int
	// lowestAge and highestAge are the range of ages, without the ignored ones.
	lowestAge, highestAge, arrivalTarget time.Duration
	rate                                 float64
	// Until announcementEnd, each arrival counts as at least announcedAge old.
	announcementEnd, announcedAge time.Duration
}

// NewPacer returns a pacer whose target is at least minDelay.
func NewPacer(minDelay time.Duration) Pacer {
	return Pacer{minDelay: minDelay, tolerance: 15 * time.Millisecond, rate: 1}
}

// ObserveArrival records that a live part or chunk arrived age after the capture of its first sample.
func (p *Pacer) ObserveArrival(now, age time.Duration) {
	if now < p.announcementEnd {
		age = max(age, p.announcedAge)
	}
	isFirst := p.usedCount == 0
	if isFirst || now-p.periodStart >= periodDuration {
		copy(p.ages[1:], p.ages[:])
		p.ages[0], p.periodStart, p.usedCount = age, now, min(p.usedCount+1, periodCount)
	}
	p.ages[0] = max(p.ages[0], age)

	sorted := p.ages
	slices.Sort(sorted[:p.usedCount])
	// With chunks, the current period may have seen only the early track so far.
	p.lowestAge, p.highestAge = slices.Min(p.ages[min(1, p.usedCount-1):p.usedCount]), sorted[max(p.usedCount-1-ignoredCount, 0)]
	p.highestAge = max(p.highestAge, p.lowestAge)
	ageRange, arrivalMargin := p.highestAge-p.lowestAge, defaultMargin
	if p.IsImmediate {
		arrivalMargin = immediateMargin
	}
	// A wide range predicts arrivals beyond it. Stalls buy nothing on a path that misses MaxTarget in every period.
	target := p.highestAge + arrivalMargin + ageRange/2
	if p.usedCount < periodCount || p.lowestAge <= MaxTarget {
		target = min(target, MaxTarget)
	}
	// A path that has become slower, even than MaxTarget, is played late instead of with constant stalls.
	target = max(target, min(age, p.ages[min(1, p.usedCount-1)])+arrivalMargin)
	if held := min(p.arrivalTarget-(now-p.arrivalTime)/decayDivisor, MaxTarget); !isFirst && held-target <= releaseMargin+2*ageRange {
		target = max(target, held)
	}
	p.arrivalTarget, p.arrivalTime = target, now
}

// Restart forgets the arrivals, for a path that is known to have changed. The next one sets the target.
func (p *Pacer) Restart() { p.usedCount, p.announcementEnd = 0, 0 }

// ObserveAnnouncement records that the edge expects later arrivals, by increase. Repeating it does not add to the target.
func (p *Pacer) ObserveAnnouncement(now, increase time.Duration) {
	if p.usedCount == 0 {
		return
	}
	if now >= p.announcementEnd {
		for index := range p.ages {
			p.ages[index] += increase
		}
		p.announcedAge = p.lowestAge + increase
	}
	p.announcementEnd = now + announcementMemory
}

// Target returns the delay from capture at which to play.
func (p *Pacer) Target() time.Duration {
	limit := min(cmp.Or(p.Budget, maxBudget), maxBudget) - budgetMargin
	return max(p.MinTarget(), min(p.arrivalTarget+p.Reserve, limit).Truncate(time.Millisecond))
}

// MinTarget returns the Target without Reserve.
func (p *Pacer) MinTarget() time.Duration {
	return max(p.arrivalTarget, p.minDelay).Truncate(time.Millisecond)
}

// OverdueAge returns the age from which missing audio is later than this path's usual arrivals.
func (p *Pacer) OverdueAge() time.Duration { return p.highestAge + overdueMargin }

// UpdateRate returns the playback rate for the current delay. A correction starts outside a dead band
// around the target and continues to the middle of it. The band widens with the range of the arrivals.
func (p *Pacer) UpdateRate(delay time.Duration) float64 {
	widening := min((p.highestAge-p.lowestAge)/2, max(MaxTarget-p.Target(), 0))
	switch excess := delay - p.Target(); {
	case excess > 4*p.tolerance+widening:
		p.rate = 1.25
	case excess > p.tolerance+widening, excess > p.tolerance/3 && p.rate > 1:
		p.rate = 1.08
	case excess < -60*time.Millisecond:
		p.rate = 0.85
	case excess < -15*time.Millisecond, excess < -5*time.Millisecond && p.rate < 1:
		p.rate = 0.94
	default:
		p.rate = 1
	}
	return p.rate
}

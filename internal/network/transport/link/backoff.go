package link

import "time"

const (
	// A raise of the cutoff has failed if the cutoff falls within raiseTrialTime. One that lasts removes the margin.
	raiseTrialTime = 30 * time.Second
	// Each failure adds marginStep to the margin, up to maxMargin. It falls by marginStep in each marginDecayTime without one.
	marginStep, maxMargin, marginDecayTime = 0.75, 1.5, time.Minute
	// minStepShare is the least part of the admitted demand that a change of the cutoff must add or remove to count.
	// Smaller steps concern few of a link's channels, and a margin for them would only waste its budget.
	minStepShare = 0.3
)

// raiseBackoff keeps a rendition that barely fits from starting and stopping all the time. After failed raises,
// the next one needs spare budget: the margin, in multiples of the demand that it adds.
type raiseBackoff struct {
	// margin is that at failedAt.
	margin   float64
	failedAt time.Duration
	// trialEndsAt is the end of the last raise's raiseTrialTime, or 0 once it has failed.
	trialEndsAt time.Duration
}

func (b *raiseBackoff) getMargin(now time.Duration) float64 {
	if b.trialEndsAt != 0 && now >= b.trialEndsAt {
		return 0
	}
	return max(b.margin-marginStep*float64((now-b.failedAt)/marginDecayTime), 0)
}

// observeChange takes the demand that the cutoff admitted before a change, and that it admits after it.
func (b *raiseBackoff) observeChange(now time.Duration, previousRate, rate float64) {
	if previousRate < (1-minStepShare)*rate {
		if b.getMargin(now) == 0 {
			b.margin = 0
		}
		b.trialEndsAt = now + raiseTrialTime
	} else if rate < (1-minStepShare)*previousRate && now < b.trialEndsAt {
		*b = raiseBackoff{margin: min(b.getMargin(now)+marginStep, maxMargin), failedAt: now}
	}
}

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
	// singleChannelShare of the demand for lowest renditions is one channel's only on a link that has no other.
	singleChannelShare = 0.9
)

// raiseBackoff keeps a rendition that barely fits from starting and stopping all the time. After failed raises,
// the next one needs spare budget: the margin, in multiples of the demand that it adds.
type raiseBackoff struct {
	// margin is that at failedAt.
	margin   float64
	failedAt time.Duration
	// trialEndsAt is the end of the last raise's raiseTrialTime, or 0 once it has failed.
	trialEndsAt time.Duration
	// trialCutoff is the cutoff before that raise. The margin applies only to the step beyond failedCutoff, which is that of the last failure.
	trialCutoff, failedCutoff int
}

func (b *raiseBackoff) getMargin(now time.Duration) float64 {
	if b.trialEndsAt != 0 && now >= b.trialEndsAt {
		return 0
	}
	return max(b.margin-marginStep*float64((now-b.failedAt)/marginDecayTime), 0)
}

// findCutoff returns the highest cutoff for rate to which cutoff may rise.
func (b *raiseBackoff) findCutoff(now time.Duration, demand *demandMeter, cutoff int, rate float64) int {
	fitting, margin := demand.findCutoff(rate), b.getMargin(now)
	if margin == 0 || fitting <= b.failedCutoff || demand.measureRateBelow(cutoff) > demand.measureRateBelow(b.failedCutoff) {
		return fitting
	}
	baseRate := demand.measureRateBelow(b.failedCutoff)
	return max(demand.findCutoff(baseRate+(rate-baseRate)/(1+margin)), b.failedCutoff)
}

// observeChange takes a change of the cutoff.
func (b *raiseBackoff) observeChange(now time.Duration, demand *demandMeter, previousCutoff, cutoff int) {
	previousRate, rate := demand.measureRateBelow(previousCutoff), demand.measureRateBelow(cutoff)
	// Lowest renditions have no substitute, so a link with several of them tries each again as soon as it fits.
	isPartialLowest := previousCutoff < bucketCount && rate-previousRate < singleChannelShare*(demand.measureLowestRate()-demand.measureEssentialRate())
	if previousRate < (1-minStepShare)*rate && !isPartialLowest {
		if b.getMargin(now) == 0 {
			b.margin = 0
		}
		b.trialEndsAt, b.trialCutoff = now+raiseTrialTime, previousCutoff
	} else if rate < (1-minStepShare)*previousRate && now < b.trialEndsAt {
		*b = raiseBackoff{margin: min(b.getMargin(now)+marginStep, maxMargin), failedAt: now, failedCutoff: b.trialCutoff}
	}
}

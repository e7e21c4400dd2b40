package placement

import (
	"cmp"
	"slices"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// average is an exponentially weighted mean that starts at its first sample.
type average struct {
	value     float64
	hasSample bool
}

func (a *average) update(sample, weight float64) {
	if !a.hasSample {
		a.value, a.hasSample = sample, true
	}
	a.value += weight * (sample - a.value)
}

// maxPlayedAge bounds every estimate, in milliseconds. An older part is backlog
// that live viewers have passed, so its age says only that the feed is late.
const maxPlayedAge = 2500

// delayEstimate follows a delay of which each round gives the maximum.
type delayEstimate struct {
	peak average
	// excess is the mean amount by which a round's maximum exceeds peak. A fall
	// adds nothing to it, so the estimate follows a recovery.
	excess float64
}

func (e *delayEstimate) update(sample plan.Delay, weight float64) {
	if sample.Count == 0 {
		return
	}
	maximum := min(toMilliseconds(sample.Max), maxPlayedAge)
	if e.peak.hasSample {
		e.excess += weight * (max(maximum-e.peak.value, 0) - e.excess)
	}
	e.peak.update(maximum, weight)
}

// estimateP99 extrapolates from the maxima. The maximum of a round's five parts
// is near the 85th percentile, and for normal noise 4 times excess covers 19 rounds in 20.
func (e *delayEstimate) estimateP99() float64 { return min(e.peak.value+4*e.excess, maxPlayedAge) }

// ratio is a quotient of two sums.
type ratio struct{ numerator, denominator float64 }

func (r *ratio) add(numerator, denominator float64) {
	r.numerator += numerator
	r.denominator += denominator
}

// get returns the quotient, or 0 without samples.
func (r ratio) get() float64 {
	if r.denominator == 0 {
		return 0
	}
	return r.numerator / r.denominator
}

// weightedDelay is a delay and the number of viewers that have it.
type weightedDelay struct{ delay, viewers float64 }

// findP99 sorts delays and returns the p99 over their viewers.
func findP99(delays []weightedDelay) float64 {
	slices.SortFunc(delays, func(a, b weightedDelay) int { return cmp.Compare(b.delay, a.delay) })
	remaining := 0.0
	for _, element := range delays {
		remaining += element.viewers / 100
	}
	for _, element := range delays {
		if remaining -= element.viewers; remaining < 0 {
			return element.delay
		}
	}
	return 0
}

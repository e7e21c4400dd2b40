package ladder

import (
	"slices"
	"time"
)

const (
	// A change of bandwidth shows first in the last fastSampleCount transfers, and
	// is confirmed by the last slowSampleCount.
	fastSampleCount = 3
	slowSampleCount = 7
	// minSampleDuration bounds the rate of a transfer that arrived in one read.
	minSampleDuration = time.Millisecond
)

// throughputWindow estimates throughput as the median rate of recent transfers.
// A retransmission makes one transfer look slow or fast, and a median ignores it.
type throughputWindow struct {
	// initial is the estimate in bit/s while count is 0.
	initial float64
	count   int
	// rates are in bit/s, newest first.
	rates [slowSampleCount]float64
}

func (w *throughputWindow) reset(initial float64) { w.initial, w.count = initial, 0 }

func (w *throughputWindow) add(rate float64) {
	copy(w.rates[1:], w.rates[:])
	w.rates[0], w.count = rate, min(w.count+1, slowSampleCount)
}

// estimate returns the lower median of the last sampleCount rates.
func (w *throughputWindow) estimate(sampleCount int) float64 {
	if w.count == 0 {
		return w.initial
	}
	rates := w.rates
	recent := rates[:min(sampleCount, w.count)]
	slices.Sort(recent)
	return recent[(len(recent)-1)/2]
}

// isBelow reports whether each of the last fastSampleCount rates is below rate.
func (w *throughputWindow) isBelow(rate float64) bool {
	return w.count >= fastSampleCount && slices.Max(w.rates[:fastSampleCount]) < rate
}

func computeRate(byteCount int, duration time.Duration) float64 {
	return float64(byteCount) * 8e6 / float64(max(duration, minSampleDuration).Microseconds())
}

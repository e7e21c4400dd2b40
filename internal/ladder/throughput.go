package ladder

import "time"

const (
	// Steps down use the last fastSampleCount transfers, and steps up the last slowSampleCount.
	fastSampleCount = 4
	slowSampleCount = 10
	// minSampleDuration bounds the rate of a transfer that arrived in one read.
	minSampleDuration = time.Millisecond
)

// throughputWindow estimates throughput as the bytes of recent transfers over their total duration.
type throughputWindow struct {
	// initial is the estimate in bit/s while count is 0.
	initial float64
	count   int
	samples [slowSampleCount]struct{ byteCount, microseconds int32 }
}

func (w *throughputWindow) reset(initial float64) { w.initial, w.count = initial, 0 }

func (w *throughputWindow) add(byteCount int, duration time.Duration) {
	sample := &w.samples[w.count%slowSampleCount]
	sample.byteCount, sample.microseconds = int32(byteCount), int32(max(duration, minSampleDuration).Microseconds())
	w.count++
}

// estimate returns the rate in bit/s of the last sampleCount transfers.
func (w *throughputWindow) estimate(sampleCount int) float64 {
	if w.count == 0 {
		return w.initial
	}
	var byteCount int
	var duration time.Duration
	for index := max(0, w.count-sampleCount); index < w.count; index++ {
		sample := w.samples[index%slowSampleCount]
		byteCount += int(sample.byteCount)
		duration += time.Duration(sample.microseconds) * time.Microsecond
	}
	return computeRate(byteCount, duration)
}

func computeRate(byteCount int, duration time.Duration) float64 {
	return float64(byteCount) * 8e6 / float64(max(duration, minSampleDuration).Microseconds())
}

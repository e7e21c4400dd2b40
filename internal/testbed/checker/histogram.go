package checker

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Infinite stands for an infinite delay, in histograms and in reports.
const Infinite = 1_000_000_000

// Histogram counts non-negative integers, usually milliseconds. It rounds each
// value up, by at most 5%, so a quantile is never too low. Histograms merge exactly.
type Histogram struct {
	Buckets map[int64]int64 `json:"buckets,omitempty"`
	Max     int64           `json:"max,omitempty"`
}

// Add counts value.
func (h *Histogram) Add(value int64) {
	if h.Buckets == nil {
		h.Buckets = map[int64]int64{}
	}
	value = min(max(value, 0), Infinite)
	step := int64(500)
	switch {
	case value <= 100:
		step = 1
	case value <= 2000:
		step = 5
	case value <= 10_000:
		step = 100
	}
	h.Buckets[(value+step-1)/step*step]++
	h.Max = max(h.Max, value)
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	if h.Buckets == nil && len(other.Buckets) > 0 {
		h.Buckets = map[int64]int64{}
	}
	for bound, count := range other.Buckets {
		h.Buckets[bound] += count
	}
	h.Max = max(h.Max, other.Max)
}

// CountAbove returns the number of values above limit, which is a bucket's bound.
func (h Histogram) CountAbove(limit int64) (total int64) {
	for bound, count := range h.Buckets {
		if bound > limit {
			total += count
		}
	}
	return total
}

// Distribution summarizes a Histogram. Without values, every field is 0.
type Distribution struct {
	Count int64 `json:"count"`
	P50   int64 `json:"p50"`
	P95   int64 `json:"p95"`
	P99   int64 `json:"p99"`
	Max   int64 `json:"max"`
}

// Summarize returns the quantiles of h, by the nearest-rank method.
func (h Histogram) Summarize() Distribution {
	total, bounds := h.CountAbove(-1), slices.Sorted(maps.Keys(h.Buckets))
	findQuantile := func(percent float64) int64 {
		remaining := int64(math.Ceil(float64(total) * percent / 100))
		for _, bound := range bounds {
			if remaining -= h.Buckets[bound]; remaining <= 0 {
				return min(bound, h.Max)
			}
		}
		return 0
	}
	return Distribution{Count: total, P50: findQuantile(50), P95: findQuantile(95), P99: findQuantile(99), Max: h.Max}
}

func toMilliseconds(duration time.Duration) int64 {
	return int64((duration + time.Millisecond - 1) / time.Millisecond)
}

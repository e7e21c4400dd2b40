package catalog

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// bucketRatio is the ratio of the limits of two adjacent buckets of a Histogram.
const bucketRatio = 1.05

// Histogram counts durations by the exponent of their upper limit in milliseconds.
type Histogram map[int]int64

// Observe adds count samples of duration.
func (h *Histogram) Observe(duration time.Duration, count int64) {
	h.add(int(math.Ceil(math.Log(float64(max(duration.Milliseconds(), 1)))/math.Log(bucketRatio))), count)
}

func (h *Histogram) add(bucket int, count int64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += count
}

// Add adds the samples of other.
func (h *Histogram) Add(other Histogram) {
	for bucket, count := range other {
		h.add(bucket, count)
	}
}

// GetQuantile returns the quantile, at most 5% too high, or 0 without samples.
func (h Histogram) GetQuantile(quantile float64) time.Duration {
	var total, seen int64
	for _, count := range h {
		total += count
	}
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if seen += h[bucket]; float64(seen) >= quantile*float64(total) {
			return time.Duration(math.Pow(bucketRatio, float64(bucket))) * time.Millisecond
		}
	}
	return 0
}

// Audience is the figures of a show's live viewers.
type Audience struct {
	PeakViewers int `json:"peak_viewers"`
	// ViewerSeconds is by rung: a video track, the audio or the slate for audio only, and media.TrackIndex for hold.
	ViewerSeconds [media.TrackCount]int64 `json:"viewer_seconds"`
	Delays        Histogram               `json:"delays,omitempty"`
	FirstFrames   Histogram               `json:"first_frames,omitempty"`
}

// SumViewerSeconds returns the viewing time on all rungs.
func (a *Audience) SumViewerSeconds() (total int64) {
	for _, seconds := range a.ViewerSeconds {
		total += seconds
	}
	return total
}

// Clone returns a copy that shares no memory with a.
func (a Audience) Clone() Audience {
	a.Delays, a.FirstFrames = maps.Clone(a.Delays), maps.Clone(a.FirstFrames)
	return a
}

// Merge replaces a with other, another copy of the same figures, if that is more complete.
func (a *Audience) Merge(other Audience) {
	if other.SumViewerSeconds() > a.SumViewerSeconds() {
		other.PeakViewers = max(other.PeakViewers, a.PeakViewers)
		*a = other
	}
}

// Sample is what edges have measured of a channel in one second.
type Sample struct {
	Viewers     [media.TrackCount]int `json:"viewers"`
	Delays      Histogram             `json:"delays,omitempty"`
	FirstFrames Histogram             `json:"first_frames,omitempty"`
}

// Add adds the viewers of other, which is from other edges.
func (s *Sample) Add(other *Sample) {
	for rung, count := range other.Viewers {
		s.Viewers[rung] += count
	}
	s.Delays.Add(other.Delays)
	s.FirstFrames.Add(other.FirstFrames)
}

// CountViewers returns the viewers on all rungs.
func (s *Sample) CountViewers() (total int) {
	for _, count := range s.Viewers {
		total += count
	}
	return total
}

// AddSample adds sample, which is from the time at, to the show that ran then. viewerCount is that of all edges.
// It returns that show, or nil.
func (c *Catalog) AddSample(at time.Time, sample *Sample, viewerCount int) *Show {
	for _, show := range slices.Backward(c.Shows) {
		if show.Start.After(at.Add(time.Second)) {
			continue
		} else if show.HasEnded && at.Sub(show.LastIndexTime) > time.Second {
			break // Viewers go on waiting for a show that no entry has ended.
		}
		audience := &show.Audience
		for rung, count := range sample.Viewers {
			audience.ViewerSeconds[rung] += int64(count)
		}
		audience.PeakViewers = max(audience.PeakViewers, viewerCount)
		audience.Delays.Add(sample.Delays)
		audience.FirstFrames.Add(sample.FirstFrames)
		return show
	}
	return nil
}

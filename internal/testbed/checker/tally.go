package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

type counter int

const (
	countSessions counter = iota
	countSamples
	countExcludedSamples
	countHoldSamples
	countAudioOnlySamples
	countSkipSamples
	countDeliveredKbps
	countFeasibleKbps
	countRedirects
	countRefusals
	countDegradedSignals
	countGaps
	countHealthyGaps
	countParts
	countBytes
	countRefusedSamples
	countLateSamples
	countPicturelessSamples
	countLostAudioMilliseconds
	counterCount
)

type measure int

const (
	measureDelay measure = iota
	measureHealthyDelay
	measureFirstFrame
	measureAudioGap
	measureVideoReturn
	measureAlignment
	measureSwitchRate
	measureCount
)

// Tally accumulates the measurements of a set of viewing time.
type Tally struct {
	Counts     [counterCount]int64     `json:"counts"`
	Histograms [measureCount]Histogram `json:"histograms"`
}

// Merge adds other to t.
func (t *Tally) Merge(other *Tally) {
	for index, count := range other.Counts {
		t.Counts[index] += count
	}
	for index, histogram := range other.Histograms {
		t.Histograms[index].Merge(histogram)
	}
}

// CellKey names a set of viewing time that every filter of the scenario selects
// or rejects as a whole. A key with only Region and From is one second of a series.
type CellKey struct {
	Region     string `json:"region"`
	Cohort     string `json:"cohort,omitempty"`
	Group      string `json:"group,omitempty"`
	Popularity string `json:"popularity,omitempty"`
	// HostRegion is set only if a threshold filters by it.
	HostRegion   string `json:"host_region,omitempty"`
	IsSameRegion bool   `json:"same_region,omitempty"`
	// From is the start of the time window.
	From time.Duration `json:"from"`
}

// Cell is the Tally of a CellKey.
type Cell struct {
	CellKey
	Tally
}

func (k CellKey) isInSeries() bool { return k.Cohort == "" }

func (k CellKey) matches(filter scenario.Filter) bool {
	return k.From >= filter.From && (filter.To == 0 || k.From < filter.To) &&
		cmp.Or(filter.Region, k.Region) == k.Region && cmp.Or(filter.Cohort, k.Cohort) == k.Cohort &&
		cmp.Or(filter.Channels, k.Group) == k.Group && cmp.Or(filter.Popularity, k.Popularity) == k.Popularity &&
		cmp.Or(filter.HostRegion, k.HostRegion) == k.HostRegion && (k.IsSameRegion || !filter.SameRegion)
}

// listWindowStarts returns 0 and every bound of a threshold's time window, in order.
func listWindowStarts(s *scenario.Scenario) []time.Duration {
	starts := []time.Duration{0}
	for _, threshold := range s.Thresholds {
		starts = append(starts, threshold.From, threshold.To)
		if threshold.Baseline != nil {
			starts = append(starts, threshold.Baseline.From, threshold.Baseline.To)
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// Figures are the viewers' results for a set of viewing time. docs/reference/scenarios.md
// defines each of them.
type Figures struct {
	Delay             Distribution `json:"delay_ms"`
	HealthyDelay      Distribution `json:"healthy_delay_ms"`
	FirstFrame        Distribution `json:"first_frame_ms"`
	AudioGap          Distribution `json:"audio_gap_ms"`
	VideoReturn       Distribution `json:"video_return_ms"`
	Alignment         Distribution `json:"alignment_ms"`
	SwitchesPerMinute Distribution `json:"switches_per_minute"`
	BitrateShare      float64      `json:"bitrate_share"`
	OutOfBudgetShare  float64      `json:"out_of_budget_share"`
	// LateShare and LateSeconds count the samples over their channel's own budget.
	LateShare   float64 `json:"late_share"`
	LateSeconds float64 `json:"late_seconds"`

	ViewerSeconds      float64 `json:"viewer_seconds"`
	ExcludedSeconds    float64 `json:"excluded_seconds"`
	OutOfBudgetSeconds float64 `json:"out_of_budget_seconds"`
	HoldSeconds        float64 `json:"hold_seconds"`
	AudioOnlySeconds   float64 `json:"audio_only_seconds"`
	RefusedSeconds     float64 `json:"refused_seconds"`
	// PicturelessSeconds is all viewing without moving video, also where the path carries none of the host's renditions.
	PicturelessSeconds float64 `json:"pictureless_seconds"`
	// LostAudioSeconds is the host's audio that viewers left out between two spans that they played.
	LostAudioSeconds float64 `json:"lost_audio_seconds"`

	Sessions        int64 `json:"sessions"`
	Skips           int64 `json:"skips"`
	Gaps            int64 `json:"gaps"`
	HealthyGaps     int64 `json:"healthy_gaps"`
	Redirects       int64 `json:"redirects"`
	Refusals        int64 `json:"refusals"`
	DegradedSignals int64 `json:"degraded_signals"`
	PartsReceived   int64 `json:"parts_received"`
	BytesReceived   int64 `json:"bytes_received"`
}

// Summarize returns the figures of t.
func (t *Tally) Summarize() Figures {
	toSeconds := func(sampleCount int64) float64 { return (time.Duration(sampleCount) * sampleLength).Seconds() }
	histograms, counts := &t.Histograms, &t.Counts
	outOfBudgetCount := histograms[measureDelay].CountAbove(delayBudget.Milliseconds())
	return Figures{
		Delay: histograms[measureDelay].Summarize(), HealthyDelay: histograms[measureHealthyDelay].Summarize(),
		FirstFrame: histograms[measureFirstFrame].Summarize(), AudioGap: histograms[measureAudioGap].Summarize(),
		VideoReturn: histograms[measureVideoReturn].Summarize(), Alignment: histograms[measureAlignment].Summarize(),
		SwitchesPerMinute: histograms[measureSwitchRate].Summarize(),
		BitrateShare:      float64(counts[countDeliveredKbps]) / float64(max(counts[countFeasibleKbps], 1)),
		OutOfBudgetShare:  float64(outOfBudgetCount) / float64(max(counts[countSamples]-counts[countExcludedSamples], 1)),
		LateShare:         float64(counts[countLateSamples]) / float64(max(counts[countSamples]-counts[countExcludedSamples], 1)),
		LateSeconds:       toSeconds(counts[countLateSamples]),

		ViewerSeconds: toSeconds(counts[countSamples]), ExcludedSeconds: toSeconds(counts[countExcludedSamples]),
		OutOfBudgetSeconds: toSeconds(outOfBudgetCount),
		HoldSeconds:        toSeconds(counts[countHoldSamples]), AudioOnlySeconds: toSeconds(counts[countAudioOnlySamples]),
		RefusedSeconds: toSeconds(counts[countRefusedSamples]), PicturelessSeconds: toSeconds(counts[countPicturelessSamples]),
		LostAudioSeconds: float64(counts[countLostAudioMilliseconds]) / 1000,

		Sessions: counts[countSessions], Skips: counts[countSkipSamples], Gaps: counts[countGaps], HealthyGaps: counts[countHealthyGaps],
		Redirects: counts[countRedirects], Refusals: counts[countRefusals], DegradedSignals: counts[countDegradedSignals],
		PartsReceived: counts[countParts], BytesReceived: counts[countBytes],
	}
}

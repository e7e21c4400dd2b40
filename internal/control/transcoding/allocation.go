package transcoding

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minRunTime is how long a transcoder that viewers need keeps its cores against any other of transcode: auto.
	minRunTime = 15 * time.Second
	// runningBonus is the factor by which another channel must gain more from each core to take a transcoder's.
	runningBonus = 1.5
)

// Claim is what a channel would gain from a transcoder, and what that costs.
type Claim struct {
	Channel string  `json:"channel"`
	Cores   float64 `json:"cores"`
	// IsRequired is true for transcode: always.
	IsRequired bool `json:"is_required,omitempty"`
	// Priority is the channel's. Each step doubles the weight of its viewers.
	Priority int `json:"priority,omitempty"`
	// UnderservedViewers and Viewers are those of DemandMeter.
	UnderservedViewers float64 `json:"underserved_viewers"`
	Viewers            int     `json:"viewers"`
}

// Candidate is a Claim on one node's cores.
type Candidate struct {
	Claim
	// RunTime is valid if IsRunning is true.
	IsRunning bool
	RunTime   time.Duration
}

// Strategy returns the worth of a claim. Only the order of its results matters.
type Strategy func(Claim) float64

// RateByGain is the audio-only viewing that one core turns into video.
func RateByGain(claim Claim) float64 { return claim.UnderservedViewers / claim.Cores }

// RateByPopularity is the baseline "most popular first".
func RateByPopularity(claim Claim) float64 { return float64(claim.Viewers) }

// Allocate sorts candidates by their right to cores, and returns the channels that get a transcoder.
// Required ones come first, then those that have just started, and then the others by their rating.
func Allocate(cores float64, candidates []Candidate, rate Strategy) (selected map[string]bool) {
	rateCandidate := func(candidate Candidate) (class int, rating float64) {
		if rating = rate(candidate.Claim); candidate.IsRequired {
			class, rating = 2, 1
		} else if candidate.IsRunning && candidate.RunTime < minRunTime {
			class = 1
		}
		if candidate.IsRunning {
			rating *= runningBonus
		}
		return class, math.Ldexp(rating, candidate.Priority)
	}
	slices.SortFunc(candidates, func(a, b Candidate) int {
		classA, ratingA := rateCandidate(a)
		classB, ratingB := rateCandidate(b)
		return cmp.Or(classB-classA, cmp.Compare(ratingB, ratingA), cmp.Compare(b.RunTime, a.RunTime), cmp.Compare(a.Channel, b.Channel))
	})
	selected = map[string]bool{}
	for _, candidate := range candidates {
		if candidate.Cores <= cores {
			selected[candidate.Channel], cores = true, cores-candidate.Cores
		}
	}
	return selected
}

// Package placement decides where each channel's stages run, whether its frames are streamed, and which renditions
// cross each site's backhaul. It does no I/O and reads no clock.
//
// A Planner turns the nodes' reports into a Snapshot, finds the best assignment
// of every feed with Optimize, and moves toward it at a limited rate. It then sets
// each site's entry rule and steers joins, which relieves a site without moves.
// Delays are in milliseconds throughout, and costs in viewer-milliseconds.
package placement

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// Snapshot is everything that a decision for one region depends on.
type Snapshot struct {
	Sites []Site
	// RegionalCPU covers the region's regional nodes, in cores.
	RegionalCPU Resource
	// StageCosts is the CPU time of each stage for one track, in cores.
	StageCosts [plan.StageCount]float64
	// NewFeed is the model of a feed that is about to start.
	NewFeed Feed
	// EntryBand is the margin below its budget that a feed needs to enter a form with more delay.
	EntryBand float64
	// CapacityBand is the share of a limit by which use may drift before feeds move.
	CapacityBand float64
	// ForbidsCaps excludes every option that adds a rendition cap.
	ForbidsCaps bool
	// MoveCost is charged for each viewer, and once more, when a feed changes its
	// form, and again when it changes its cap.
	MoveCost float64
}

// Resource is one limited resource.
type Resource struct {
	// Limit is 0 if there is none.
	Limit float64 `json:"limit"`
	// Used is measured. Base is the part of it that no placement changes.
	Used float64 `json:"used"`
	Base float64 `json:"base"`
	// Reserve is what renditions above the lowest leave unused, for bursts and for
	// the feeds that are expected to start. Of a site's CPU, it is what only budgets may claim.
	Reserve float64 `json:"reserve,omitempty"`
	// isEdgeCPU selects usableEdgeCPUShare.
	isEdgeCPU bool
}

// The dimensions of a solver.Vector. The first three belong to an edge site.
const (
	dimensionCPU = iota
	dimensionMemory
	dimensionBackhaul
	dimensionRegionalCPU

	siteDimensionCount = 3
)

var dimensionNames = [...]string{"cpu", "memory", "backhaul", "regional_cpu"}

// Site is an edge site.
type Site struct {
	Name string
	// Resources are CPU in cores, memory in bytes and backhaul in bit/s.
	Resources [siteDimensionCount]Resource
	// Viewers and Egress, in bit/s, are limited by admission and not by placement.
	Viewers, Egress Resource
	// BackhaulFactor is the measured traffic over the modelled traffic.
	BackhaulFactor float64
	// RoundTrip and Congested describe the link from the regional nodes.
	RoundTrip float64
	Congested bool
	// CPUFactor is the measured CPU time over the modelled one.
	CPUFactor float64
	// WriteInterval is plan.Report.WriteInterval. It is 0 except while the model is calibrated.
	WriteInterval float64
	// Residuals is the distribution of the delay that players report, less the model's. It is nil without reports.
	Residuals *residualTable
	// Transit is the p99 time from the regional node until the site can serve a
	// part.
	Transit float64
	Feeds   []Feed
}

// listResources returns every resource of s by the name that the API uses.
func (s *Site) listResources() map[string]Resource {
	resources := map[string]Resource{"viewers": s.Viewers, "egress": s.Egress}
	for dimension, resource := range s.Resources {
		resources[dimensionNames[dimension]] = resource
	}
	return resources
}

// Channel is what the feeds of one channel have in common.
type Channel struct {
	ID       string
	Budget   float64
	Priority int
	// Region is the preferred origin region, and IsImmediate the release policy.
	Region      string
	IsImmediate bool
	// AudioBitrate and Ladder, from the top rendition down, are in bit/s.
	AudioBitrate float64
	Ladder       []float64
	// SiteCount is the number of sites that share the channel's regional stages.
	SiteCount int
}

// Feed is one channel at one site.
type Feed struct {
	Channel *Channel
	// Viewers counts viewers by the rendition that they play if nothing is capped.
	Viewers [media.MaxRenditions]float64
	// NodeCount is the number of the site's nodes that hold the channel. Less than 1 counts as 1.
	NodeCount float64
	// HLSShare is the fraction of viewers that use LL-HLS.
	HLSShare float64
	// Upstream is the p99 age of a part's end when the regional node has it.
	Upstream float64
	// Jitter is the part of Upstream above the usual slowest part of a round, which a push player's margin covers.
	// Surge is the part of the rest that is recent, and may be a fault that soon ends.
	Jitter, Surge float64
	// Lead is how much sooner chunks reach the site than the age of parts suggests, as they do if they wait for no save.
	Lead              float64
	LastMileRoundTrip float64
	PlayerBuffer      float64

	Current plan.Assignment
	// KeepForm and KeepCap exclude the options that differ from Current.
	KeepForm, KeepCap bool
	// FixedForm, if HasFixedForm, is the form that a fixed strategy requires.
	HasFixedForm bool
	FixedForm    Form
}

func (f *Feed) countViewers() (count float64) {
	for _, viewers := range &f.Viewers {
		count += viewers
	}
	return count
}

// clone copies s down to its feeds, which share their channels with s.
func (s *Snapshot) clone() *Snapshot {
	cloned := *s
	cloned.Sites = slices.Clone(s.Sites)
	for index := range cloned.Sites {
		cloned.Sites[index].Feeds = slices.Clone(s.Sites[index].Feeds)
	}
	return &cloned
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

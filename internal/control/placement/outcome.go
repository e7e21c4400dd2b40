package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// SiteOutcome is what a site would carry after the solver has placed its feeds.
type SiteOutcome struct {
	Name    string `json:"name"`
	Viewers int    `json:"viewers"`
	// LateViewers exceed their budget, CappedViewers belong to a feed with a lower
	// rendition cap, and AudioOnlyViewers to a feed without video.
	LateViewers      int                `json:"late_viewers"`
	CappedViewers    int                `json:"capped_viewers"`
	AudioOnlyViewers int                `json:"audio_only_viewers"`
	Delay            float64            `json:"delay_ms"`
	FeedsByCut       [plan.CutCount]int `json:"feeds_by_cut"`
	// DelayedFeeds counts the feeds in longer chunks or whole parts.
	DelayedFeeds int `json:"delayed_feeds"`
	// NeededCores is the CPU limit under which the site would keep this placement.
	NeededCores float64 `json:"needed_cpu_cores"`
	// Moves counts the feeds whose assignment would change.
	Moves int `json:"moves"`
	// Resources has cpu in cores, memory in bytes, viewers, and backhaul and egress in bit/s.
	Resources map[string]Resource `json:"resources"`
	// Overloaded names the resources whose limits no placement keeps.
	Overloaded []string `json:"overloaded,omitempty"`
}

// predictOutcomes solves snapshot and returns the outcome at each of its sites.
func predictOutcomes(snapshot *Snapshot) ([]SiteOutcome, *Decision) {
	decision := Optimize(snapshot)
	outcomes := make([]SiteOutcome, len(snapshot.Sites))
	for index, site := range snapshot.Sites {
		outcomes[index] = decision.predictOutcome(index, site)
	}
	return outcomes, decision
}

// predictOutcome returns the outcome at site, which has siteIndex in the snapshot.
func (d *Decision) predictOutcome(siteIndex int, site Site) SiteOutcome {
	outcome := SiteOutcome{Name: site.Name}
	var late, capped, audioOnly float64
	var delays []weightedDelay
	site.Viewers.Used, site.Egress.Used = 0, 0
	for feedIndex := range site.Feeds {
		feed, target := &site.Feeds[feedIndex], d.GetTarget(siteIndex, feedIndex)
		viewers := feed.countViewers()
		site.Viewers.Used += viewers
		site.Egress.Used += feed.computeEgress(target)
		if outcome.FeedsByCut[target.Cut]++; target != feed.Current {
			outcome.Moves++
		}
		if target.ChunkMilliseconds > 0 {
			outcome.DelayedFeeds++
		}
		if target.RenditionCap == plan.AudioOnly {
			audioOnly += viewers
			continue
		}
		if target.RenditionCap > 0 {
			capped += viewers
		}
		predicted := feed.predictPlayout(&site, getForm(target))
		late += viewers * feed.predictLateShare(&site, getForm(target), feed.Channel.Budget)
		delays = append(delays, weightedDelay{predicted.push, viewers * (1 - predicted.hlsShare)}, weightedDelay{predicted.hls, viewers * predicted.hlsShare})
	}
	outcome.Viewers, outcome.LateViewers = int(math.Round(site.Viewers.Used)), int(math.Round(late))
	outcome.CappedViewers, outcome.AudioOnlyViewers = int(math.Round(capped)), int(math.Round(audioOnly))
	outcome.Delay = roundTenth(findP99(delays))
	use := d.Problem.Groups[siteIndex].Select(d.Solution.Use)
	for dimension := range site.Resources {
		site.Resources[dimension].Used = site.Resources[dimension].Base + use[dimension]
	}
	outcome.NeededCores = site.Resources[dimensionCPU].Used / (usableEdgeCPUShare - capacityBand)
	outcome.Resources = site.listResources()
	for name, resource := range outcome.Resources {
		if resource.Limit > 0 && resource.Used > resource.Limit {
			outcome.Overloaded = append(outcome.Overloaded, name)
		}
	}
	slices.Sort(outcome.Overloaded)
	return outcome
}

// computeEgress returns the bitrate that the viewers of f receive under assignment.
func (f *Feed) computeEgress(assignment plan.Assignment) (bitrate float64) {
	ladder := f.Channel.Ladder
	for rendition, viewers := range &f.Viewers {
		bitrate += viewers * f.Channel.AudioBitrate
		if assignment.RenditionCap < plan.AudioOnly && len(ladder) > 0 {
			bitrate += viewers * ladder[min(max(rendition, int(assignment.RenditionCap)), len(ladder)-1)]
		}
	}
	return bitrate
}

// Loss is a hypothetical fault in one region.
type Loss struct {
	// Site is an edge site whose viewers go to the region's other sites.
	Site string `json:"site,omitempty"`
	// DetouredSites are fed through another region, which adds DetourRoundTrip.
	DetouredSites   []string `json:"detoured_sites,omitempty"`
	DetourRoundTrip float64  `json:"detour_round_trip_ms,omitempty"`
}

// WhatIf compares a region's best placement without and with a Loss.
type WhatIf struct {
	Before []SiteOutcome `json:"before"`
	After  []SiteOutcome `json:"after"`
	// DisplacedViewers have no site left in the region.
	DisplacedViewers int `json:"displaced_viewers"`
}

// PredictLoss solves the last round's snapshot again with loss applied, and
// changes nothing. Dwell times are left out, and pins are kept.
func (p *Planner) PredictLoss(loss Loss) (WhatIf, error) {
	snapshot := p.snapshot.clone()
	for siteIndex, site := range p.plannedSites {
		for index, state := range site.feeds {
			feed := &snapshot.Sites[siteIndex].Feeds[index]
			isPinned := state.channel.pin.appliesTo(site.Name)
			feed.Current, feed.KeepForm, feed.KeepCap = state.Current, isPinned, isPinned
		}
	}
	var result WhatIf
	result.Before, _ = predictOutcomes(snapshot)
	for index := range snapshot.Sites {
		if site := &snapshot.Sites[index]; slices.Contains(loss.DetouredSites, site.Name) {
			site.RoundTrip += loss.DetourRoundTrip
			site.Transit += loss.DetourRoundTrip / 2
		}
	}
	if loss.Site != "" {
		index := slices.IndexFunc(snapshot.Sites, func(site Site) bool { return site.Name == loss.Site })
		if index < 0 {
			return result, fmt.Errorf("site %q does not report to the controller of region %q", loss.Site, p.region)
		}
		lost := snapshot.Sites[index]
		if snapshot.Sites = slices.Delete(snapshot.Sites, index, index+1); len(snapshot.Sites) == 0 {
			result.DisplacedViewers = result.Before[index].Viewers
		}
		for index := range snapshot.Sites {
			snapshot.Sites[index].absorbViewers(&lost, 1/float64(len(snapshot.Sites)))
		}
	}
	result.After, _ = predictOutcomes(snapshot)
	return result, nil
}

// absorbViewers adds share of the viewers of lost, and of the CPU that serves them.
func (s *Site) absorbViewers(lost *Site, share float64) {
	s.Resources[dimensionCPU].Base += share * lost.Resources[dimensionCPU].Base
	indexes := make(map[*Channel]int, len(s.Feeds))
	for index := range s.Feeds {
		indexes[s.Feeds[index].Channel] = index
	}
	for _, feed := range lost.Feeds {
		index, found := indexes[feed.Channel]
		if !found {
			index, s.Feeds = len(s.Feeds), append(s.Feeds, feed)
			clear(s.Feeds[index].Viewers[:])
		}
		for rendition, viewers := range feed.Viewers {
			s.Feeds[index].Viewers[rendition] += share * viewers
		}
	}
}

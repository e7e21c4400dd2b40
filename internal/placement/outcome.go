package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/plan"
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
	// Moves counts the feeds whose assignment would change.
	Moves int `json:"moves"`
	// Resources has cpu in cores, memory in bytes and backhaul in bit/s.
	Resources map[string]Resource `json:"resources"`
}

// predictOutcomes solves snapshot and returns the outcome at each of its sites.
func predictOutcomes(snapshot *Snapshot) ([]SiteOutcome, *Decision) {
	decision := Optimize(snapshot)
	outcomes := make([]SiteOutcome, len(snapshot.Sites))
	for siteIndex := range snapshot.Sites {
		site := &snapshot.Sites[siteIndex]
		outcome := SiteOutcome{Name: site.Name, Resources: map[string]Resource{}}
		var all, late, capped, audioOnly float64
		var delays []weightedDelay
		for feedIndex := range site.Feeds {
			feed, target := &site.Feeds[feedIndex], decision.GetTarget(siteIndex, feedIndex)
			viewers := feed.countViewers()
			if outcome.FeedsByCut[target.Cut]++; target != feed.Current {
				outcome.Moves++
			}
			if all += viewers; target.RenditionCap == plan.AudioOnly {
				audioOnly += viewers
				continue
			}
			if target.RenditionCap > 0 {
				capped += viewers
			}
			predicted := feed.predictPlayout(site, target.Cut)
			late += viewers * predicted.computeLateShare(feed.Channel.Budget)
			delays = append(delays, weightedDelay{predicted.push, viewers})
		}
		outcome.Viewers, outcome.LateViewers = int(math.Round(all)), int(math.Round(late))
		outcome.CappedViewers, outcome.AudioOnlyViewers = int(math.Round(capped)), int(math.Round(audioOnly))
		outcome.Delay = roundTenth(findP99(delays))
		for dimension, resource := range site.Resources {
			resource.Used = resource.Base + decision.Solution.Use[decision.Problem.Groups[siteIndex].Resources[dimension]]
			outcome.Resources[dimensionNames[dimension]] = resource
		}
		outcomes[siteIndex] = outcome
	}
	return outcomes, decision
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
			feed.Current, feed.KeepCut, feed.KeepCap = state.Current, isPinned, isPinned
		}
	}
	var result WhatIf
	result.Before, _ = predictOutcomes(snapshot)
	for index := range snapshot.Sites {
		if site := &snapshot.Sites[index]; slices.Contains(loss.DetouredSites, site.Name) {
			site.RoundTrip += loss.DetourRoundTrip
			for cut := range site.Transit {
				site.Transit[cut] += loss.DetourRoundTrip / 2
			}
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

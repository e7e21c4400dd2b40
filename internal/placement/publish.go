package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/plan"
)

const (
	// lowestRendition is the rendition cap that allows any ladder's lowest rendition.
	lowestRendition = plan.AudioOnly - 1
	// singleViewer bounds the smoothed audience of a feed that resembles a new one.
	singleViewer = 1.5
)

// updateEntryCaps gives each site's new feeds the cap that the solver gives most
// of its feeds with one viewer, but always some video. A feed that starts at
// the right cap needs no move, so this is the fast way to relieve a site.
func (p *Planner) updateEntryCaps(now time.Time) {
	if p.testing.PlacementStrategy != "" || p.testing.IsDisabled(SafeguardEntryCap) {
		return
	}
	for siteIndex, site := range p.plannedSites {
		var caps []uint8
		for index := range site.Feeds {
			if feed := &site.Feeds[index]; !feed.KeepCap && feed.Viewers[0] > 0 && feed.countViewers() < singleViewer {
				caps = append(caps, min(p.decision.GetTarget(siteIndex, index).RenditionCap, lowestRendition))
			}
		}
		slices.Sort(caps)
		var median uint8
		if len(caps) > 0 {
			median = caps[len(caps)/2]
		}
		if median >= site.entryCap || now.Sub(site.entryCapAt) > dwellTime {
			site.entryCap, site.entryCapAt = median, now
		}
	}
}

// buildPlan writes every feed's assignment, and those at which new feeds start.
func (p *Planner) buildPlan(now time.Time, policy Policy) *plan.Plan {
	next := &plan.Plan{Channels: make(map[string]plan.ChannelPlan, len(p.channels))}
	if now.Sub(p.startedAt) < feedLifetime {
		maps.Copy(next.Channels, p.plan.Channels)
	}
	var regionCounts [plan.CutCount]int
	for id, channel := range p.channels {
		var counts [plan.CutCount]int
		for _, feed := range channel.feeds {
			counts[feed.Current.Cut]++
			regionCounts[feed.Current.Cut]++
		}
		cut := p.plan.FindChannel(id).Cut
		if !now.Before(p.holdUntil) {
			cut = findCommonCut(counts, cut)
		}
		channelPlan := p.buildChannelPlan(cut, channel.pin, channel.feeds)
		channelPlan.JoinSites = channel.joinSites
		next.Channels[id] = channelPlan
	}
	cut, isFixed := strategyCuts[p.testing.PlacementStrategy]
	if !isFixed {
		cut = findCommonCut(regionCounts, p.plan.FindChannel("").Cut)
	}
	fallback := p.buildChannelPlan(cut, policy.Pin, nil)
	next.Default, next.DefaultOverrides = &fallback.Assignment, fallback.Overrides
	return next
}

// buildChannelPlan returns a plan in which a site without a feed starts at cut.
func (p *Planner) buildChannelPlan(cut plan.Cut, pin *Pin, feeds map[string]*feedState) plan.ChannelPlan {
	channelPlan := plan.ChannelPlan{Assignment: plan.Assignment{Cut: cut}, Pinned: pin != nil}
	if pin != nil && len(pin.Sites) == 0 {
		channelPlan.Assignment = pin.Assignment
	}
	for name, site := range p.sites {
		assignment := plan.Assignment{Cut: cut, RenditionCap: site.entryCap}
		if feed := feeds[name]; feed != nil {
			assignment = feed.Current
		} else if pin.appliesTo(name) {
			assignment = pin.Assignment
		}
		if assignment != channelPlan.Assignment {
			if channelPlan.Overrides == nil {
				channelPlan.Overrides = map[string]plan.Assignment{}
			}
			channelPlan.Overrides[name] = assignment
		}
	}
	return channelPlan
}

// findCommonCut returns the cut with the highest count, and previous in a tie.
func findCommonCut(counts [plan.CutCount]int, previous plan.Cut) plan.Cut {
	if highest := slices.Max(counts[:]); counts[previous] < highest {
		return plan.Cut(slices.Index(counts[:], highest))
	}
	return previous
}

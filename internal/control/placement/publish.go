package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// buildPlan writes every feed's assignment, and those at which new feeds start.
func (p *Planner) buildPlan(now time.Time, policy Policy) *plan.Plan {
	next := &plan.Plan{Channels: make(map[string]plan.ChannelPlan, len(p.channels)), EntryRules: map[string]plan.EntryRule{}}
	if now.Before(p.holdUntil) {
		// Inherited channels stay until their sites have had time to report.
		maps.Copy(next.Channels, p.plan.Channels)
	}
	var regionCounts [plan.CutCount]int
	for _, channel := range p.sortedChannels {
		var counts [plan.CutCount]int
		for _, feed := range channel.feeds {
			counts[feed.Current.Cut]++
			regionCounts[feed.Current.Cut]++
		}
		cut := p.plan.FindChannel(channel.ID).Cut
		if !now.Before(p.holdUntil) {
			cut = findCommonCut(counts, cut)
		}
		channelPlan := p.buildChannelPlan(cut, channel)
		channelPlan.Steering = channel.steering
		next.Channels[channel.ID] = channelPlan
	}
	fallback := p.buildChannelPlan(p.selectDefaultCut(regionCounts), &channelState{pin: policy.Pin})
	next.Default, next.DefaultOverrides = &fallback.Assignment, fallback.Overrides
	for name, site := range p.sites {
		if site.entryRule != nil {
			next.EntryRules[name] = *site.entryRule
		}
	}
	return next
}

// selectDefaultCut returns the cut of a channel that the plan does not list.
// counts has the region's feeds by cut.
func (p *Planner) selectDefaultCut(counts [plan.CutCount]int) plan.Cut {
	if cut, isFixed := strategyCuts[p.strategy]; isFixed {
		return cut
	}
	if len(p.channels) == 0 {
		return plan.DefaultCut
	}
	return findCommonCut(counts, p.plan.FindChannel("").Cut)
}

// buildChannelPlan returns a plan in which a site without a feed starts at cut.
// At a site with an entry rule, every placed feed has an override.
func (p *Planner) buildChannelPlan(cut plan.Cut, channel *channelState) plan.ChannelPlan {
	pin := channel.pin
	channelPlan := plan.ChannelPlan{Assignment: plan.Assignment{Cut: cut}, Pinned: pin != nil}
	if pin != nil && len(pin.Sites) == 0 {
		channelPlan.Assignment = pin.Assignment
	}
	for name, site := range p.sites {
		var assignment plan.Assignment
		switch feed := channel.findFeed(name); {
		case feed != nil && feed.isPlaced:
			assignment = feed.Current
		case pin.appliesTo(name):
			assignment = pin.Assignment
		default:
			continue
		}
		if assignment != channelPlan.Assignment || site.entryRule != nil {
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

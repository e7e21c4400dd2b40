package placement

import (
	"maps"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// buildPlan writes every feed's assignment, and those at which new feeds start.
func (p *Planner) buildPlan(now time.Time, policy Policy) *plan.Plan {
	next := &plan.Plan{Channels: make(map[string]plan.ChannelPlan, len(p.channels)), EntryRules: map[string]plan.EntryRule{}, EntryForms: map[string]plan.EntryForms{}}
	if now.Before(p.holdUntil) {
		// Inherited channels stay until their sites have had time to report.
		maps.Copy(next.Channels, p.plan.Channels)
	}
	var regionCounts, counts formCounts
	for _, channel := range p.sortedChannels {
		counts = counts[:0]
		for _, feed := range channel.feeds {
			counts, regionCounts = counts.add(getForm(feed.Current)), regionCounts.add(getForm(feed.Current))
		}
		form := getForm(p.plan.FindChannel(channel.ID).Assignment)
		if !now.Before(p.holdUntil) {
			form = counts.findCommon(form)
		}
		channelPlan := p.buildChannelPlan(form, channel)
		channelPlan.Steering = channel.steering
		next.Channels[channel.ID] = channelPlan
	}
	fallback := p.buildChannelPlan(p.selectDefaultForm(regionCounts), &channelState{pin: policy.Pin})
	next.Default, next.DefaultOverrides = &fallback.Assignment, fallback.Overrides
	for name, site := range p.sites {
		if site.entryRule != nil {
			next.EntryRules[name] = *site.entryRule
		}
		if site.entryForms != nil {
			next.EntryForms[name] = site.entryForms
		}
	}
	return next
}

// selectDefaultForm returns the form of a channel that the plan does not list.
// counts has the region's feeds.
func (p *Planner) selectDefaultForm(counts formCounts) Form {
	if form, isFixed := strategyForms[p.strategy]; isFixed {
		return form
	}
	if len(p.channels) == 0 {
		return formFrames
	}
	return counts.findCommon(getForm(p.plan.FindChannel("").Assignment))
}

// buildChannelPlan returns a plan in which a site without a feed starts in form.
// At a site with an entry rule or entry forms, every placed feed has an override.
func (p *Planner) buildChannelPlan(form Form, channel *channelState) plan.ChannelPlan {
	pin := channel.pin
	channelPlan := plan.ChannelPlan{Assignment: form.withCap(0), Pinned: pin != nil}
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
		if assignment != channelPlan.Assignment || site.entryRule != nil || site.entryForms != nil {
			if channelPlan.Overrides == nil {
				channelPlan.Overrides = map[string]plan.Assignment{}
			}
			channelPlan.Overrides[name] = assignment
		}
	}
	return channelPlan
}

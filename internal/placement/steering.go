package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// steeringAudience is the number of viewers that justifies one more site's
	// copy of a channel while backhaul is scarce.
	steeringAudience = 5
	// steeringLoad is the share of its backhaul at which a site starts to steer.
	// Steering acts only on later joins, so it has to start well before the limit.
	steeringLoad = 0.6
	// steeringHoldTime outlasts the relief that steering itself brings.
	steeringHoldTime = 10 * time.Minute
)

// steerJoins gathers the joins of each small channel at a few of the sites that
// are short of backhaul. It moves no viewer, so it is not rate limited.
func (p *Planner) steerJoins(now time.Time) {
	if p.testing.PlacementStrategy != "" || p.testing.IsDisabled(SafeguardJoinSteering) {
		return
	}
	var scarce, ample []*siteState
	for index, site := range p.plannedSites {
		used, limit := site.sample.used[dimensionBackhaul], site.sample.limits[dimensionBackhaul]
		if limit > 0 && (used > steeringLoad*limit || p.decision.getPrices(index)[dimensionBackhaul] > 0) {
			site.steeringUntil = now.Add(steeringHoldTime)
		}
		if now.Before(site.steeringUntil) {
			scarce = append(scarce, site)
		} else {
			ample = append(ample, site)
		}
	}
	for _, channel := range p.channels {
		channel.joinSites = channel.chooseJoinSites(scarce, ample)
	}
}

// chooseJoinSites returns every site that should take joins, or nil for all. A
// site is left out only if its viewers stay within the budget at a chosen one.
func (c *channelState) chooseJoinSites(scarce, ample []*siteState) []string {
	audience := 0.0
	var largest *feedState
	for _, site := range scarce {
		if feed := c.feeds[site.Name]; feed != nil && feed.audience.value+feed.reservedViewers > 0 {
			if audience += feed.countViewers(); largest == nil || feed.countViewers() > largest.countViewers() {
				largest = feed
			}
		}
	}
	siteCount := int(math.Ceil(audience / steeringAudience))
	if largest == nil || siteCount >= len(scarce) {
		return nil
	}
	ranked := slices.SortedFunc(slices.Values(scarce), func(a, b *siteState) int { return cmp.Compare(c.rateSite(b), c.rateSite(a)) })
	chosen := ranked[:max(siteCount, 1)]
	var names []string
	for _, site := range slices.Concat(ample, scarce) {
		isSteered := slices.Contains(scarce, site) && !slices.Contains(chosen, site) && !slices.ContainsFunc(chosen, func(target *siteState) bool {
			// At worst, the way to the other site leads through the regional site.
			detour := (site.RoundTrip + target.RoundTrip) / 2
			delays := largest.computePlayout(largest.Upstream + target.Transit[largest.Current.Cut] + detour)
			return target.sample.degraded || delays.computeLateShare(c.Budget-entryBand) > 0
		})
		if !isSteered {
			names = append(names, site.Name)
		}
	}
	if len(names) == len(scarce)+len(ample) {
		return nil
	}
	slices.Sort(names)
	return names
}

// rateSite prefers a site that already has the channel's viewers or joins, and
// otherwise spreads channels by hash.
func (c *channelState) rateSite(site *siteState) float64 {
	rating := float64(xxhash.Sum64String(c.ID+"/"+site.Name)) / math.MaxUint64
	if feed := c.feeds[site.Name]; feed != nil {
		rating += feed.audience.value
	}
	if slices.Contains(c.joinSites, site.Name) {
		rating += steeringAudience / 2
	}
	return rating
}

package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/plan"
)

const (
	// steeringAudience is the number of viewers that justifies one more site's
	// copy of a channel while backhaul is scarce.
	steeringAudience = 5
	// exhaustedAudience replaces it for exhaustedHoldTime after a backhaul was
	// expected to have no room for even the lowest renditions.
	exhaustedAudience = 40
	exhaustedHoldTime = 2 * time.Minute
	// steeringHoldTime outlasts the relief that steering itself brings.
	steeringHoldTime = 10 * time.Minute
	// maxSteeredLoad is the share of its viewer, CPU or egress limit up to which
	// steering may fill a site.
	maxSteeredLoad = 0.7
	// steeringMargin is the least distance from the budget, in milliseconds, of a viewer that is steered.
	steeringMargin = 75
	// pressureWeight is the audience that a site with a full backhaul needs more
	// than an idle one to be preferred to it.
	pressureWeight = 2 * steeringAudience
)

// steeringSite is a site during one round of steering.
type steeringSite struct {
	*siteState
	isSteering bool
	// pressure is the share of the backhaul that the lowest renditions need.
	pressure float64
	// vacancy is the number of viewers that may still be steered to the site.
	vacancy float64
	// audience and rating are for the channel that is being steered.
	audience, rating float64
}

// steerJoins gathers the joins of each small channel at a few sites, away from
// those that are short of backhaul. It moves no viewer, so it is not rate limited.
func (p *Planner) steerJoins(now time.Time) {
	var sites []*steeringSite
	isAnySteering := false
	for index, state := range p.plannedSites {
		site := &steeringSite{siteState: state, vacancy: state.computeVacancy()}
		if limit := site.Resources[dimensionBackhaul].Limit; limit > 0 && !p.testing.IsDisabled(SafeguardJoinSteering) {
			if site.isScarce || p.decision.getPrices(index)[dimensionBackhaul] > 0 {
				p.steeringUntil[site.Name] = now.Add(steeringHoldTime)
			}
			site.isSteering, site.pressure = now.Before(p.steeringUntil[site.Name]), p.snapshot.predictLowestBackhaul(&site.Site)/limit
			if site.pressure+site.Resources[dimensionBackhaul].Reserve/limit > usableShare {
				p.exhaustedUntil = now.Add(exhaustedHoldTime)
			}
		}
		sites, isAnySteering = append(sites, site), isAnySteering || site.isSteering
	}
	siteAudience := float64(steeringAudience)
	if now.Before(p.exhaustedUntil) {
		siteAudience = exhaustedAudience
	}
	for _, channel := range p.sortedChannels {
		if !isAnySteering {
			channel.steering = plan.Steering{}
			continue
		}
		channel.steering = channel.chooseSteering(sites, siteAudience)
	}
}

// computeVacancy returns the number of viewers that the site can add within maxSteeredLoad.
func (s *siteState) computeVacancy() float64 {
	if s.sample.degraded || s.sample.congested || !s.isFullyReporting() {
		return 0
	}
	vacancy, viewers := math.Inf(1), s.Viewers
	if viewers.Limit > 0 {
		vacancy = maxSteeredLoad*viewers.Limit - viewers.Used
	}
	cpu := Resource{Limit: s.sample.limits[dimensionCPU], Used: max(s.sample.used[dimensionCPU], s.Resources[dimensionCPU].Used)}
	for _, resource := range []Resource{cpu, s.Egress} {
		if resource.Limit > 0 && resource.Used > 0 {
			vacancy = min(vacancy, max(viewers.Used, steeringAudience)*(maxSteeredLoad*resource.Limit/resource.Used-1))
		}
	}
	return vacancy
}

// chooseSteering selects one join site for each siteAudience viewers, and
// deducts the viewers that they will get from their vacancy. It reorders sites.
func (c *channelState) chooseSteering(sites []*steeringSite, siteAudience float64) (steering plan.Steering) {
	audience := 0.0
	var largest *feedState
	for _, site := range sites {
		feed := c.findFeed(site.Name)
		if site.audience = 0; feed != nil && feed.audience.value+feed.reservedViewers > 0 {
			site.audience = feed.countViewers()
			if audience += site.audience; largest == nil || site.audience > largest.countViewers() {
				largest = feed
			}
		}
	}
	siteCount := max(int(math.Ceil(audience/siteAudience)), 1)
	if largest == nil || siteCount >= len(sites) {
		return steering
	}
	share := audience / float64(siteCount)
	for _, site := range sites {
		site.rating = c.rateSite(site, share)
	}
	slices.SortFunc(sites, func(a, b *steeringSite) int { return cmp.Compare(b.rating, a.rating) })
	targets := sites[:siteCount]
	if math.IsInf(targets[siteCount-1].rating, -1) {
		return steering
	}
	for _, site := range sites[siteCount:] {
		if site.isSteering && !slices.ContainsFunc(targets, func(target *steeringSite) bool { return largest.isLateVia(&site.Site, &target.Site) }) {
			steering.SteeredSites = append(steering.SteeredSites, site.Name)
		}
	}
	if steering.SteeredSites == nil {
		return steering
	}
	for _, target := range targets {
		target.vacancy -= max(share-target.audience, 0)
		steering.JoinSites = append(steering.JoinSites, target.Name)
	}
	slices.Sort(steering.SteeredSites)
	slices.Sort(steering.JoinSites)
	return steering
}

// rateSite prefers a site that already has the channel's viewers or joins, then
// one with spare backhaul. It is -Inf if site has no room for share viewers.
func (c *channelState) rateSite(site *steeringSite, share float64) float64 {
	if site.vacancy <= max(share-site.audience, 0) {
		return math.Inf(-1)
	}
	const tieBreakerRange = 0.01
	rating := math.Ceil(site.audience) - pressureWeight*site.pressure + tieBreakerRange*float64(xxhash.Sum64String(c.ID+"/"+site.Name))/math.MaxUint64
	if slices.Contains(c.steering.JoinSites, site.Name) {
		rating += steeringAudience / 2
	}
	return rating
}

// isLateVia reports whether a viewer near site could exceed the budget at target.
// At worst, the way between the two leads through the regional site.
func (f *Feed) isLateVia(site, target *Site) bool {
	detour := (site.RoundTrip + target.RoundTrip) / 2
	return f.computePlayout(f.Upstream+target.Transit+detour, getForm(f.Current)).computeLateShare(f.Channel.Budget-steeringMargin) > 0
}

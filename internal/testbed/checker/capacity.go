package checker

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// fullShare is the share of its capacity from which a site is full.
	fullShare = 0.9
	// loadDeviations standard deviations above its mean bound a site's offered load.
	loadDeviations = 3
)

// addCapacityLimits derives, second by second, when each site may be full, and the
// best rendition that its egress has room for. A site is full only at the lowest
// rendition, since it can lower renditions to admit more viewers.
func (h *health) addCapacityLimits(traffic *scenario.Traffic) {
	s := h.scenario
	var audiences []*scenario.Audience
	for index := range s.Viewers {
		audiences = append(audiences, s.NewAudience(index))
	}
	// displaced has, for each site, the most viewers that it has had to pass to others.
	// They stay there until their sessions end, so they are never more than its present viewers.
	loads, displaced := make([]float64, len(h.sites)), make([]float64, len(h.sites))
	capacities := make([]float64, len(h.sites))
	for at := time.Duration(0); at < s.Duration; at += time.Second {
		second, totalDisplaced := interval{at, at + time.Second}, 0.0
		// Sessions take a moment to end, so the last second's load outlasts the run.
		extent := second
		if second.to >= s.Duration {
			extent.to = scenario.Never
		}
		for index, site := range s.Topology.Sites {
			mean, bound := estimateLoad(audiences, index, second)
			loads[index] = bound
			capacities[index] = fullShare * h.getRunningShare(site, second) * s.GetSiteCapacity(site, traffic.SiteViewers[index])
			if h.sites[index].unhealthy.overlaps(second.from, second.to) {
				displaced[index] = max(displaced[index], bound)
			} else {
				displaced[index] = max(displaced[index], bound-capacities[index])
			}
			displaced[index] = min(displaced[index], bound)
			totalDisplaced += displaced[index]
			for rendition := 0; site.EgressMbps > 0 && rendition < limitLowestRendition && mean*s.GetMeanKbps(traffic.SiteViewers[index], rendition) > site.EgressMbps*1000; rendition++ {
				h.sites[index].egressLimits[rendition] = h.sites[index].egressLimits[rendition].with(second)
			}
		}
		for index, site := range s.Topology.Sites {
			described, load := &h.sites[index], loads[index]+totalDisplaced-displaced[index]
			if described.backhaulLimit >= limitAudioOnly || load >= capacities[index] {
				described.full = described.full.with(extent)
			}
			if site.EgressMbps > 0 && load*s.GetMeanKbps(traffic.SiteViewers[index], 0) >= fullShare*site.EgressMbps*1000 {
				described.egressBusy = described.egressBusy.with(extent)
			}
		}
	}
}

// estimateLoad returns the largest expected number of viewers whose home is site
// during a second, and an upper bound of the actual number.
func estimateLoad(audiences []*scenario.Audience, site int, second interval) (mean, bound float64) {
	var variance float64
	for _, audience := range audiences {
		firstMean, firstVariance := audience.EstimatePresent(site, second.from)
		lastMean, lastVariance := audience.EstimatePresent(site, second.to)
		mean, variance = mean+max(firstMean, lastMean), variance+max(firstVariance, lastVariance)
	}
	return mean, mean + loadDeviations*math.Sqrt(variance)
}

// getRunningShare returns the share of site's nodes that no fault acts on during a
// time. It is never 0, so that an infinite capacity stays infinite.
func (h *health) getRunningShare(site topology.Site, during interval) float64 {
	count := site.Nodes
	for index, node := range h.nodes {
		if node.Site == site.Name && h.nodeFaulty[index].overlaps(during.from, during.to) {
			count--
		}
	}
	return float64(max(count, 1)) / float64(site.Nodes)
}

// mayTurnAway reports whether the schedule lets the edge node at nodeIndex refuse
// a join of channel between from and to, or redirect it to another site.
func (c *Checker) mayTurnAway(nodeIndex int, channel scenario.Channel, from, to time.Duration) bool {
	site := c.siteOfNode[nodeIndex]
	return slices.ContainsFunc([]intervals{
		c.health.nodeFaulty[nodeIndex], c.health.sites[site].unhealthy, c.health.sites[site].full, c.getPath(site, channel, true).unhealthy,
	}, func(times intervals) bool { return times.overlaps(from, to) })
}

package placement

import (
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// An edge node that runs out of CPU time groups the frames of all channels alike, whatever their budgets. So
// a site keeps a reserve that only budgets may claim, and starts its new feeds in the form that they are worth.

const (
	// usableEdgeCPUShare of a site's CPU is planned. With Snapshot.CapacityBand it is the utilization
	// below which a node ends its own grouping of frames, which it starts at 81%.
	usableEdgeCPUShare = 0.73
	// cpuReserveShare of a site's CPU is not spent on delay that no budget needs, and neither is
	// what growthHorizon rounds of the audience's growth would take, up to maxReservedGrowth times the present use.
	cpuReserveShare, maxReservedGrowth = 0.08, 2
	// A form meets a budget if it leaves at most lateTolerance more of the viewing time late than single frames.
	lateTolerance = 0.05
	// overloadPrice, in viewer-milliseconds for each core, is what CPU time is worth at a site above its limit.
	overloadPrice = latePenalty / (1000 / frameDuration * chunkWriteCPU)
	// A burst of joins may take a site to maxBurstFeedCount feeds before moves could free the CPU time of their chunks.
	maxBurstFeedCount = 500
	// defaultUpstream is Feed.Upstream, in milliseconds, for the entry forms of a site that has measured no feed.
	defaultUpstream = 230
	// Entry forms cover the budgets up to maxEntryBudget, in steps of entryBudgetStep milliseconds.
	maxEntryBudget, entryBudgetStep = 2000, 25
)

// updateCPUReserve sets the reserve of the site's CPU and burstLoad. The cluster has channelCount channels.
func (s *siteState) updateCPUReserve(snapshot *Snapshot, channelCount int) {
	count := s.Viewers.Used
	s.viewerCount.update(count, smoothingWeight)
	// growth is the share by which the audience grows in a round, beyond what chance explains.
	growth := max(count-s.viewerCount.value-math.Sqrt(count)/3, 0) / smoothingLag / max(s.viewerCount.value, 1)
	cpu := &s.Resources[dimensionCPU]
	cpu.Reserve = min(cpuReserveShare*cpu.Limit+min(growthHorizon*growth, maxReservedGrowth)*cpu.Used, cpu.Limit)

	// An audience that has stopped growing shows how many feeds the site needs.
	if s.burstLoad = 0; cpu.Limit > 0 && (count == 0 || growth > 0) {
		feedCPU := snapshot.predictNewUse(&s.Site, &snapshot.NewFeed, 0)[dimensionCPU] + s.CPUFactor*pushViewerCPU
		s.burstLoad = float64(min(channelCount, maxBurstFeedCount)) * feedCPU / (usableEdgeCPUShare * cpu.Limit)
	}
}

// computeBudgetPrice returns the least price of a core at which a new feed of site buys no delay that its budget does not need.
func (s *Snapshot) computeBudgetPrice(site *Site) float64 {
	served := s.NewFeed.computeDemand(0)
	addedCPU := s.predictUse(site, &s.NewFeed, served, formChunks)[dimensionCPU] - s.predictUse(site, &s.NewFeed, served, formParts)[dimensionCPU]
	return floorSlack * (formParts.getFillTime() - formChunks.getFillTime()) / addedCPU
}

// predictNeededCPU returns the least CPU with which feed meets its budget, as far as any form does.
func (s *Snapshot) predictNeededCPU(site *Site, feed *Feed) float64 {
	needed := getForm(feed.Current)
	if feed.HasFixedForm && !feed.KeepForm {
		needed = feed.FixedForm
	} else if !feed.KeepForm {
		least := feed.predictLateShare(site, formFrames, feed.Channel.Budget)
		for _, form := range solverForms {
			if feed.predictLateShare(site, form, feed.Channel.Budget) <= least+lateTolerance {
				needed = form
			}
		}
	}
	return s.predictUse(site, feed, feed.computeDemand(feed.Current.RenditionCap), needed)[dimensionCPU]
}

// planCPU returns the CPU of site with the reserve that budgets leave counted as Base. While currentUse
// exceeds getMaxCPU, all that budgets leave is reserved: moves are scarce then, so each must free all it can.
func (s *Snapshot) planCPU(site *Site, currentUse float64) Resource {
	cpu := site.Resources[dimensionCPU]
	if cpu.Reserve > 0 {
		spare := cpu.getUsable() - s.CapacityBand*cpu.Limit
		for index := range site.Feeds {
			spare -= s.predictNeededCPU(site, &site.Feeds[index])
		}
		if currentUse <= s.getMaxCPU(site) {
			spare = min(spare, cpu.Reserve)
		}
		cpu.Base, cpu.Reserve = cpu.Base+max(spare, 0), 0
	}
	return cpu
}

// getMaxCPU returns the CPU that the feeds of site may use at most, for any reason.
func (s *Snapshot) getMaxCPU(site *Site) float64 {
	cpu := site.Resources[dimensionCPU]
	if cpu.Limit == 0 {
		return solver.Unlimited
	}
	return cpu.getUsable() + s.CapacityBand*cpu.Limit
}

// updateEntryForms sets the entry forms of each site from the price of its CPU.
func (p *Planner) updateEntryForms() {
	for index, site := range p.plannedSites {
		price := p.decision.getPrices(index)[dimensionCPU]
		// Feeds start faster than the solver can price them, so the price of a burst applies before it begins.
		if site.burstLoad > 1 {
			price = max(price, site.burstLoad*p.snapshot.computeBudgetPrice(&site.Site))
		}
		site.cpuPrice.update(price, smoothingWeight)
		site.cpuPrice.value = max(site.cpuPrice.value, price)
		switch {
		case p.testing.IsDisabled(SafeguardEntryForm):
			site.entryForms = nil
		case p.strategy != "":
			site.entryForms = listFixedEntryForms(p.strategy, &site.Site)
		default:
			site.entryForms = p.snapshot.chooseEntryForms(&site.Site, site.cpuPrice.value)
		}
	}
}

// chooseEntryForms returns the form that the solver would give a new feed with one viewer, if a core of site
// has price. It returns nil if that is always single frames.
func (s *Snapshot) chooseEntryForms(site *Site, price float64) plan.EntryForms {
	if price == 0 {
		return nil
	}
	forms, isStreamed := plan.EntryForms{}, true
	for region, feed := range describeTypicalFeeds(site, s.NewFeed) {
		served := feed.computeDemand(0)
		var steps []plan.BudgetStep
		for budget := int64(0); budget <= maxEntryBudget; budget += entryBudgetStep {
			best, leastCost := formFrames, math.Inf(1)
			for _, form := range solverForms {
				cost := form.getFillTime() + feed.rateLateness(site, form, float64(budget)) + price*s.predictUse(site, &feed, served, form)[dimensionCPU]
				if cost < leastCost {
					best, leastCost = form, cost
				}
			}
			if last := len(steps) - 1; last < 0 || best != (Form{steps[last].Cut, steps[last].ChunkMilliseconds}) {
				steps = append(steps, plan.BudgetStep{MinBudgetMilliseconds: budget, Cut: best.Cut, ChunkMilliseconds: best.ChunkMilliseconds})
			}
			isStreamed = isStreamed && best == formFrames
		}
		forms[region] = steps
	}
	if isStreamed {
		return nil
	}
	return forms
}

// describeTypicalFeeds returns template with the median delays of the site's feeds from each origin region, and of all under the empty string.
func describeTypicalFeeds(site *Site, template Feed) map[string]Feed {
	byRegion := map[string][]*Feed{}
	for index := range site.Feeds {
		if feed := &site.Feeds[index]; feed.Upstream > 0 {
			if byRegion[""] = append(byRegion[""], feed); feed.Channel.Region != "" {
				byRegion[feed.Channel.Region] = append(byRegion[feed.Channel.Region], feed)
			}
		}
	}
	template.Upstream = defaultUpstream
	typical := map[string]Feed{"": template}
	for region, feeds := range byRegion {
		findMedian := func(getValue func(*Feed) float64) float64 {
			values := make([]float64, len(feeds))
			for index, feed := range feeds {
				values[index] = getValue(feed)
			}
			slices.Sort(values)
			return values[len(values)/2]
		}
		template.Upstream = findMedian(func(feed *Feed) float64 { return feed.Upstream - feed.Jitter })
		template.Surge = findMedian(func(feed *Feed) float64 { return feed.Surge })
		template.Lead = findMedian(func(feed *Feed) float64 { return feed.Lead })
		template.LastMileRoundTrip = findMedian(func(feed *Feed) float64 { return feed.LastMileRoundTrip })
		typical[region] = template
	}
	return typical
}

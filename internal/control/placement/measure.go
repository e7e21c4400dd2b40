package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const (
	// smoothingWeight is the weight of one round in each average.
	smoothingWeight = 0.2
	// An average trails a constant growth by smoothingLag rounds.
	smoothingLag = (1 - smoothingWeight) / smoothingWeight
	// forecastHorizon is the time from a move until its forecast is checked.
	forecastHorizon = 15 * time.Second
	// settlingTime covers an announced change of form, and the time for which players remember earlier arrivals.
	settlingTime = 8 * time.Second
)

// measure updates every estimate from the current reports and sets p.snapshot.
func (p *Planner) measure(now time.Time, inputs Inputs, result *RoundResult) {
	weight := smoothingWeight
	if p.testing.IsDisabled(SafeguardSmoothing) {
		weight = 1
	}
	regionalCPU := p.collectSamples(now, inputs.Members)
	p.applyReservations(now, inputs)
	for _, site := range p.sites {
		site.feeds = site.feeds[:0]
		if site.isReporting() {
			site.updateLink(now, weight, !p.testing.IsDisabled(SafeguardLinkDamping))
		}
	}
	p.removeExpiredFeeds(now)
	slices.SortFunc(p.sortedChannels, func(a, b *channelState) int { return cmp.Compare(a.ID, b.ID) })
	for _, channel := range p.sortedChannels {
		p.updateChannel(now, channel, inputs, weight, result)
	}

	snapshot := &Snapshot{StageCosts: p.updateStageCosts(weight), NewFeed: p.describeNewFeed()}
	p.regionalCPU.update(regionalCPU.Used, weight)
	regionalCPU.Used, regionalCPU.Base = p.regionalCPU.value, p.regionalCPU.value
	p.plannedSites = nil
	var predictionError ratio
	for _, name := range slices.Sorted(maps.Keys(p.sites)) {
		site := p.sites[name]
		if !site.isReporting() {
			continue
		}
		site.updateFault()
		site.updateTransit(weight)
		site.updateLeads(now, weight)
		site.Feeds = site.Feeds[:0]
		for _, feed := range site.feeds {
			feed.describe(&site.Site)
			site.Feeds = append(site.Feeds, feed.Feed)
			p.checkPrediction(now, site, feed, &predictionError)
		}
		site.updateResiduals(now)
		regionalCPU.Base = max(regionalCPU.Base-site.calibrate(snapshot, weight), 0)
		if growth := site.updateGrowth(); !p.testing.IsDisabled(SafeguardReserve) {
			snapshot.setReserve(&site.Site, growth)
			site.updateCPUReserve(snapshot, inputs.ChannelCount)
		}
		snapshot.Sites, p.plannedSites = append(snapshot.Sites, site.Site), append(p.plannedSites, site)
	}
	p.predictionError.update(predictionError.get(), weight)
	snapshot.RegionalCPU = regionalCPU
	p.snapshot, p.measuredAt = snapshot, now
}

func (p *Planner) applyReservations(now time.Time, inputs Inputs) {
	for _, reservation := range inputs.Policy.Reservations {
		// Earlier releases stored reservations that Validate rejects.
		if !reservation.isInEffect(now) || reservation.Validate() != nil {
			continue
		}
		sites := reservation.Sites
		if len(sites) == 0 {
			for _, node := range inputs.Members.WithRole(cluster.RoleEdge) {
				sites = append(sites, node.Site)
			}
			slices.Sort(sites)
			sites = slices.Compact(sites)
		}
		for _, site := range sites {
			if p.sites[site] == nil {
				continue
			}
			feed := p.ensureFeed(reservation.Channel, site)
			feed.reservedViewers, feed.reportedAt, feed.isPlaced = float64(reservation.Viewers)/float64(len(sites)), now, true
			if !feed.channel.hasMeasuredLadder {
				feed.Channel.Ladder = buildLadder(reservation.LadderKbps)
			}
		}
	}
}

// updateChannel updates channel and its feeds, and adds the live feeds to their sites.
func (p *Planner) updateChannel(now time.Time, channel *channelState, inputs Inputs, weight float64, result *RoundResult) {
	channel.update(weight)
	record, pin := inputs.FindChannel(channel.ID)
	channel.Budget, channel.pin, channel.SiteCount = toMilliseconds(cluster.DefaultBudget), cmp.Or(pin, inputs.Policy.Pin), 0
	if record != nil {
		channel.Budget, channel.Priority = toMilliseconds(cmp.Or(record.Budget, cluster.DefaultBudget)), record.Priority
		channel.Region, channel.IsImmediate = record.Region, record.GetRelease() == cluster.ReleaseImmediate
	}
	hasMoved := false
	for _, feed := range channel.feeds {
		if site := p.sites[feed.siteName]; site.isReporting() && feed.reportedAt.Equal(now) {
			if !feed.audience.hasSample {
				site.sample.startedFeeds++
			}
			moved, reversed := feed.observeActive(now)
			feed.update(weight, site.sample.congested)
			feed.playback.update(now, feed.sample.Viewers, feed.findShortfall(site))
			site.feeds = append(site.feeds, feed)
			channel.SiteCount++
			hasMoved = hasMoved || moved
			if channel.pin.appliesTo(site.Name) {
				// Neither the move to a pin nor the return from it is a reversal.
				clear(feed.leftAt)
			} else if reversed {
				result.ObservedReversals++
			}
		} else {
			feed.audience, feed.active, feed.playback = average{}, nil, feedPlayback{}
		}
	}
	if hasMoved {
		result.ObservedMoves++
	}
	if channel.SiteCount > 0 {
		result.ChannelCount++
	}
}

// updateStageCosts learns each stage's CPU per track from the sites that run it.
func (p *Planner) updateStageCosts(weight float64) (costs [plan.StageCount]float64) {
	var measured [plan.StageCount]ratio
	for _, site := range p.sites {
		for _, feed := range site.feeds {
			for stage, tracks := range feed.countStageTracks(feed.computeDemand(feed.Current.RenditionCap), feed.Current.Cut) {
				if duration := feed.sample.StageTime[stage]; duration > 0 && tracks >= 1 {
					measured[stage].add(duration.Seconds(), tracks)
				}
			}
		}
	}
	for stage := range costs {
		if measured[stage].denominator > 0 {
			p.stageCosts[stage].update(measured[stage].get(), weight/2)
		}
		costs[stage] = cmp.Or(p.stageCosts[stage].value, defaultStageCosts[stage])
	}
	return costs
}

// checkPrediction adds the error of the model for the feed's current cut to
// total, and checks the forecast that led to its last move once that is due.
func (p *Planner) checkPrediction(now time.Time, site *siteState, feed *feedState, total *ratio) {
	if feed.sample.ReadyAge.Count == 0 {
		return
	}
	measured := feed.readyAge.estimateP99()
	total.add(math.Abs(feed.Upstream+site.Transit-measured), 1)
	if feed.forecast > 0 && now.Sub(feed.movedAt) >= forecastHorizon {
		const forecastWeight = 0.02
		p.forecastError.update(math.Abs(feed.forecast-measured), forecastWeight)
		feed.forecast = 0
	}
}

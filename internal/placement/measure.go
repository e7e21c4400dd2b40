package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/plan"
)

const (
	// reportLifetime is how long a node's last report counts as current.
	reportLifetime = 2500 * time.Millisecond
	// A feed that has ended keeps its placement for minFeedLifetime, or for up to
	// maxFeedLifetime if it dwells or a node of its site does not report.
	minFeedLifetime = 3 * time.Second
	maxFeedLifetime = 60 * time.Second
	// smoothingWeight is the weight of one round in each average.
	smoothingWeight = 0.2
	// forecastHorizon is the time from a move until its forecast is checked.
	forecastHorizon = 15 * time.Second
)

type receivedReport struct {
	*plan.Report
	time time.Time
}

// Observe stores a node's report for the next rounds, in place of its previous one.
func (p *Planner) Observe(now time.Time, node string, report *plan.Report) {
	p.reports[node] = receivedReport{report, now}
}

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
	slices.SortFunc(p.sortedChannels, func(a, b *channelState) int { return cmp.Compare(a.ID, b.ID) })
	for _, channel := range p.sortedChannels {
		p.updateChannel(now, channel, inputs, weight, result)
	}
	p.sortedChannels = slices.DeleteFunc(p.sortedChannels, func(channel *channelState) bool { return len(channel.feeds) == 0 })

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
		site.updateTransit(weight)
		site.updateSwitchRate(weight)
		site.Feeds = site.Feeds[:0]
		for _, feed := range site.feeds {
			feed.describe(&site.Site)
			site.Feeds = append(site.Feeds, feed.Feed)
			p.checkPrediction(now, site, feed, &predictionError)
		}
		regionalCPU.Base = max(regionalCPU.Base-site.calibrate(snapshot, weight), 0)
		if growth := site.updateGrowth(); !p.testing.IsDisabled(SafeguardReserve) {
			snapshot.setReserve(&site.Site, growth)
		}
		snapshot.Sites, p.plannedSites = append(snapshot.Sites, site.Site), append(p.plannedSites, site)
	}
	p.predictionError.update(predictionError.get(), weight)
	snapshot.RegionalCPU = regionalCPU
	p.snapshot = snapshot
}

// collectSamples merges the current reports into the samples of sites, channels
// and feeds, and returns the regional nodes' CPU.
func (p *Planner) collectSamples(now time.Time, members *cluster.Members) (regionalCPU Resource) {
	maps.DeleteFunc(p.reports, func(_ string, report receivedReport) bool {
		return now.Sub(report.time) > reportLifetime || report.Interval <= 0
	})
	for _, site := range p.sites {
		site.sample = siteSample{}
	}
	for _, channel := range p.sortedChannels {
		channel.sample = plan.ChannelReport{}
		for _, feed := range channel.feeds {
			feed.sample, feed.reservedViewers = plan.ChannelReport{}, 0
		}
	}
	for _, node := range members.InRegion(cluster.RoleEdge, p.region) {
		site := p.sites[node.Site]
		if site == nil {
			site = &siteState{Site: Site{Name: node.Site, BackhaulFactor: 1}, burstDelay: defaultBurstDelay}
			if rule, found := p.plan.EntryRules[node.Site]; found {
				site.entryRule = &rule
			}
			p.sites[node.Site] = site
		}
		site.sample.nodeCount++
		// The backhaul is the site's, so it does not shrink with a lost node.
		site.sample.limits[dimensionBackhaul] += float64(node.Capacity.BackhaulBitsPerSecond)
		if report, found := p.reports[node.Name]; found {
			p.collectEdgeReport(now, members, node, report.Report)
		}
	}
	maps.DeleteFunc(p.sites, func(_ string, site *siteState) bool { return site.sample.nodeCount == 0 })
	for _, node := range members.InRegion(cluster.RoleRegional, p.region) {
		report, found := p.reports[node.Name]
		if !found {
			continue
		}
		regionalCPU.Limit += node.Capacity.CPUCores
		regionalCPU.Used += report.CPUTime.Seconds() / report.Interval.Seconds()
		for _, link := range report.Links {
			if peer, _ := members.FindNode(link.Peer); link.Congested && p.sites[peer.Site] != nil {
				p.sites[peer.Site].sample.congested = true
			}
		}
		for id, channelReport := range report.Channels {
			if channel := p.channels[id]; channel != nil {
				mergeReport(&channel.sample, channelReport)
				addStageTime(&channel.sample, channelReport, report.Interval.Seconds())
			}
		}
	}
	return regionalCPU
}

func (p *Planner) collectEdgeReport(now time.Time, members *cluster.Members, node cluster.Node, report *plan.Report) {
	site := p.sites[node.Site]
	sample, seconds := &site.sample, report.Interval.Seconds()
	sample.reportCount++
	sample.degraded = sample.degraded || report.Degraded
	sample.limits[dimensionCPU] += node.Capacity.CPUCores
	sample.limits[dimensionMemory] += float64(node.Capacity.MemoryBytes)
	sample.used[dimensionCPU] += report.CPUTime.Seconds() / seconds
	sample.viewers.Limit += float64(node.Capacity.Viewers)
	sample.egress.Limit += float64(node.Capacity.EgressBitsPerSecond)
	sample.used[dimensionMemory] += float64(report.MemoryBytes)
	feeds, feedCounts := p.feeds[site.Name], map[string]float64{}
	for id, channelReport := range report.Channels {
		feed := feeds[id]
		if feed == nil {
			feed = p.ensureFeed(id, site.Name)
		}
		feed.reportedAt = now
		mergeReport(&feed.sample, channelReport)
		addStageTime(&feed.sample, channelReport, seconds)
		if channelReport.Upstream != "" {
			feedCounts[channelReport.Upstream]++
		}
		for track, count := range &channelReport.Viewers {
			sample.viewers.Used += float64(count)
			sample.egress.Used += float64(count * channelReport.Bitrates[track])
		}
	}
	for _, link := range report.Links {
		sample.used[dimensionBackhaul] += float64(link.ReceivedBytes) * 8 / seconds
		// An unused link to the region has a small weight, which counts at an idle site.
		linkWeight := feedCounts[link.Peer]
		if peer, _ := members.FindNode(link.Peer); peer.Site == p.region {
			linkWeight += 1e-3
		}
		sample.roundTrip.add(linkWeight*toMilliseconds(link.RoundTrip), linkWeight)
	}
}

// ensureFeed returns the state of a feed, which starts at what the plan says.
func (p *Planner) ensureFeed(id, site string) *feedState {
	channel := p.channels[id]
	if channel == nil {
		channel = &channelState{Channel: Channel{ID: id}, steering: p.plan.Channels[id].Steering}
		p.channels[id], p.sortedChannels = channel, append(p.sortedChannels, channel)
	}
	feed := p.feeds[site][id]
	if feed == nil {
		_, hasEntryCap := p.plan.FindEntryRule(id, site)
		feed = &feedState{channel: channel, siteName: site, Feed: Feed{Channel: &channel.Channel, Current: p.plan.Lookup(id, site)}, isPlaced: !hasEntryCap}
		if p.feeds[site] == nil {
			p.feeds[site] = map[string]*feedState{}
		}
		p.feeds[site][id], channel.feeds = feed, append(channel.feeds, feed)
	}
	return feed
}

func (p *Planner) applyReservations(now time.Time, inputs Inputs) {
	for _, reservation := range inputs.Policy.Reservations {
		if !reservation.isInEffect(now) {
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
			if feed.Channel.Ladder == nil {
				feed.Channel.Ladder = buildLadder(reservation.LadderKbps)
			}
		}
	}
}

// updateChannel updates channel and its feeds, adds the live feeds to their
// sites, and forgets what has expired.
func (p *Planner) updateChannel(now time.Time, channel *channelState, inputs Inputs, weight float64, result *RoundResult) {
	channel.feeds = slices.DeleteFunc(channel.feeds, func(feed *feedState) bool {
		hasExpired := feed.hasExpired(now, p.sites[feed.siteName])
		if hasExpired {
			delete(p.feeds[feed.siteName], channel.ID)
		}
		return hasExpired
	})
	channel.update(weight)
	record, pin := inputs.FindChannel(channel.ID)
	channel.Budget, channel.pin, channel.SiteCount = toMilliseconds(cluster.DefaultBudget), cmp.Or(pin, inputs.Policy.Pin), 0
	if record != nil {
		channel.Budget, channel.Priority = toMilliseconds(cmp.Or(record.Budget, cluster.DefaultBudget)), record.Priority
	}
	hasMoved := false
	for _, feed := range channel.feeds {
		if site := p.sites[feed.siteName]; site.isReporting() && feed.reportedAt.Equal(now) {
			if !feed.audience.hasSample {
				site.sample.startedFeeds++
			}
			moved, reversed := feed.observeActive(now)
			feed.update(weight, site.sample.congested)
			site.feeds = append(site.feeds, feed)
			channel.SiteCount++
			hasMoved = hasMoved || moved
			if reversed && !channel.pin.appliesTo(site.Name) {
				result.ObservedReversals++
			}
		} else {
			feed.audience, feed.active = average{}, nil
		}
	}
	if hasMoved {
		result.ObservedMoves++
	}
	if channel.SiteCount > 0 {
		result.ChannelCount++
	}
	if len(channel.feeds) == 0 {
		delete(p.channels, channel.ID)
	}
}

// hasExpired reports whether f is forgotten, so that it starts again by the entry rule.
func (f *feedState) hasExpired(now time.Time, site *siteState) bool {
	idleTime := now.Sub(f.reportedAt)
	return site == nil || site.isReporting() && idleTime > maxFeedLifetime ||
		site.isFullyReporting() && idleTime > minFeedLifetime && now.Sub(f.movedAt) > dwellTime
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
	total.add(math.Abs(feed.Upstream+site.Transit[feed.Current.Cut]-measured), 1)
	if feed.forecast > 0 && now.Sub(feed.movedAt) >= forecastHorizon {
		const forecastWeight = 0.02
		p.forecastError.update(math.Abs(feed.forecast-measured), forecastWeight)
		feed.forecast = 0
	}
}

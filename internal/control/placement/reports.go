package placement

import (
	"cmp"
	"maps"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// reportLifetime is how long a node's last report counts as current.
const reportLifetime = 2500 * time.Millisecond

type receivedReport struct {
	*plan.Report
	time time.Time
}

// Observe stores a node's report for the next rounds, in place of its previous one.
func (p *Planner) Observe(now time.Time, node string, report *plan.Report) {
	p.reports[node] = receivedReport{report, now}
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
			feed.sample, feed.reservedViewers, feed.NodeCount = plan.ChannelReport{}, 0, 0
		}
	}
	for _, node := range members.InRegion(cluster.RoleEdge, p.region) {
		site := p.sites[node.Site]
		if site == nil {
			site = &siteState{Site: Site{Name: node.Site, BackhaulFactor: 1, CPUFactor: 1}, entryForms: p.plan.EntryForms[node.Site]}
			if rule, found := p.plan.EntryRules[node.Site]; found {
				site.entryRule = &rule
			}
			p.sites[node.Site] = site
		}
		if site.sample.nodeCount++; node.Draining {
			site.sample.drainingCount++
		}
		// The backhaul is the site's, so it does not shrink with a lost node.
		site.sample.limits[dimensionBackhaul] += float64(node.Capacity.BackhaulBitsPerSecond)
		if report, found := p.reports[node.Name]; found {
			p.collectEdgeReport(now, members, node, report.Report)
		}
	}
	maps.DeleteFunc(p.sites, func(_ string, site *siteState) bool { return site.sample.nodeCount == 0 })
	p.sheddingNodeCount = 0
	for _, node := range members.InRegion(cluster.RoleRegional, p.region) {
		report, found := p.reports[node.Name]
		if !found {
			continue
		}
		if report.Degraded {
			p.sheddingNodeCount++
		}
		regionalCPU.Limit += findCPULimit(node, report.Report)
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

// findCPULimit returns the declared cores of node, or else those that it reports.
func findCPULimit(node cluster.Node, report *plan.Report) float64 {
	return cmp.Or(node.Capacity.CPUCores, float64(report.CoreCount))
}

func (p *Planner) collectEdgeReport(now time.Time, members *cluster.Members, node cluster.Node, report *plan.Report) {
	site := p.sites[node.Site]
	sample, seconds := &site.sample, report.Interval.Seconds()
	sample.reportCount++
	sample.degraded = sample.degraded || report.Degraded
	sample.limits[dimensionCPU] += findCPULimit(node, report)
	sample.limits[dimensionMemory] += float64(node.Capacity.MemoryBytes)
	sample.used[dimensionCPU] += report.CPUTime.Seconds() / seconds
	sample.writeInterval.add(toMilliseconds(report.WriteInterval), 1)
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
		feed.NodeCount++
		feed.playback.addReports(now, channelReport.Players)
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

// mergeReport adds report, which is from the same round, to total.
func mergeReport(total, report *plan.ChannelReport) {
	for track := range total.Viewers {
		total.Viewers[track] += report.Viewers[track]
		total.Bitrates[track] = max(total.Bitrates[track], report.Bitrates[track])
	}
	total.HLSViewers += report.HLSViewers
	total.Shortfall = max(total.Shortfall, report.Shortfall)
	total.LastMileRoundTrip = max(total.LastMileRoundTrip, report.LastMileRoundTrip)
	total.PlayerBuffer = max(total.PlayerBuffer, report.PlayerBuffer)
	if report.Upstream != "" {
		total.Upstream, total.Active, total.Moving = report.Upstream, report.Active, report.Moving
	}
	total.Uplink.Merge(report.Uplink)
	total.SavedAge.Merge(report.SavedAge)
	total.RelayAge.Merge(report.RelayAge)
	total.ReadyAge.Merge(report.ReadyAge)
	total.EntryAge.Merge(report.EntryAge)
	total.PlaylistAge.Merge(report.PlaylistAge)
	total.ChunkAge.Merge(report.ChunkAge)
}

// addStageTime adds the stage times of report, which covers seconds, as times per second.
func addStageTime(total, report *plan.ChannelReport, seconds float64) {
	for stage, duration := range report.StageTime {
		total.StageTime[stage] += time.Duration(float64(duration) / seconds)
	}
}

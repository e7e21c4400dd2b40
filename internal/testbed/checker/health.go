package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// audioCPUShare is the part of a regional node's CPU time that audio takes in shows with three renditions.
const audioCPUShare = 0.25

// path is what the scenario's schedule says about the way from a host to a viewer.
type path struct {
	// unhealthy is when a fault is on the path, or the path recovers from one.
	unhealthy intervals
	// followerUnhealthy is the same for a follower through which the media may pass. It explains a gap, and excuses nothing else.
	followerUnhealthy intervals
	// noVideo is when the lowest rendition has no path, and noAudio when twice
	// the audio bitrate has none.
	noVideo, noAudio intervals
	limits           []renditionLimit
	// hostAbsent is when the host sends nothing or is cut off from the other regions. A fault
	// of the regional nodes is not part of it: a cluster that cannot listen must not end a show.
	hostAbsent intervals
}

// renditionLimit is the best rendition that a capped link has room for.
type renditionLimit struct {
	interval
	rendition int
}

// The rendition limits from the lowest rendition of any ladder down.
const (
	limitLowestRendition = media.MaxRenditions - 1 + iota
	limitAudioOnly
	limitNothing
)

func (p *path) addLimit(during interval, rendition int) {
	if rendition >= limitAudioOnly {
		p.noVideo = p.noVideo.with(during)
	}
	if rendition == limitNothing {
		p.noAudio = p.noAudio.with(during)
	}
	if rendition > 0 {
		p.limits = append(slices.Clip(p.limits), renditionLimit{during, rendition})
	}
}

// findBestRendition returns the best rendition that the path has room for at a time.
func (p *path) findBestRendition(at time.Duration) (rendition int) {
	for _, limit := range p.limits {
		if limit.from <= at && at < limit.to {
			rendition = max(rendition, limit.rendition)
		}
	}
	return rendition
}

// findLimit returns the best rendition that fits in kbps. getTotal returns the
// traffic of the link if each channel of a group needs getKbps.
func findLimit(kbps float64, getTotal func(getKbps func(*scenario.ChannelGroup) float64) float64) int {
	for rendition := range media.MaxRenditions {
		if getTotal(func(group *scenario.ChannelGroup) float64 { return group.GetKbps(rendition) }) <= kbps {
			return rendition
		}
	}
	if 2*getTotal(func(group *scenario.ChannelGroup) float64 { return group.AudioKbps }) <= kbps {
		return limitAudioOnly
	}
	return limitNothing
}

func findOwnLimit(kbps float64, group *scenario.ChannelGroup) int {
	return findLimit(kbps, func(getKbps func(*scenario.ChannelGroup) float64) float64 { return getKbps(group) })
}

// health derives paths from the scenario alone, never from the system's reports.
type health struct {
	scenario *scenario.Scenario
	nodes    []topology.Node
	faults   []locatedFault
	sites    []siteHealth
	// nodeDown is when each node does not answer viewers, and nodeFaulty when any fault is on it.
	nodeDown, nodeFaulty []intervals
	// multipleLoss is when two regional sites are lost at once.
	multipleLoss intervals
}

type locatedFault struct {
	scenario.Fault
	interval
	// sites and peerSites are the sites with a regional or edge node in Target and Peer.
	sites, peerSites map[string]bool
	// limit is the best rendition that a capped link or disk has room for.
	limit int
}

type siteHealth struct {
	// unhealthy is when a fault is on the site or on its region's regional site.
	unhealthy intervals
	// full is when the offered load can reach the site's capacity, and egressBusy
	// when it can fill the site's egress at the top rendition.
	full, egressBusy intervals
	// backhaulLimit is the result of findLimit for the site's backhaul.
	backhaulLimit int
	// egressLimits has, for each rendition, when the site's egress has no room for it.
	egressLimits [limitLowestRendition]intervals
}

func newHealth(s *scenario.Scenario) *health {
	h := &health{scenario: s, nodes: s.Topology.ListNodes()}
	h.nodeDown, h.nodeFaulty = make([]intervals, len(h.nodes)), make([]intervals, len(h.nodes))
	traffic := s.EstimateTraffic()
	for _, fault := range s.Faults {
		h.addFault(fault, traffic)
	}
	for _, site := range s.Topology.Sites {
		h.sites = append(h.sites, h.describeSite(site, traffic))
	}
	h.addCapacityLimits(traffic)
	return h
}

func (h *health) addFault(fault scenario.Fault, traffic *scenario.Traffic) {
	if fault.Kind == scenario.FaultClock {
		return
	}
	located := locatedFault{Fault: fault, interval: interval{fault.At, fault.End()}, sites: h.findSites(fault.Target), peerSites: h.findSites(fault.Peer)}
	if kbps := traffic.GetCapKbps(fault); kbps > 0 {
		located.limit = findLimit(kbps, func(getKbps func(*scenario.ChannelGroup) float64) float64 {
			return traffic.EstimateKbps(fault, getKbps)
		})
	}
	if fault.WriteMbps+fault.WriteShare > 0 && fault.Target == scenario.NewTarget(scenario.TargetRole, string(cluster.RoleRegional)) {
		located.limit = h.findDiskLimit(fault)
	}
	if located.isSlowTier() {
		located.limit = limitLowestRendition
		if fault.CPUShare < 2*audioCPUShare {
			located.limit = limitAudioOnly
		}
	}
	for index, node := range h.nodes {
		if !fault.Target.Contains(node.Node) {
			continue
		}
		during := interval{fault.At, fault.End() + recoveryTime}
		if h.nodeFaulty[index] = h.nodeFaulty[index].with(during); fault.StopsNodes() {
			h.nodeDown[index] = h.nodeDown[index].with(during)
		}
	}
	for _, earlier := range h.faults {
		overlap := interval{max(earlier.from, located.from), min(earlier.to, located.to)}
		if overlap.from < overlap.to && h.countLostRegions(earlier, located) > 1 {
			h.multipleLoss = h.multipleLoss.with(overlap)
		}
	}
	if h.countLostRegions(located) > 1 {
		h.multipleLoss = h.multipleLoss.with(located.interval)
	}
	h.faults = append(h.faults, located)
}

// findDiskLimit returns the best rendition that every disk has the throughput for,
// with all below it. A fault on fewer disks leaves other replicas, and so no limit.
func (h *health) findDiskLimit(fault scenario.Fault) (limit int) {
	for _, region := range h.scenario.Topology.Regions {
		fits := func(getKbps func(*scenario.ChannelGroup) float64) bool {
			return h.scenario.EstimateDiskKbps(region, getKbps) <= h.scenario.GetWriteCapKbps(fault, region)
		}
		for limit < limitAudioOnly && !fits(func(group *scenario.ChannelGroup) float64 { return group.GetSavedKbps(limit) }) {
			limit++
		}
		if limit == limitAudioOnly && !fits(func(group *scenario.ChannelGroup) float64 { return 2 * group.AudioKbps }) {
			return limitNothing
		}
	}
	return limit
}

func containsAny(set map[string]bool, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return set[name] })
}

// touches reports whether any of sites is at either end of f.
func (f locatedFault) touches(sites ...string) bool {
	return containsAny(f.sites, sites) || containsAny(f.peerSites, sites)
}

// isLoss reports whether the target is unreachable, as opposed to slow.
func (f locatedFault) isLoss() bool {
	return f.StopsNodes() || f.Kind == scenario.FaultPartition && f.Peer == ""
}

// isSlowNode reports whether f takes CPU time from a single node, whose work must then move to others.
func (f locatedFault) isSlowNode() bool {
	kind, _ := f.Target.Split()
	return f.SlowsNodes() && kind == scenario.TargetNode
}

// isSlowTier reports whether f leaves every regional node less CPU time than it needs.
func (f locatedFault) isSlowTier() bool {
	return f.CPUShare > 0 && f.CPUShare < 1 && f.Target == scenario.NewTarget(scenario.TargetRole, string(cluster.RoleRegional))
}

// listUnhealthy returns when f makes a path unhealthy. If other nodes can replace
// lost or slow ones, that is only the failover, and the move back after their return.
func (f locatedFault) listUnhealthy(isReplaceable bool) []interval {
	if isReplaceable && (f.isLoss() || f.isSlowNode()) {
		return []interval{{f.from, f.from + recoveryTime}, {f.to, f.to + recoveryTime}}
	}
	return []interval{{f.from, f.to + recoveryTime}}
}

// countLostRegions counts a regional site as lost if any of its regional nodes is.
func (h *health) countLostRegions(faults ...locatedFault) (count int) {
	for _, region := range h.scenario.Topology.Regions {
		if slices.ContainsFunc(faults, func(fault locatedFault) bool { return fault.isLoss() && fault.sites[region.Name] }) {
			count++
		}
	}
	return count
}

// findSites leaves out controllers and registry nodes: their loss excuses nothing.
func (h *health) findSites(target scenario.Target) map[string]bool {
	sites := map[string]bool{}
	for _, node := range h.nodes {
		if (node.Role == cluster.RoleRegional || node.Role == cluster.RoleEdge) && target.Contains(node.Node) {
			sites[node.Site] = true
		}
	}
	if kind, id := target.Split(); kind == scenario.TargetOrigin {
		for _, channel := range h.scenario.ListChannels() {
			sites[channel.Region] = sites[channel.Region] || channel.ID == id
		}
	}
	return sites
}

func (h *health) describeSite(site topology.Site, traffic *scenario.Traffic) siteHealth {
	var described siteHealth
	for _, fault := range h.faults {
		if fault.touches(site.Name, site.Region) {
			kind, _ := fault.Target.Split()
			isReplaceable := !fault.touches(site.Name) || kind == scenario.TargetNode && site.Nodes > 1
			described.unhealthy = described.unhealthy.with(fault.listUnhealthy(isReplaceable)...)
		}
	}
	if site.BackhaulMbps > 0 {
		backhaul := scenario.Fault{Target: scenario.NewTarget(scenario.TargetSite, site.Name)}
		described.backhaulLimit = findLimit(site.BackhaulMbps*1000, func(getKbps func(*scenario.ChannelGroup) float64) float64 {
			return traffic.EstimateKbps(backhaul, getKbps)
		})
	}
	return described
}

// derivePath returns the path from channel's host to the edge site at siteIndex.
// A viewer that is not singleSite has a path while any other site works.
func (h *health) derivePath(siteIndex int, channel scenario.Channel, singleSite bool) *path {
	site, p := h.scenario.Topology.Sites[siteIndex], &path{}
	always := interval{-scenario.Never, scenario.Never}
	p.addLimit(always, h.sites[siteIndex].backhaulLimit)
	for rendition, times := range h.sites[siteIndex].egressLimits {
		for _, during := range times {
			p.addLimit(during, rendition+1)
		}
	}
	origins, followers := []string{channel.Region}, h.scenario.ListFollowerRegions(channel.Region)
	feedingFollower := h.findFeedingFollower(site.Region, channel.Region, followers)
	for _, fault := range h.faults {
		if fault.Kind == scenario.FaultPartition && fault.Peer == "" && fault.Target == scenario.NewTarget(scenario.TargetRegion, channel.Region) {
			p.hostAbsent = p.hostAbsent.with(interval{fault.from, fault.to + recoveryTime})
		}
		isAtViewer, isAtOrigin := fault.touches(site.Name, site.Region), fault.touches(origins...)
		ends := slices.Concat([]string{site.Name, site.Region, channel.Region}, followers)
		if fault.Peer != "" && (!containsAny(fault.sites, ends) || !containsAny(fault.peerSites, ends)) {
			continue
		}
		if !isAtViewer && !isAtOrigin {
			if fault.touches(feedingFollower) {
				p.followerUnhealthy = p.followerUnhealthy.with(fault.listUnhealthy(true)...)
			}
			continue
		}
		limit := h.findFaultLimit(fault, site, channel, singleSite)
		isReplaceable := limit != limitNothing
		if fault.isSlowNode() {
			isReplaceable = !fault.touches(site.Name) || site.Nodes > 1
		}
		p.unhealthy = p.unhealthy.with(fault.listUnhealthy(isReplaceable)...)
		if isAtOrigin && len(origins) == 1 {
			origins = append(origins, followers...)
		}
		p.addLimit(fault.interval, limit)
	}
	for _, during := range h.multipleLoss {
		p.unhealthy = p.unhealthy.with(interval{during.from, during.to + recoveryTime})
		p.addLimit(during, limitNothing)
	}
	addHostEvents(p, channel.Group)
	return p
}

// findFeedingFollower returns the follower's region from which docs/reference/distribution.md
// routes a channel to viewerRegion, or "" if it routes it from the origin.
func (h *health) findFeedingFollower(viewerRegion, origin string, followers []string) string {
	const maxOriginDetour = 70 * time.Millisecond
	getRoundTrip := func(region string) time.Duration { return h.scenario.Topology.RoundTrip(viewerRegion, region) }
	nearest := slices.MinFunc(followers, func(a, b string) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
	if nearest != viewerRegion && getRoundTrip(origin)-getRoundTrip(nearest) <= maxOriginDetour {
		return ""
	}
	return nearest
}

// findFaultLimit returns the rendition limit that a fault on the path imposes. A
// fault that leaves another route free leaves a path for the lowest rendition.
func (h *health) findFaultLimit(fault locatedFault, site topology.Site, channel scenario.Channel, singleSite bool) int {
	switch {
	case h.hasDetour(fault, site, channel, singleSite):
		return min(fault.limit, limitLowestRendition)
	case fault.isLoss():
		return limitNothing
	}
	return fault.limit
}

// hasDetour reports whether the host can save its parts, and the viewer receive
// them, without the links or nodes that fault acts on.
func (h *health) hasDetour(fault locatedFault, site topology.Site, channel scenario.Channel, singleSite bool) bool {
	if kind, _ := fault.Peer.Split(); fault.Peer != "" && kind != scenario.TargetRole {
		return true
	}
	if fault.Kind == scenario.FaultSlowDisk && fault.limit > 0 || fault.isSlowTier() {
		return false
	}
	kind, name := fault.Target.Split()
	// A partition in one direction also stops the acknowledgements of the other.
	limitsInbound := fault.isLoss() || fault.Direction != scenario.DirectionOutbound
	limitsOutbound := fault.isLoss() || fault.Direction != scenario.DirectionInbound
	// Hosts and viewers are inside their region, and so behind its links.
	isRegionEnclosed := fault.IsLinkFault() && kind == scenario.TargetRegion &&
		(name == site.Region && limitsInbound || name == channel.Region && limitsOutbound)
	isSiteEnclosed := fault.sites[site.Name] && limitsInbound && (singleSite || len(h.scenario.Topology.Sites) == 1 || kind == scenario.TargetRole) &&
		(kind != scenario.TargetNode || site.Nodes == 1)
	return !isRegionEnclosed && !isSiteEnclosed
}

func addHostEvents(p *path, group *scenario.ChannelGroup) {
	if group.Network.Kbps > 0 {
		p.addLimit(interval{-scenario.Never, scenario.Never}, findOwnLimit(group.Network.Kbps, group))
	}
	for _, event := range group.Events {
		during, limit := interval{event.At, event.At + event.For + 1}, limitNothing
		if event.Action == scenario.HostSuspend && !event.Suspends(media.TrackAudio) {
			limit = limitAudioOnly
			for rendition := range slices.Backward(group.LadderKbps) {
				if !event.Suspends(media.VideoTrack(rendition)) {
					limit = rendition
				}
			}
		}
		if p.addLimit(during, limit); limit == limitNothing {
			p.hostAbsent = p.hostAbsent.with(interval{during.from, during.to + recoveryTime})
		}
		p.unhealthy = p.unhealthy.with(interval{during.from, during.to + recoveryTime})
	}
}

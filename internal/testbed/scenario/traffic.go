package scenario

import (
	"cmp"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Traffic is the expected number of channels that cross each link between
// sites, from the scenario alone. It tells what a capped link has room for.
type Traffic struct {
	scenario *Scenario
	// flows has, for each link, the number of channels of each group.
	flows map[flow][]float64
	// SiteViewers has the peak number of viewers of each group, for each edge site.
	SiteViewers [][]float64
}

type flow struct{ from, to endpoint }

type endpoint struct{ region, site string }

// EstimateTraffic follows each channel from its origin to its two followers,
// and to every region and edge site, weighted by the chance of a viewer there.
func (s *Scenario) EstimateTraffic() *Traffic {
	t := &Traffic{scenario: s, flows: map[flow][]float64{}}
	channels := s.ListChannels()
	var audiences []*Audience
	for index := range s.Viewers {
		audiences = append(audiences, s.NewAudience(index))
	}
	regionViewers := map[string][]float64{}
	for siteIndex, site := range s.Topology.Sites {
		viewers, byGroup := make([]float64, len(channels)), make([]float64, len(s.Channels))
		for _, audience := range audiences {
			for number, count := range audience.EstimateViewers(siteIndex) {
				viewers[number] += count
			}
		}
		if regionViewers[site.Region] == nil {
			regionViewers[site.Region] = make([]float64, len(channels))
		}
		for _, channel := range channels {
			regionViewers[site.Region][channel.Number] += viewers[channel.Number]
			byGroup[channel.GroupIndex] += viewers[channel.Number]
			t.addFlow(site.Region, endpoint{site.Region, site.Name}, channel, -math.Expm1(-viewers[channel.Number]))
		}
		t.SiteViewers = append(t.SiteViewers, byGroup)
	}
	for _, channel := range channels {
		for _, region := range s.ListFollowerRegions(channel.Region) {
			t.addFlow(channel.Region, endpoint{region, region}, channel, 1)
		}
		for region, viewers := range regionViewers {
			if region != channel.Region {
				t.addFlow(channel.Region, endpoint{region, region}, channel, -math.Expm1(-viewers[channel.Number]))
			}
		}
	}
	return t
}

// ListFollowerRegions returns the two regions nearest to origin.
func (s *Scenario) ListFollowerRegions(origin string) []string {
	regions := slices.DeleteFunc(s.RegionNames(), func(region string) bool { return region == origin })
	slices.SortStableFunc(regions, func(a, b string) int {
		return cmp.Compare(s.Topology.RoundTrip(origin, a), s.Topology.RoundTrip(origin, b))
	})
	return regions[:2]
}

func (t *Traffic) addFlow(fromRegion string, to endpoint, channel Channel, weight float64) {
	key := flow{endpoint{fromRegion, fromRegion}, to}
	if t.flows[key] == nil {
		t.flows[key] = make([]float64, len(t.scenario.Channels))
	}
	t.flows[key][channel.GroupIndex] += weight
}

// EstimateKbps returns the traffic in the busier direction of the links that
// fault acts on, if each channel of a group needs getKbps.
func (t *Traffic) EstimateKbps(fault Fault, getKbps func(*ChannelGroup) float64) float64 {
	crosses := func(near, far endpoint) bool {
		return t.isIn(fault.Target, near) && !t.isIn(fault.Target, far) && (fault.Peer == "" || t.isIn(fault.Peer, far))
	}
	var inbound, outbound float64
	for link, counts := range t.flows {
		kbps := 0.0
		for group, count := range counts {
			kbps += count * getKbps(&t.scenario.Channels[group])
		}
		if crosses(link.from, link.to) && fault.Direction != DirectionInbound {
			outbound += kbps
		}
		if crosses(link.to, link.from) && fault.Direction != DirectionOutbound {
			inbound += kbps
		}
	}
	// Rounding makes the result independent of the order of the map.
	return math.Round(max(inbound, outbound))
}

func (t *Traffic) isIn(target Target, end endpoint) bool {
	if kind, _ := target.Split(); kind != TargetNode {
		return target.Contains(cluster.Node{Region: end.region, Site: end.site})
	}
	for _, node := range t.scenario.Topology.ListNodes() {
		if target.Contains(node.Node) {
			return node.Site == end.site
		}
	}
	return false
}

// GetCapKbps returns the bandwidth cap of fault, or 0 if it has none.
func (t *Traffic) GetCapKbps(fault Fault) float64 {
	if fault.AudioMultiple == 0 {
		return fault.Mbps * 1000
	}
	return fault.AudioMultiple * t.EstimateKbps(fault, func(group *ChannelGroup) float64 { return group.AudioKbps })
}

// EstimateDiskKbps returns what one regional node of region writes, if each channel of a group needs getKbps.
func (s *Scenario) EstimateDiskKbps(region topology.Region, getKbps func(*ChannelGroup) float64) (kbps float64) {
	for _, channel := range s.ListChannels() {
		if channel.Region == region.Name || slices.Contains(s.ListFollowerRegions(channel.Region), region.Name) {
			kbps += getKbps(channel.Group)
		}
	}
	return kbps / float64(region.Nodes)
}

// GetWriteCapKbps returns the cap that fault puts on the disk of a node in region, or 0 if it has none.
func (s *Scenario) GetWriteCapKbps(fault Fault, region topology.Region) float64 {
	if fault.WriteShare == 0 {
		return fault.WriteMbps * 1000
	}
	return fault.WriteShare * s.EstimateDiskKbps(region, func(group *ChannelGroup) float64 { return group.GetSavedKbps(0) })
}

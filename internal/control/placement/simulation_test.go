package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	testRegion   = "east"
	regionalNode = "east-regional-0"
)

// simulation is a region whose sites follow the plan at once and report noisy
// measurements. Channel N has 300/(N+1) viewers at each site, and at least one,
// unless the simulation has an audience.
type simulation struct {
	t            testing.TB
	random       *rand.Rand
	now          time.Time
	planner      *Planner
	plan         *plan.Plan
	inputs       Inputs
	channelCount int
	pins         map[string]*Pin
	viewers      map[string]int
	ladder       []float64
	audience     *audience
	sites        []*simulatedSite

	// The conditions of the links to all sites.
	roundTrip time.Duration
	congested bool
	// Each edge node reports coreCount cores, and edgeCPUTime in each round.
	coreCount   int
	edgeCPUTime time.Duration
	// hasPushViewers replaces the LL-HLS viewers. They and their chunks add to edgeCPUTime, at other costs than the model's.
	hasPushViewers bool
	// silentSite does not report.
	silentSite string

	moves []Move
	// peakMoves is the most channels that moved in one round.
	peakMoves, reversals int
}

// simulatedSite is a site of one node.
type simulatedSite struct {
	name    string
	limiter plan.EntryLimiter
	// active has the assignment of each live feed.
	active map[string]plan.Assignment
}

// newSimulation returns a region with the sites a and b, which have the same capacity.
func newSimulation(t testing.TB, channelCount int, capacity cluster.Capacity, settings config.Testing) *simulation {
	return newSimulationWithSites(t, channelCount, []cluster.Capacity{capacity, capacity}, settings)
}

// newSimulationWithSites returns a region whose sites are named from a on.
func newSimulationWithSites(t testing.TB, channelCount int, capacities []cluster.Capacity, settings config.Testing) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(1, 1)), now: time.Unix(1e9, 0), plan: &plan.Plan{}, channelCount: channelCount,
		pins: map[string]*Pin{}, viewers: map[string]int{}, ladder: buildLadder(nil), roundTrip: 20 * time.Millisecond,
	}
	nodes := []cluster.Node{{Name: regionalNode, Role: cluster.RoleRegional, Region: testRegion, Site: testRegion}}
	for index, capacity := range capacities {
		site := string(rune('a' + index))
		s.sites = append(s.sites, &simulatedSite{name: site, active: map[string]plan.Assignment{}})
		nodes = append(nodes, cluster.Node{Name: site, Role: cluster.RoleEdge, Region: testRegion, Site: site, Capacity: capacity})
	}
	s.inputs = Inputs{
		Members:     cluster.NewMembers(cluster.Membership{Nodes: nodes}),
		FindChannel: func(id string) (*cluster.Channel, *Pin) { return nil, s.pins[id] },
	}
	s.replacePlanner(settings)
	return s
}

func (s *simulation) replacePlanner(settings config.Testing) {
	var err error
	s.planner, err = NewPlanner(s.now, testRegion, s.plan, settings)
	require.NoError(s.t, err)
}

func formatChannel(index int) string { return fmt.Sprint("ch", index) }

func (s *simulation) drawDelay(mean time.Duration) plan.Delay {
	sample := time.Duration(float64(mean) * (1 + 0.05*s.random.NormFloat64()))
	return plan.Delay{Count: 5, Max: sample}
}

func (s *simulation) countViewers(site *simulatedSite, index int) int {
	if s.audience != nil {
		return s.audience.counts[viewerPosition{site.name, index}]
	}
	return max(int(math.Round(300/float64(index+1)*(1+0.05*s.random.NormFloat64()))), 1, s.viewers[formatChannel(index)])
}

// followPlan returns the assignment of a live feed, as an edge node selects it.
func (s *simulation) followPlan(site *simulatedSite, id string) plan.Assignment {
	assignment := s.plan.Lookup(id, site.name)
	if rule, applies := s.plan.FindEntryRule(id, site.name); applies {
		active, isLive := site.active[id]
		if assignment.RenditionCap = active.RenditionCap; !isLive {
			assignment.RenditionCap = site.limiter.SelectCap(s.now, rule)
		}
	}
	site.active[id] = assignment
	return assignment
}

func (s *simulation) buildEdgeReport(site *simulatedSite) *plan.Report {
	roundTrip := s.drawDelay(s.roundTrip).Max
	report := &plan.Report{Interval: time.Second, CoreCount: s.coreCount, CPUTime: s.edgeCPUTime, Links: []plan.LinkReport{{Peer: regionalNode, RoundTrip: roundTrip}}}
	ladder := s.ladder
	for index := range s.channelCount {
		id, viewerCount := formatChannel(index), s.countViewers(site, index)
		if viewerCount == 0 {
			delete(site.active, id)
			continue
		}
		channel := report.Channel(id)
		channel.Upstream, channel.Active = regionalNode, s.followPlan(site, id)
		rendition := int(channel.Active.RenditionCap)
		watched := media.VideoTrack(min(rendition, len(ladder)-1))
		if channel.Active.RenditionCap == plan.AudioOnly {
			watched = media.TrackAudio
		}
		channel.Viewers[watched], channel.HLSViewers = viewerCount, viewerCount
		if s.hasPushViewers {
			writeRate := map[uint8]int{0: 35, 100: 20, plan.WholeParts: 5}[channel.Active.ChunkMilliseconds]
			channel.HLSViewers = 0
			report.CPUTime += time.Duration(viewerCount*(150+16*writeRate)+30*writeRate) * time.Microsecond
		}
		if s.audience != nil {
			s.audience.recordPlayback(viewerCount, watched, ladder)
		}
		channel.Bitrates[media.TrackAudio], channel.BackhaulBytes = 64000, 64000/8
		for rendition, bitrate := range ladder {
			track := media.VideoTrack(rendition)
			channel.Bitrates[track] = int(bitrate)
			if track == watched || channel.Active.Cut == plan.CutAllEdge && channel.Active.Allows(track, len(ladder)) {
				channel.BackhaulBytes += int64(bitrate / 8)
			}
		}
		report.Links[0].ReceivedBytes += channel.BackhaulBytes
		relayAge := time.Duration(200+index%200) * time.Millisecond
		channel.RelayAge, channel.ReadyAge = s.drawDelay(relayAge), s.drawDelay(relayAge+s.roundTrip/2)
		if s.hasPushViewers && channel.Active.IsStreamed() {
			channel.ChunkAge = s.drawDelay(relayAge + s.roundTrip/2 + max(channel.Active.GetChunkLength(), time.Second/30))
		}
	}
	return report
}

func (s *simulation) run(roundCount int) {
	for range roundCount {
		s.now = s.now.Add(RoundInterval)
		regional := &plan.Report{Interval: time.Second}
		if s.audience != nil {
			s.audience.advance(s)
		}
		for _, site := range s.sites {
			regional.Links = append(regional.Links, plan.LinkReport{Peer: site.name, Congested: s.congested})
			if site.name == s.silentSite {
				continue
			}
			report := s.buildEdgeReport(site)
			if s.audience != nil {
				report = s.audience.delayReport(site.name, report)
			}
			s.planner.Observe(s.now, site.name, report)
		}
		s.planner.Observe(s.now, regionalNode, regional)
		result := s.planner.RunRound(s.now, s.inputs)
		s.plan, s.moves = result.Plan, append(s.moves, result.Moves...)
		s.peakMoves, s.reversals = max(s.peakMoves, result.ObservedMoves), s.reversals+result.ObservedReversals
	}
}

// newFlappingSimulation returns sites that can stream about half of their viewers. The most popular channels have
// the default budget, and the others one that whole parts meet only while the link is healthy.
func newFlappingSimulation(t testing.TB, channelCount int, settings config.Testing) *simulation {
	const popularCount = 10
	s := newSimulation(t, channelCount, cluster.Capacity{CPUCores: 1.3 + 0.0015*float64(channelCount)}, settings)
	records := map[string]*cluster.Channel{}
	for index := popularCount; index < channelCount; index++ {
		records[formatChannel(index)] = &cluster.Channel{Budget: time.Duration(660+index%200) * time.Millisecond}
	}
	s.hasPushViewers, s.inputs.FindChannel = true, func(id string) (*cluster.Channel, *Pin) { return records[id], nil }
	return s
}

// runFlappingLink alternates 5 s of a slow link, 5 s of a congested one and 5 s
// of a healthy one.
func (s *simulation) runFlappingLink(cycleCount int) {
	for range cycleCount {
		s.roundTrip = 500 * time.Millisecond
		s.run(5)
		s.congested = true
		s.run(5)
		s.roundTrip, s.congested = 20*time.Millisecond, false
		s.run(5)
	}
}

// measureBackhaul returns the bitrate that site a receives.
func (s *simulation) measureBackhaul() float64 {
	return 8 * float64(s.buildEdgeReport(s.sites[0]).Links[0].ReceivedBytes)
}

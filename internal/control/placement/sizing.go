package placement

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
)

// The assumed cost of serving one viewer whole parts over TLS, in cores and bytes. docs/performance.md has the measurements.
const (
	// viewerBitCPU is the further cost of one bit/s.
	pushViewerCPU, hlsViewerCPU, viewerBitCPU = 0.0002, 0.00078, 9e-11
	pushViewerMemory, hlsViewerMemory         = 40e3, 64e3
)

// The assumed cores of a channel's three replicas: for its parts, for each bit/s of all its tracks, and for its chunks.
const replicaChannelCPU, replicaBitCPU, replicaStreamingCPU = 0.005, 2.2e-9, 0.006

// predictViewerCPU returns the cores that serve whole parts to viewerCount viewers, who receive egress bit/s together.
func predictViewerCPU(viewerCount, hlsShare, egress float64) float64 {
	return viewerCount*(hlsShare*hlsViewerCPU+(1-hlsShare)*pushViewerCPU) + egress*viewerBitCPU
}

// Workload is the load for which a topology is sized.
type Workload struct {
	ChannelCount int
	ViewerCount  int
	// ZipfExponent is 0 for equally popular channels.
	ZipfExponent float64
	// LadderKbps, from the top rendition down, defaults to 2500, 1200 and 500.
	LadderKbps []float64
	AudioKbps  float64
	HLSShare   float64
	// LowerShare of the viewers is spread evenly over the renditions below the top one.
	LowerShare float64
	// JoinsAnyNode is true if viewers do not ask for the node that owns their channel, so that more nodes hold a copy of it.
	JoinsAnyNode bool
	// Strategy is a fixed strategy, or empty for the solver.
	Strategy string
	// Budget, Uplink (the encoder and the host's link) and LastMileRoundTrip are in milliseconds.
	Budget, Uplink, LastMileRoundTrip float64
	Seed                              uint64
}

// DefaultWorkload returns 2,000 channels and 1.5 million viewers.
func DefaultWorkload() Workload {
	return Workload{
		ChannelCount: 2000, ViewerCount: 1500000, ZipfExponent: 1, LadderKbps: defaultLadderKbps, AudioKbps: 64, HLSShare: 0.1,
		Budget: toMilliseconds(cluster.DefaultBudget), Uplink: 150, LastMileRoundTrip: 40,
	}
}

var defaultLadderKbps = []float64{2500, 1200, 500}

// maxRenditionKbps keeps every cost of a plan finite.
const maxRenditionKbps = 1_000_000

func validateLadder(ladderKbps []float64) error {
	if len(ladderKbps) > media.MaxRenditions || slices.ContainsFunc(ladderKbps, func(kbps float64) bool { return !(kbps > 0 && kbps <= maxRenditionKbps) }) {
		return fmt.Errorf("ladder %v must have at most %d positive bitrates, of at most %d kbit/s", ladderKbps, media.MaxRenditions, maxRenditionKbps)
	}
	return nil
}

// buildLadder converts to bit/s and applies the default.
func buildLadder(ladderKbps []float64) (ladder []float64) {
	if len(ladderKbps) == 0 {
		ladderKbps = defaultLadderKbps
	}
	for _, kbps := range ladderKbps {
		ladder = append(ladder, kbps*1000)
	}
	return ladder
}

// getRenditionShare returns the fraction of viewers on rendition, in a ladder of renditionCount.
func (w Workload) getRenditionShare(rendition, renditionCount int) float64 {
	switch {
	case renditionCount == 1:
		return 1
	case rendition == 0:
		return 1 - w.LowerShare
	}
	return w.LowerShare / float64(renditionCount-1)
}

// computeMeanBitrate returns the bit/s of a viewer.
func (w Workload) computeMeanBitrate() (bitrate float64) {
	ladder := buildLadder(w.LadderKbps)
	for rendition, renditionBitrate := range ladder {
		bitrate += renditionBitrate * w.getRenditionShare(rendition, len(ladder))
	}
	return bitrate + w.AudioKbps*1000
}

func (w Workload) validate() error {
	switch {
	case w.ChannelCount <= 0 || w.ViewerCount <= 0:
		return fmt.Errorf("channels %d and viewers %d must be positive", w.ChannelCount, w.ViewerCount)
	case w.HLSShare < 0 || w.HLSShare > 1:
		return fmt.Errorf("LL-HLS share %v must be from 0 to 1", w.HLSShare)
	case !(w.LowerShare >= 0 && w.LowerShare <= 1):
		return fmt.Errorf("share %v of lower renditions must be from 0 to 1", w.LowerShare)
	case w.ZipfExponent < 0 || w.AudioKbps < 0 || w.Budget <= 0:
		return errors.New("the Zipf exponent and the audio bitrate must not be negative, and the budget must be positive")
	}
	return errors.Join(validateLadder(w.LadderKbps), ValidateStrategy(w.Strategy))
}

// countHoldingNodes returns the expected number of a site's nodeCount nodes that hold a channel with viewerCount viewers.
func (w Workload) countHoldingNodes(viewerCount, nodeCount float64) float64 {
	// A site names the owner for 5 joins a second, and a session lasts a minute.
	const ownerViewerCount = 300
	if !w.JoinsAnyNode {
		viewerCount = max(viewerCount-ownerViewerCount, 0)
	}
	return 1 + (nodeCount-1)*(1-math.Pow(1-1/nodeCount, viewerCount))
}

// predictReplicaCPU returns the cores of all origins and followers. Every channel counts as streamed unless the strategy streams none.
func (w Workload) predictReplicaCPU() float64 {
	bitrate, cores := w.AudioKbps*1000, replicaChannelCPU
	for _, rendition := range buildLadder(w.LadderKbps) {
		bitrate += rendition
	}
	if w.Strategy != StrategyAllRegional {
		cores += replicaStreamingCPU
	}
	return float64(w.ChannelCount) * (cores + bitrate*replicaBitCPU)
}

// RegionSizing is the predicted load of one region.
type RegionSizing struct {
	Region string        `json:"region"`
	Sites  []SiteOutcome `json:"sites"`
	// RelayCPU is the cores that regional nodes need to feed the sites.
	RelayCPU float64 `json:"relay_cpu_cores"`
	// ReplicaCPU is the cores for an equal share of the channels' origins and followers.
	ReplicaCPU float64 `json:"replica_cpu_cores"`
	SolverGap  float64 `json:"solver_gap"`
}

// SizeTopology places workload on a normalized topology, with the default costs.
func SizeTopology(layout topology.Topology, workload Workload) ([]RegionSizing, error) {
	if err := workload.validate(); err != nil {
		return nil, err
	}
	var sizings []RegionSizing
	for _, region := range layout.Regions {
		outcomes, decision := predictOutcomes(BuildSnapshot(layout, region.Name, workload))
		solution := decision.Solution
		sizings = append(sizings, RegionSizing{Region: region.Name, Sites: outcomes, RelayCPU: solution.Use[len(solution.Use)-1], SolverGap: solution.Gap()})
	}
	for index := range sizings {
		sizings[index].ReplicaCPU = workload.predictReplicaCPU() / float64(len(sizings))
	}
	return sizings, nil
}

// BuildSnapshot draws the feeds of one region for workload. Channels originate
// in each region in turn.
func BuildSnapshot(layout topology.Topology, region string, workload Workload) *Snapshot {
	random := rand.New(rand.NewPCG(workload.Seed, 0))
	channels, popularity := make([]Channel, workload.ChannelCount), make([]float64, workload.ChannelCount)
	var totalPopularity, totalShare float64
	for index := range channels {
		channels[index] = Channel{ID: fmt.Sprint("channel-", index), Budget: workload.Budget, AudioBitrate: workload.AudioKbps * 1000, Ladder: buildLadder(workload.LadderKbps)}
		popularity[index] = math.Pow(float64(index+1), -workload.ZipfExponent)
		totalPopularity += popularity[index]
	}
	for _, site := range layout.Sites {
		totalShare += site.ViewerShare
	}
	snapshot := &Snapshot{StageCosts: defaultStageCosts, EntryBand: entryBand, MoveCost: moveCost, NewFeed: newSingleViewerFeed(&channels[0])}
	var upstreamDelays []float64
	for _, origin := range layout.Regions {
		upstreamDelays = append(upstreamDelays, workload.Uplink+estimateBackboneDelay(layout, origin.Name, region))
		if origin.Name == region {
			snapshot.RegionalCPU.Limit = origin.CPUCores * float64(origin.Nodes)
		}
	}
	for _, description := range layout.Sites {
		if description.Region != region {
			continue
		}
		siteViewers := float64(workload.ViewerCount) * description.ViewerShare / totalShare
		site := describeSite(description, siteViewers, workload)
		for index := range channels {
			feed := Feed{
				Channel: &channels[index], HLSShare: workload.HLSShare, LastMileRoundTrip: workload.LastMileRoundTrip,
				Upstream: upstreamDelays[index%len(upstreamDelays)], Current: plan.Assignment{Cut: plan.DefaultCut},
			}
			for rendition := range feed.Channel.Ladder {
				feed.Viewers[rendition] = drawPoisson(random, siteViewers*popularity[index]/totalPopularity*workload.getRenditionShare(rendition, len(feed.Channel.Ladder)))
			}
			if feed.countViewers() > 0 {
				feed.NodeCount = workload.countHoldingNodes(feed.countViewers(), float64(max(description.Nodes, 1)))
				site.Feeds = append(site.Feeds, feed)
				feed.Channel.SiteCount++
			}
		}
		if snapshot.setReserve(&site, 0); workload.Strategy != "" {
			snapshot.fixForms(workload.Strategy, &site)
		}
		snapshot.Sites = append(snapshot.Sites, site)
	}
	return snapshot
}

// describeSite returns a site without feeds that serves viewers.
func describeSite(description topology.Site, viewers float64, workload Workload) Site {
	nodes, hlsShare := float64(description.Nodes), workload.HLSShare
	site := Site{Name: description.Name, BackhaulFactor: 1, CPUFactor: 1, RoundTrip: description.RoundTripMilliseconds}
	site.Resources = [...]Resource{
		{Limit: description.CPUCores * nodes, isEdgeCPU: true, Base: predictViewerCPU(viewers, hlsShare, viewers*workload.computeMeanBitrate())},
		{Limit: float64(description.MemoryMB<<20) * nodes, Base: viewers * (hlsShare*hlsViewerMemory + (1-hlsShare)*pushViewerMemory)},
		{Limit: description.BackhaulMbps * 1e6},
	}
	site.Viewers.Limit, site.Egress.Limit = float64(description.MaxViewers)*nodes, description.EgressMbps*1e6
	site.Transit = site.RoundTrip / 2
	return site
}

// estimateBackboneDelay returns the time from origin until region knows that a
// part is saved, through the follower for which that is shortest.
func estimateBackboneDelay(layout topology.Topology, origin, region string) float64 {
	delay := math.Inf(1)
	for _, follower := range layout.Regions {
		if follower.Name != origin {
			delay = min(delay, toMilliseconds(layout.RoundTrip(origin, follower.Name)+layout.RoundTrip(follower.Name, region))/2)
		}
	}
	return delay
}

// drawPoisson returns a Poisson variate, or the rounded mean where the two hardly differ.
func drawPoisson(random *rand.Rand, mean float64) (count float64) {
	const largeMean = 30
	if mean > largeMean {
		return math.Round(mean)
	}
	for elapsed := random.ExpFloat64(); elapsed < mean; elapsed += random.ExpFloat64() {
		count++
	}
	return count
}

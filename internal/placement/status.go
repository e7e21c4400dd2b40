package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/ladder"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
)

// RegionStatus summarizes the last round.
type RegionStatus struct {
	PlanVersion uint64 `json:"plan_version"`
	// Braking is true while optional moves are stopped.
	Braking bool `json:"braking"`
	// SolverGap bounds the distance of the solver's targets from the optimum, as a fraction.
	SolverGap float64 `json:"solver_gap"`
	// PredictionError and ForecastError are mean absolute errors of the p99 age at
	// which sites can serve a part: for cuts in use, and for cuts when they were chosen.
	PredictionError float64      `json:"prediction_error_ms"`
	ForecastError   float64      `json:"forecast_error_ms"`
	RegionalCPU     Resource     `json:"regional_cpu"`
	Sites           []SiteStatus `json:"sites"`
}

// SiteStatus summarizes one edge site.
type SiteStatus struct {
	Name string `json:"name"`
	// State is healthy, degraded, or unreachable if no node reports.
	State          string  `json:"state"`
	NodeCount      int     `json:"node_count"`
	ReportingNodes int     `json:"reporting_nodes"`
	RoundTrip      float64 `json:"round_trip_ms"`
	Congested      bool    `json:"congested"`
	// Resources has cpu in cores, memory in bytes, viewers, and backhaul and egress in bit/s.
	Resources map[string]ResourceStatus `json:"resources"`
	EntryRule *plan.EntryRule           `json:"entry_rule,omitempty"`
	// FeedsByCut counts the site's channels by cut, and CappedFeeds those with a rendition cap.
	FeedsByCut  [plan.CutCount]int `json:"feeds_by_cut"`
	CappedFeeds int                `json:"capped_feeds"`
	// Viewers counts viewers by rung: v0 to v4, audio_only and hold.
	Viewers map[string]int `json:"viewers"`
	// Delay is the p99 over viewers of their feed's delay. LateViewers counts those
	// that exceed their budget or get no video.
	Delay       float64 `json:"delay_ms"`
	LateViewers int     `json:"late_viewers"`
}

// ResourceStatus is a resource and its price in the last solution.
type ResourceStatus struct {
	Resource
	Price float64 `json:"price"`
}

// ChannelStatus is the placement of one channel in one region.
type ChannelStatus struct {
	JoinSites []string     `json:"join_sites,omitempty"`
	Sites     []FeedStatus `json:"sites"`
}

// FeedStatus is the placement of one channel at one site.
type FeedStatus struct {
	Site string `json:"site"`
	plan.Assignment
	// Active is the assignment that the site last reported. It differs during a move.
	Active   plan.Assignment `json:"active"`
	Upstream string          `json:"upstream"`
	// Reason is that of the last move, or "default" if there was none.
	Reason  Reason         `json:"reason"`
	Viewers map[string]int `json:"viewers"`
	Stages  []StageStatus  `json:"stages"`
	// Waterfall adds up to Delay, the p99 from capture to playout in our
	// players. HLSDelay is the same for a stock LL-HLS player.
	Waterfall []Hop   `json:"waterfall"`
	Delay     float64 `json:"delay_ms"`
	HLSDelay  float64 `json:"hls_delay_ms"`
	// Options has the prediction for each cut under the current rendition cap.
	Options         []OptionStatus `json:"options"`
	PredictionError float64        `json:"prediction_error_ms"`
}

// StageStatus is the tier of a stage and its measured processing time for one part.
type StageStatus struct {
	Name  string  `json:"name"`
	Tier  string  `json:"tier"`
	Delay float64 `json:"delay_ms"`
}

// Hop is one step of a waterfall.
type Hop struct {
	Name  string  `json:"name"`
	Delay float64 `json:"delay_ms"`
}

// OptionStatus is the prediction for one cut.
type OptionStatus struct {
	Cut          plan.Cut `json:"cut"`
	Delay        float64  `json:"predicted_delay_ms"`
	WithinBudget bool     `json:"within_budget"`
	EdgeCPU      float64  `json:"edge_cpu_cores"`
	MemoryBytes  int64    `json:"memory_bytes"`
	Backhaul     int64    `json:"backhaul_bits_per_second"`
}

// maxPlayerDelay is in milliseconds. Our players drop video that is later, and play on.
var maxPlayerDelay = toMilliseconds(ladder.MaxDelay)

func roundTenth(value float64) float64 { return math.Round(value*10) / 10 }

// DescribeRegion returns the status after the last round.
func (p *Planner) DescribeRegion() RegionStatus {
	status := RegionStatus{
		PlanVersion: p.plan.Version, Braking: p.isBraking, SolverGap: p.decision.Solution.Gap(), RegionalCPU: p.snapshot.RegionalCPU,
		PredictionError: roundTenth(p.predictionError.value), ForecastError: roundTenth(p.forecastError.value), Sites: []SiteStatus{},
	}
	for _, name := range slices.Sorted(maps.Keys(p.sites)) {
		status.Sites = append(status.Sites, p.describeSite(p.sites[name]))
	}
	return status
}

func (p *Planner) describeSite(site *siteState) SiteStatus {
	status := SiteStatus{
		Name: site.Name, State: "healthy", NodeCount: site.sample.nodeCount, ReportingNodes: site.sample.reportCount,
		RoundTrip: roundTenth(site.RoundTrip), Congested: site.sample.congested, EntryRule: site.entryRule,
		Resources: map[string]ResourceStatus{}, Viewers: map[string]int{},
	}
	index := slices.Index(p.plannedSites, site)
	if index < 0 {
		status.State = "unreachable"
		return status
	}
	if site.sample.degraded {
		status.State = "degraded"
	}
	for name, resource := range site.listResources() {
		described := ResourceStatus{Resource: resource}
		if dimension := slices.Index(dimensionNames[:], name); dimension >= 0 {
			described.Price = p.decision.getPrices(index)[dimension]
		}
		status.Resources[name] = described
	}
	var delays []weightedDelay
	for _, feed := range site.feeds {
		if status.FeedsByCut[feed.Current.Cut]++; feed.Current.RenditionCap > 0 {
			status.CappedFeeds++
		}
		viewerCount, videoCount := countByRung(status.Viewers, &feed.sample)
		if len(feed.Channel.Ladder) == 0 {
			videoCount = viewerCount // The show has no video to miss.
		}
		measured := feed.measurePlayout()
		delay := weightedDelay{measured.push, float64(viewerCount)}
		if measured.push > maxPlayerDelay {
			// Viewers without video do not wait for it, so its age is not their delay.
			delay = weightedDelay{maxPlayerDelay, float64(videoCount)}
		}
		delays = append(delays, delay)
		status.LateViewers += viewerCount - int(math.Round(float64(videoCount)*(1-measured.computeLateShare(feed.Channel.Budget))))
	}
	status.Delay = roundTenth(findP99(delays))
	return status
}

// countByRung adds the viewers of sample to counts and returns their number, and
// the number of those that get video.
func countByRung(counts map[string]int, sample *plan.ChannelReport) (total, video int) {
	for index, count := range sample.Viewers {
		rung := "audio_only"
		if track := media.Track(index); track.IsVideo() {
			rung, video = track.String(), video+count
		} else if track == media.TrackIndex {
			rung = "hold"
		}
		if total += count; count > 0 {
			counts[rung] += count
		}
	}
	return total, video
}

// measurePlayout returns the delays from the ages that the site measured. An
// LL-HLS viewer needs the playlist as well as the part.
func (f *feedState) measurePlayout() playout {
	readyAge := f.readyAge.estimateP99()
	measured := f.computePlayout(readyAge)
	if f.sample.PlaylistAge.Count > 0 {
		measured.hls += max(f.playlistAge.estimateP99()-readyAge, 0)
	}
	return measured
}

// DescribeChannel returns the status of the sites that receive the channel called id.
func (p *Planner) DescribeChannel(id string) ChannelStatus {
	status := ChannelStatus{Sites: []FeedStatus{}}
	if channel := p.channels[id]; channel != nil {
		status.JoinSites = channel.steering.JoinSites
		for _, site := range p.plannedSites {
			if feed := channel.findFeed(site.Name); slices.Contains(site.feeds, feed) && feed.readyAge.peak.hasSample {
				status.Sites = append(status.Sites, p.describeFeed(&site.Site, feed))
			}
		}
	}
	return status
}

func (p *Planner) describeFeed(site *Site, feed *feedState) FeedStatus {
	readyAge := feed.readyAge.estimateP99()
	measured := feed.measurePlayout()
	measured.push = min(measured.push, maxPlayerDelay)
	status := FeedStatus{
		Site: site.Name, Assignment: feed.Current, Active: feed.sample.Active, Upstream: feed.sample.Upstream, Reason: feed.reason,
		Viewers: map[string]int{}, Delay: roundTenth(measured.push), HLSDelay: roundTenth(measured.hls),
		PredictionError: roundTenth(feed.Upstream + site.Transit[feed.Current.Cut] - readyAge),
	}
	if status.Reason == "" {
		status.Reason = "default"
	}
	countByRung(status.Viewers, &feed.sample)
	for stage := range plan.Stage(plan.StageCount) {
		tier, millisecondsPerSecond := "edge", feed.stageTime[stage].value
		if feed.Current.Cut.IsRegional(stage) {
			tier, millisecondsPerSecond = "regional", feed.channel.regionalStageTime[stage].value
		}
		status.Stages = append(status.Stages, StageStatus{stage.String(), tier, math.Round(millisecondsPerSecond*partDuration) / 1000})
	}
	status.Waterfall = feed.buildWaterfall(status.Stages, measured.push)
	served := feed.computeDemand(feed.Current.RenditionCap)
	for cut := range plan.Cut(plan.CutCount) {
		use, predicted := p.snapshot.predictUse(site, &feed.Feed, served, cut), feed.predictPlayout(site, cut)
		status.Options = append(status.Options, OptionStatus{
			Cut: cut, Delay: roundTenth(predicted.push), WithinBudget: predicted.computeLateShare(feed.Channel.Budget) == 0,
			EdgeCPU: use[dimensionCPU], MemoryBytes: int64(use[dimensionMemory]), Backhaul: int64(use[dimensionBackhaul]),
		})
	}
	return status
}

// buildWaterfall divides delay into hops. Each hop is the increase of the p99
// age, which is not the p99 of the hop by itself.
func (f *feedState) buildWaterfall(stages []StageStatus, delay float64) []Hop {
	hops := []Hop{{"part", partDuration}}
	lastMile := f.LastMileRoundTrip / 2
	ready, reached := min(f.readyAge.estimateP99(), max(delay-partDuration-lastMile, 0)), 0.0
	appendUntil := func(name string, age float64) {
		age = min(max(age, reached), ready)
		hops, reached = append(hops, Hop{name, math.Round((age-reached)*1000) / 1000}), age
	}
	appendStages := func(tier string) {
		for _, stage := range stages {
			if stage.Tier == tier {
				appendUntil(stage.Name, reached+stage.Delay)
			}
		}
	}
	edgeStageDelay := 0.0
	for _, stage := range stages {
		if stage.Tier == "edge" {
			edgeStageDelay += stage.Delay
		}
	}
	appendUntil("host_uplink", f.channel.uplink.estimateP99())
	appendUntil("save", f.channel.savedAge.estimateP99())
	appendUntil("link_to_region", f.Upstream)
	appendStages("regional")
	appendUntil("link_to_site", ready-edgeStageDelay)
	appendStages("edge")
	return append(hops, Hop{"last_mile", roundTenth(lastMile)}, Hop{"player", roundTenth(delay - partDuration - ready - lastMile)})
}

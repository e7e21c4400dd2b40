package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/plan"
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
	PredictionError float64  `json:"prediction_error_ms"`
	ForecastError   float64  `json:"forecast_error_ms"`
	RegionalCPU     Resource `json:"regional_cpu"`
	// SheddingNodes is the number of regional nodes that shed video for lack of CPU time.
	SheddingNodes int          `json:"shedding_nodes,omitempty"`
	Sites         []SiteStatus `json:"sites"`
}

// The states of a site.
const (
	StateHealthy  = "healthy"
	StateDegraded = "degraded"
	// StateDraining means that an operator drains every node.
	StateDraining = "draining"
	// StateUnreachable means that no node reports, and StateUnknown that no controller answers or that it has just started.
	StateUnreachable = "unreachable"
	StateUnknown     = "unknown"
)

// SiteStatus summarizes one edge site.
type SiteStatus struct {
	Name string `json:"name"`
	// State is one of the State constants, and Problems has the causes of StateDegraded.
	State          string   `json:"state"`
	Problems       []string `json:"problems,omitempty"`
	NodeCount      int      `json:"node_count"`
	ReportingNodes int      `json:"reporting_nodes"`
	RoundTrip      float64  `json:"round_trip_ms"`
	Congested      bool     `json:"congested"`
	// Resources has cpu in cores, memory in bytes, viewers, and backhaul and egress in bit/s.
	Resources  map[string]ResourceStatus `json:"resources"`
	EntryRule  *plan.EntryRule           `json:"entry_rule,omitempty"`
	EntryForms plan.EntryForms           `json:"entry_forms,omitempty"`
	// CPUFactor is the site's measured CPU time over that of the model's constants.
	CPUFactor float64 `json:"cpu_factor"`
	// WriteInterval is the nodes' mean of plan.Report.WriteInterval.
	WriteInterval float64 `json:"write_interval_ms"`
	// FeedsByCut counts the site's channels by cut, and CappedFeeds those with a rendition cap.
	FeedsByCut  [plan.CutCount]int `json:"feeds_by_cut"`
	CappedFeeds int                `json:"capped_feeds"`
	// DelayedFeeds counts those whose frames are collected into longer chunks or whole parts.
	DelayedFeeds int `json:"delayed_feeds"`
	Playback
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
	// UnreachableSites do not report, and may have viewers.
	UnreachableSites []string `json:"unreachable_sites,omitempty"`
}

// FeedStatus is the placement of one channel at one site.
type FeedStatus struct {
	Site string `json:"site"`
	plan.Assignment
	// Active is the assignment that the site last reported. It differs during a move.
	Active   plan.Assignment `json:"active"`
	Upstream string          `json:"upstream"`
	// Reason is that of the last move, or "default" if there was none.
	Reason Reason `json:"reason"`
	// Dwell is the time for which the controller will not change the form.
	Dwell int64 `json:"dwell_ms"`
	Playback
	Stages []StageStatus `json:"stages"`
	// Waterfall adds up to Delay. It ends at the last mile if that is nil, or lower because
	// players drop late video. It is empty if no media has reached the site in the last round.
	Waterfall []Hop `json:"waterfall"`
	// HLSDelay estimates the p99 in a stock LL-HLS player. It is nil if no watched part has reached the site.
	HLSDelay *float64 `json:"hls_delay_ms"`
	// Options has the prediction for each cut under the current rendition cap and chunk length.
	// Forms has it for each form that the solver chooses from.
	Options         []OptionStatus `json:"options"`
	Forms           []OptionStatus `json:"forms"`
	PredictionError float64        `json:"prediction_error_ms"`
	Gain            Gain           `json:"gain"`
	// FramesGain is what single frames would save against the assignment, under its rendition cap.
	FramesGain Gain `json:"single_frames_gain"`
}

// Gain is what a feed's assignment is predicted to save, against whole parts with every stage on the
// regional node and no rendition cap. A negative value is a cost.
type Gain struct {
	// Age is that of the oldest frame of a chunk or part at the site, and Delay the p99 in our players.
	Age         float64 `json:"age_ms"`
	Delay       float64 `json:"delay_ms"`
	EdgeCPU     float64 `json:"edge_cpu_cores"`
	RegionalCPU float64 `json:"regional_cpu_cores"`
	Backhaul    int64   `json:"backhaul_bits_per_second"`
}

// StageStatus is the tier of a stage and its measured processing time for one part.
type StageStatus struct {
	Name  string  `json:"name"`
	Tier  string  `json:"tier"`
	Delay float64 `json:"delay_ms"`
}

// OptionStatus is the prediction for one form.
type OptionStatus struct {
	Cut               plan.Cut `json:"cut"`
	ChunkMilliseconds uint8    `json:"chunk_ms"`
	Delay             float64  `json:"predicted_delay_ms"`
	// LateShare is the expected fraction of the viewing time over the budget.
	LateShare    float64 `json:"late_share"`
	WithinBudget bool    `json:"within_budget"`
	EdgeCPU      float64 `json:"edge_cpu_cores"`
	MemoryBytes  int64   `json:"memory_bytes"`
	Backhaul     int64   `json:"backhaul_bits_per_second"`
}

func roundTenth(value float64) float64 { return math.Round(value*10) / 10 }

// DescribeRegion returns the status after the last round.
func (p *Planner) DescribeRegion() RegionStatus {
	status := RegionStatus{
		PlanVersion: p.plan.Version, Braking: p.isBraking, SolverGap: p.decision.Solution.Gap(), RegionalCPU: p.snapshot.RegionalCPU,
		PredictionError: roundTenth(p.predictionError.value), ForecastError: roundTenth(p.forecastError.value), Sites: []SiteStatus{}, SheddingNodes: p.sheddingNodeCount,
	}
	for _, name := range slices.Sorted(maps.Keys(p.sites)) {
		status.Sites = append(status.Sites, p.describeSite(p.sites[name]))
	}
	return status
}

func (p *Planner) describeSite(site *siteState) SiteStatus {
	status := SiteStatus{
		Name: site.Name, State: StateHealthy, NodeCount: site.sample.nodeCount, ReportingNodes: site.sample.reportCount,
		RoundTrip: roundTenth(site.RoundTrip), Congested: site.sample.congested, EntryRule: site.entryRule,
		EntryForms: site.entryForms, CPUFactor: math.Round(100*site.CPUFactor) / 100, WriteInterval: roundTenth(site.sample.writeInterval.get()),
		Resources: map[string]ResourceStatus{}, Playback: describePlayback(),
	}
	index := slices.Index(p.plannedSites, site)
	if index < 0 {
		// Nodes take a few reports to turn to a controller that has just taken over.
		if status.State = StateUnreachable; p.isStarting() {
			status.State = StateUnknown
		}
		return status
	}
	for name, resource := range site.listResources() {
		described := ResourceStatus{Resource: resource}
		if dimension := slices.Index(dimensionNames[:], name); dimension >= 0 {
			described.Price = p.decision.getPrices(index)[dimension]
		}
		status.Resources[name] = described
	}
	for _, feed := range site.feeds {
		if status.FeedsByCut[feed.Current.Cut]++; feed.Current.RenditionCap > 0 {
			status.CappedFeeds++
		}
		if feed.Current.ChunkMilliseconds > 0 {
			status.DelayedFeeds++
		}
	}
	status.Playback = describePlayback(site.feeds...)
	switch status.Problems = listProblems(site, status.Playback); {
	case site.sample.drainingCount == site.sample.nodeCount:
		status.State = StateDraining
	case len(status.Problems) > 0:
		status.State = StateDegraded
	}
	return status
}

func listProblems(site *siteState, playback Playback) (problems []string) {
	if count := playback.LateByCause.Delivery; playback.ExceedsP99(count) {
		problems = append(problems, fmt.Sprintf("%d of %d viewers are late or without video", count, playback.CountViewers()))
	}
	if !site.isFullyReporting() {
		problems = append(problems, fmt.Sprintf("%d of %d nodes do not report", site.sample.nodeCount-site.sample.reportCount, site.sample.nodeCount))
	}
	if site.sample.degraded {
		problems = append(problems, "a node signals the degraded state")
	}
	if site.sample.congested {
		problems = append(problems, "the backhaul is congested")
	} else if site.fault != nil {
		problems = append(problems, "the backhaul was congested, and has carried less since")
	}
	return problems
}

// isStarting reports whether a running node may not have reported to this planner yet.
func (p *Planner) isStarting() bool { return p.measuredAt.Sub(p.startedAt) < reportLifetime }

// estimatePlayout returns the delays that follow from the ages that the site measured. An
// LL-HLS viewer needs the playlist as well as the part.
func (f *feedState) estimatePlayout() playout { return f.estimatePlayoutOf(&f.Feed) }

// estimatePlayoutOf is estimatePlayout for the viewers that audience describes.
func (f *feedState) estimatePlayoutOf(audience *Feed) playout {
	readyAge := f.readyAge.estimateP99()
	measured := audience.computePlayout(readyAge, getForm(f.Current))
	// Chunks stop without a move if a node or a link lacks capacity.
	if frameAge, fillTime := f.chunkAge.estimateP99(), getForm(f.Current).getFillTime(); f.sample.ChunkAge.Count > 0 {
		measured.push += frameAge - readyAge - fillTime
	} else {
		measured.push += partDuration - fillTime
	}
	if f.sample.PlaylistAge.Count > 0 {
		measured.hls += max(f.playlistAge.estimateP99()-readyAge, 0)
	}
	return measured
}

// DescribeChannel returns the status of the sites that receive the channel called id.
func (p *Planner) DescribeChannel(id string) ChannelStatus {
	status := ChannelStatus{Sites: []FeedStatus{}}
	for _, name := range slices.Sorted(maps.Keys(p.sites)) {
		if !p.sites[name].isReporting() {
			status.UnreachableSites = append(status.UnreachableSites, name)
		}
	}
	if channel := p.channels[id]; channel != nil {
		status.JoinSites = channel.steering.JoinSites
		for _, site := range p.plannedSites {
			if feed := channel.findFeed(site.Name); slices.Contains(site.feeds, feed) && (feed.sample.Upstream != "" || p.HasViewers(id, site.Name)) {
				status.Sites = append(status.Sites, p.describeFeed(&site.Site, feed))
			}
		}
	}
	return status
}

func (p *Planner) describeFeed(site *Site, feed *feedState) FeedStatus {
	readyAge := feed.readyAge.estimateP99()
	status := FeedStatus{
		Site: site.Name, Assignment: feed.Current, Active: feed.sample.Active, Upstream: feed.sample.Upstream, Reason: feed.reason,
		Playback: describePlayback(feed), Gain: p.snapshot.predictGain(site, &feed.Feed, formAllRegional.withCap(0), feed.Current),
		FramesGain:      p.snapshot.predictGain(site, &feed.Feed, feed.Current, formFrames.withCap(feed.Current.RenditionCap)),
		PredictionError: roundTenth(feed.Upstream + site.Transit - readyAge),
	}
	if status.Reason == "" && feed.Current != (plan.Assignment{Cut: plan.DefaultCut}) {
		status.Reason = ReasonInherited
	} else if status.Reason == "" {
		status.Reason = "default"
	} else if feed.isReleased() || status.Reason == ReasonStrategy && p.strategy == "" {
		status.Reason = ReasonReleased
	}
	for stage := range plan.Stage(plan.StageCount) {
		tier, millisecondsPerSecond := "edge", feed.stageTime[stage].value
		if feed.Current.Cut.IsRegional(stage) {
			tier, millisecondsPerSecond = "regional", feed.channel.regionalStageTime[stage].value
		}
		status.Stages = append(status.Stages, StageStatus{stage.String(), tier, math.Round(millisecondsPerSecond*partDuration) / 1000})
	}
	if status.Waterfall = feed.buildWaterfall(status.Stages, status.Delay); feed.sample.ReadyAge.Count > 0 {
		status.HLSDelay = new(roundTenth(feed.estimatePlayout().hls))
	}
	if !feed.channel.pin.appliesTo(site.Name) {
		status.Dwell = max(feed.movedAt.Add(dwellTime).Sub(p.measuredAt), p.holdUntil.Sub(p.measuredAt), 0).Milliseconds()
	}
	for cut := range plan.Cut(plan.CutCount) {
		status.Options = append(status.Options, p.snapshot.describeOption(site, &feed.Feed, Form{cut, feed.Current.ChunkMilliseconds}))
	}
	for _, form := range solverForms {
		status.Forms = append(status.Forms, p.snapshot.describeOption(site, &feed.Feed, form))
	}
	return status
}

func (s *Snapshot) describeOption(site *Site, feed *Feed, form Form) OptionStatus {
	use, predicted := s.predictUse(site, feed, feed.computeDemand(feed.Current.RenditionCap), form), feed.predictPlayout(site, form)
	lateShare := feed.predictLateShare(site, form, feed.Channel.Budget)
	return OptionStatus{
		Cut: form.Cut, ChunkMilliseconds: form.ChunkMilliseconds, Delay: roundTenth(predicted.push),
		LateShare: math.Round(1000*lateShare) / 1000, WithinBudget: lateShare <= lateTolerance,
		EdgeCPU: use[dimensionCPU], MemoryBytes: int64(use[dimensionMemory]), Backhaul: int64(use[dimensionBackhaul]),
	}
}

// predictGain returns what the assignment to saves against the assignment from.
func (s *Snapshot) predictGain(site *Site, feed *Feed, from, to plan.Assignment) Gain {
	reference := s.predictUse(site, feed, feed.computeDemand(from.RenditionCap), getForm(from))
	use := s.predictUse(site, feed, feed.computeDemand(to.RenditionCap), getForm(to))
	// The forms differ only in the age at the site, and players follow that.
	delay := roundTenth(feed.modelPlayout(site, getForm(from)).push - feed.modelPlayout(site, getForm(to)).push)
	return Gain{
		Age: delay, Delay: delay,
		EdgeCPU: reference[dimensionCPU] - use[dimensionCPU], RegionalCPU: reference[dimensionRegionalCPU] - use[dimensionRegionalCPU],
		Backhaul: int64(reference[dimensionBackhaul] - use[dimensionBackhaul]),
	}
}

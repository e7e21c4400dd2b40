package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// maxTimerLag and maxJoinLag bound the generators' p99 lateness in a valid run, in milliseconds.
	maxTimerLag = 100
	maxJoinLag  = 250
	// minOfferedShare of the planned viewers and frames must be offered in a valid run.
	minOfferedShare = 0.99
	// minBitrateShare is a condition of the delay figure, and so of every run.
	minBitrateShare = 0.8
)

// Report is the outcome of a run. docs/reference/scenarios.md defines each field.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Payload is "full-payload" or "reduced-payload".
	Payload string         `json:"payload"`
	Scale   scenario.Scale `json:"scale"`
	Start   time.Time      `json:"start"`
	Seconds float64        `json:"seconds"`

	Valid  bool `json:"valid"`
	Passed bool `json:"passed"`
	// InvalidReasons explain Valid, and Failures explain Passed beyond the violations.
	InvalidReasons []string `json:"invalid_reasons"`
	Failures       []string `json:"failures"`

	Violations       map[string]int64       `json:"violations"`
	ViolationsByRule map[checker.Rule]int64 `json:"violations_by_rule"`
	Checks           map[string]int64       `json:"checks"`
	Section
	Load         Load             `json:"load"`
	Frames       Frames           `json:"frames"`
	OriginStarts *OriginStarts    `json:"origin_starts,omitempty"`
	GapCauses    map[string]int64 `json:"gap_causes"`

	Regions    map[string]Breakdown       `json:"regions"`
	Popularity map[string]checker.Figures `json:"popularity"`
	Cohorts    map[string]checker.Figures `json:"cohorts"`
	Thresholds []ThresholdResult          `json:"thresholds"`
	Examples   []checker.Violation        `json:"examples"`
	Faults     []string                   `json:"faults"`
	// Series has, under "all" and each region, arrays with one value a second.
	Series map[string]map[string][]float64 `json:"series"`
}

// Section has the figures that a threshold can filter.
type Section struct {
	checker.Figures
	ServedCapacityShare *float64          `json:"served_capacity_share,omitempty"`
	ViewersPerEdgeCore  float64           `json:"viewers_per_edge_core,omitempty"`
	Placement           *Placement        `json:"placement,omitempty"`
	Tiers               map[string]Tier   `json:"tiers,omitempty"`
	Metrics             map[string]Metric `json:"metrics,omitempty"`
}

// Breakdown has the figures of a region, in total and by popularity.
type Breakdown struct {
	checker.Figures
	Popularity map[string]checker.Figures `json:"popularity"`
}

// Load describes what the generators offered.
type Load struct {
	Nodes              int                  `json:"nodes"`
	Channels           int                  `json:"channels"`
	Processes          int                  `json:"processes"`
	PlannedViewers     int                  `json:"planned_viewers"`
	Viewers            int                  `json:"viewers"`
	PeakViewers        float64              `json:"peak_viewers"`
	PeakJoinsPerSecond float64              `json:"peak_joins_per_second"`
	CPUCores           float64              `json:"cpu_cores"`
	MemoryMB           float64              `json:"memory_mb"`
	TimerLag           checker.Distribution `json:"timer_lag_ms"`
	JoinLag            checker.Distribution `json:"join_lag_ms"`
}

// Frames counts the hosts' frames. Lost frames were sent and never acknowledged as saved.
type Frames struct {
	Sent  int `json:"sent"`
	Saved int `json:"saved"`
	Lost  int `json:"lost"`
	Late  int `json:"late"`
}

// run is the merged result of every shard.
type run struct {
	scenario     *scenario.Scenario
	traffic      *scenario.Traffic
	start        time.Time
	checked      *checker.Result
	observations *Observations
}

// BuildReport merges the results of a run's shards.
func BuildReport(results []*ShardResult) (*Report, error) {
	if err := checkShardsMatch(results); err != nil {
		return nil, err
	}
	s := results[0].Scenario
	r := &run{scenario: s, traffic: s.EstimateTraffic(), start: results[0].Start}
	report := &Report{
		Scenario: s.Name, Seed: s.Seed, Payload: s.PayloadLabel(), Scale: s.Scale, Start: r.start, Seconds: s.Duration.Seconds(),
		Load: Load{Nodes: len(s.Topology.ListNodes()), Channels: len(s.ListChannels()), Processes: len(results)}, Failures: []string{},
	}
	var checked []*checker.Result
	for _, result := range results {
		checked = append(checked, result.Checked)
		report.Load.Viewers += result.ViewerCount
		report.Load.CPUCores = roundFigure(report.Load.CPUCores + result.CPUSeconds/s.Duration.Seconds())
		report.Load.MemoryMB += result.MemoryMB
		r.observations = cmp.Or(r.observations, result.Observations)
	}
	r.checked = checker.Conclude(s, checked...)
	if r.observations == nil {
		r.observations = &Observations{}
		if len(s.Moves) > 0 {
			r.checked.Problems = append(r.checked.Problems, "no shard ran with --coordinate, so no move was made")
		}
	}
	r.addFigures(report)
	r.addSeries(report)
	report.InvalidReasons = r.listInvalidReasons(report)
	r.addFailures(report)
	report.Valid = len(report.InvalidReasons) == 0
	report.Passed = report.Valid && len(report.Failures) == 0 && len(report.ViolationsByRule) == 0
	return report, nil
}

func (r *run) selectSection(filter scenario.Filter) Section {
	section := Section{
		Figures: r.checked.Select(filter), Placement: r.observations.Placement.summarize(r.start, len(r.scenario.ListChannels()), filter),
		Tiers: r.observations.summarizeTiers(filter), Metrics: r.observations.summarizeMetrics(filter),
	}
	section.ServedCapacityShare = r.findServedShare(section.Figures, filter)
	if seconds := section.Tiers["edge"].CPUSeconds; seconds > 0 {
		section.ViewersPerEdgeCore = math.Round(section.ViewerSeconds / seconds)
	}
	return section
}

// findServedShare returns the mean number of viewers within budget over the capacity
// of the edge sites that filter selects, or nil if one of them has no limit.
func (r *run) findServedShare(figures checker.Figures, filter scenario.Filter) *float64 {
	s, capacity := r.scenario, 0.0
	for index, site := range s.Topology.Sites {
		if cmp.Or(filter.Region, site.Region) == site.Region {
			capacity += s.GetSiteCapacity(site, r.traffic.SiteViewers[index])
		}
	}
	seconds := (cmp.Or(filter.To, s.Duration) - filter.From).Seconds()
	if capacity*seconds == 0 || math.IsInf(capacity, 1) {
		return nil
	}
	return new((figures.ViewerSeconds - figures.ExcludedSeconds - figures.OutOfBudgetSeconds) / seconds / capacity)
}

func (r *run) splitByPopularity(region string) map[string]checker.Figures {
	figures := map[string]checker.Figures{}
	for _, class := range []string{scenario.PopularityTop, scenario.PopularityTail} {
		figures[class] = r.checked.Select(scenario.Filter{Region: region, Popularity: class})
	}
	return figures
}

func (r *run) addFigures(report *Report) {
	s, checked := r.scenario, r.checked
	report.Section, report.Popularity = r.selectSection(scenario.Filter{}), r.splitByPopularity("")
	report.ViolationsByRule, report.GapCauses, report.Examples = checked.Violations, checked.GapCauses, checked.Examples
	report.Violations, report.Checks = map[string]int64{}, map[string]int64{}
	for index, promise := range checker.Promises {
		report.Violations[promise], report.Checks[promise] = 0, checked.Checks[index]
	}
	for rule, count := range checked.Violations {
		report.Violations[rule.Promise()] += count
	}
	report.Regions, report.Cohorts = map[string]Breakdown{}, map[string]checker.Figures{}
	for _, region := range s.RegionNames() {
		report.Regions[region] = Breakdown{checked.Select(scenario.Filter{Region: region}), r.splitByPopularity(region)}
	}
	for index, cohort := range s.CohortNames() {
		report.Cohorts[cohort] = checked.Select(scenario.Filter{Cohort: cohort})
		report.Load.PlannedViewers += s.NewAudience(index).ViewerCount()
	}
	report.Load.TimerLag, report.Load.JoinLag = checked.TimerLag.Summarize(), checked.JoinLag.Summarize()
	report.Frames = Frames{checked.Frames.Sent, checked.Frames.Saved, checked.Frames.Sent - checked.Frames.Saved, checked.Frames.Late}
	report.OriginStarts = r.observations.OriginStarts
	for _, fault := range s.Faults {
		report.Faults = append(report.Faults, fault.String())
	}
}

func (r *run) addSeries(report *Report) {
	report.Series = map[string]map[string][]float64{}
	for _, region := range append(r.scenario.RegionNames(), "") {
		series := map[string][]float64{}
		for _, second := range r.checked.ListSeconds(region) {
			for name, value := range map[string]float64{
				"viewers": second.ViewerSeconds, "joins": float64(second.Sessions), "bitrate_share": roundFigure(second.BitrateShare),
				"delay_p50_ms": float64(second.Delay.P50), "delay_p99_ms": float64(second.Delay.P99), "out_of_budget_viewers": second.OutOfBudgetSeconds,
				"hold_viewers": second.HoldSeconds, "audio_only_viewers": second.AudioOnlySeconds, "excluded_viewers": second.ExcludedSeconds,
				"refused_viewers": second.RefusedSeconds, "late_viewers": second.LateSeconds,
			} {
				series[name] = append(series[name], value)
			}
		}
		for _, role := range roles {
			for _, cores := range r.observations.combineSeries(scenario.Filter{Region: region}, role)[cpuMetric] {
				series[role+"_cpu_cores"] = append(series[role+"_cpu_cores"], roundFigure(cores))
			}
		}
		if placement := r.observations.Placement; placement != nil {
			series["moves"] = make([]float64, countSeconds(r.scenario.Duration))
			for _, move := range placement.Moves {
				if second := int(move.Time.Sub(r.start) / time.Second); second < len(series["moves"]) && cmp.Or(region, move.Region) == move.Region {
					series["moves"][second]++
				}
			}
		}
		report.Series[cmp.Or(region, "all")] = series
	}
	for second := range countSeconds(r.scenario.Duration) {
		report.Series["all"]["violations"] = append(report.Series["all"]["violations"], float64(r.checked.ViolationSeconds[second]))
	}
	_, report.Load.PeakViewers = summarizeValues(report.Series["all"]["viewers"])
	_, report.Load.PeakJoinsPerSecond = summarizeValues(report.Series["all"]["joins"])
}

func (r *run) listInvalidReasons(report *Report) []string {
	reasons, offered := append([]string{}, r.checked.Problems...), report.Load
	require := func(holds bool, format string, arguments ...any) {
		if !holds {
			reasons = append(reasons, fmt.Sprintf(format, arguments...))
		}
	}
	require(offered.TimerLag.P99 <= maxTimerLag, "the generator lagged: its timers fired %d ms late at p99, over %d ms", offered.TimerLag.P99, maxTimerLag)
	require(offered.JoinLag.P99 <= maxJoinLag, "the generator lagged: sessions started %d ms late at p99, over %d ms", offered.JoinLag.P99, maxJoinLag)
	require(float64(offered.Viewers) >= minOfferedShare*float64(offered.PlannedViewers) && offered.Viewers <= offered.PlannedViewers,
		"%d viewers started, of %d planned", offered.Viewers, offered.PlannedViewers)
	require(r.checked.Hosts == offered.Channels, "%d hosts ran, of %d planned", r.checked.Hosts, offered.Channels)
	require(float64(report.Frames.Sent-report.Frames.Late) >= minOfferedShare*float64(report.Frames.Sent),
		"the generator lagged: it sent %d of %d frames late", report.Frames.Late, report.Frames.Sent)
	for _, promise := range checker.Promises {
		require(report.Checks[promise] > 0, "the check of %s had no samples", promise)
	}
	return reasons
}

func (r *run) addFailures(report *Report) {
	for _, name := range r.observations.EndedNodes {
		report.Failures = append(report.Failures, fmt.Sprintf("node %s ended without a fault in the schedule", name))
	}
	floor := minBitrateShare
	thresholds := append(slices.Clone(r.scenario.Thresholds), scenario.Threshold{Figure: "bitrate_share", Min: &floor})
	for _, threshold := range thresholds {
		for _, result := range r.evaluateThreshold(threshold, report) {
			report.Thresholds = append(report.Thresholds, result)
			if result.Problem != "" {
				report.InvalidReasons = append(report.InvalidReasons, result.Name+": "+result.Problem)
			} else if !result.Passed {
				report.Failures = append(report.Failures, result.String())
			}
		}
	}
}

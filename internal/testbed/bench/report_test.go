package bench

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/load"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// makeResult returns a valid run in which one viewer in us-east watches for 4 s,
// with a delay of 700 ms.
func makeResult(t *testing.T, thresholds ...scenario.Threshold) *ShardResult {
	t.Helper()
	const partLength, delay = 200 * time.Millisecond, 700 * time.Millisecond
	s := &scenario.Scenario{
		Duration: 5 * time.Second, ChannelPrefix: "ch", ProbesPerSecond: 1, ReadBackShare: 1, Thresholds: thresholds,
		Channels: []scenario.ChannelGroup{{Count: 1}}, Viewers: []scenario.Cohort{{Count: 1}},
	}
	require.NoError(t, s.Normalize())
	check := checker.New(s)
	record := check.NewSession()
	record(&history.Event{Kind: history.KindJoin, Session: &history.Session{Popularity: "top", Bandwidth: []scenario.BandwidthStep{{Kbps: math.Inf(1)}}}})
	record(&history.Event{Kind: history.KindListing, Node: history.UnknownNode})
	for index := range uint64(20) {
		start := time.Duration(index) * partLength
		for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
			frames := history.Frames{First: index, Last: index, Count: 1, Capture: start, MediaStart: start, MediaEnd: start + partLength}
			record(&history.Event{Kind: history.KindPart, Node: history.UnknownNode, Track: track, Index: index, Time: start, Frames: frames})
			record(&history.Event{
				Kind: history.KindPlayed, Track: track, Index: index, Time: start + delay, End: start + delay + partLength, MediaStart: start, MediaEnd: start + partLength,
			})
		}
	}
	record(&history.Event{Kind: history.KindLeave, Time: 4*time.Second + delay})
	check.Record(&history.Event{Kind: history.KindReadBack, Status: 200, Index: 1})
	check.Record(&history.Event{Kind: history.KindHost, Counts: &history.HostCounts{Sent: 1000, Saved: 998}})
	return &ShardResult{Version: resultVersion, Scenario: s, Shard: load.Shard{Count: 1}, ViewerCount: 1, Checked: check.Result()}
}

func buildReport(t *testing.T, result *ShardResult) *Report {
	t.Helper()
	report, err := BuildReport([]*ShardResult{result})
	require.NoError(t, err)
	return report
}

func TestValidity(t *testing.T) {
	require.True(t, buildReport(t, makeResult(t)).Passed)
	for expected, change := range map[string]func(*ShardResult){
		"timers fired 150 ms late":        func(r *ShardResult) { r.Checked.TimerLag.Add(150) },
		"sessions started 300 ms late":    func(r *ShardResult) { r.Checked.JoinLag.Add(300) },
		"sent 11 of 1000 frames late":     func(r *ShardResult) { r.Checked.Frames.Late = 11 },
		"0 viewers started, of 1 planned": func(r *ShardResult) { r.ViewerCount = 0 },
		"0 hosts ran":                     func(r *ShardResult) { r.Checked.Hosts = 0 },
		"the check of P1 had no samples":  func(r *ShardResult) { r.Checked.Checks[0] = 0 },
		"kill of site/miami failed":       func(r *ShardResult) { r.Checked.Problems = []string{"kill of site/miami failed"} },
	} {
		result := makeResult(t)
		change(result)
		report := buildReport(t, result)
		assert.False(t, report.Valid || report.Passed, expected)
		require.Len(t, report.InvalidReasons, 1)
		assert.Contains(t, report.InvalidReasons[0], expected)
	}
}

func TestViolationsAndEndedNodesFailTheRun(t *testing.T) {
	result := makeResult(t)
	result.Checked.Violations[checker.RuleSkip], result.Checked.Violations[checker.RuleDuplicate] = 2, 3
	report := buildReport(t, result)
	assert.True(t, report.Valid && !report.Passed)
	assert.Equal(t, map[string]int64{"P1": 0, "P2": 0, "P3": 5, "P4": 0, "P5": 0}, report.Violations)

	result = makeResult(t)
	result.Observations = &Observations{EndedNodes: []string{"miami-edge-0"}}
	assert.False(t, buildReport(t, result).Passed)
}

func TestThresholds(t *testing.T) {
	evaluate := func(figure string, limit float64, filter scenario.Filter) *Report {
		return buildReport(t, makeResult(t, scenario.Threshold{Figure: figure, Max: &limit, Filter: filter}))
	}
	assert.True(t, evaluate("delay_ms.p99", 700, scenario.Filter{Cohort: scenario.Each}).Passed)
	assert.Equal(t, []string{"delay_ms.p99 region=us-east is 700, expected at most 699"}, evaluate("delay_ms.p99", 699, scenario.Filter{Region: "us-east"}).Failures)
	assert.Equal(t, []string{"frames.lost is 2, expected at most 0"}, evaluate("frames.lost", 0, scenario.Filter{}).Failures)
	assert.Equal(t, []string{"viewer_seconds from=1s to=3s is 2, expected at most 1"},
		evaluate("viewer_seconds", 1, scenario.Filter{From: time.Second, To: 3 * time.Second}).Failures)
	assert.Equal(t, []string{"delay.p99: the report has no such figure"}, evaluate("delay.p99", 700, scenario.Filter{}).InvalidReasons)
	assert.Len(t, evaluate("delay_ms.p99", 700, scenario.Filter{Region: scenario.Each}).InvalidReasons, 2, "two regions have no samples")
}

func TestThresholdWithABaselineBoundsTheDifference(t *testing.T) {
	limit := 0.5
	threshold := scenario.Threshold{
		Figure: "viewer_seconds", Max: &limit, Filter: scenario.Filter{From: time.Second, To: 3 * time.Second}, Baseline: &scenario.Window{To: time.Second},
	}
	assert.Equal(t, []string{"viewer_seconds from=1s to=3s above its value from 0s to 1s is 1.6, expected at most 0.5"}, buildReport(t, makeResult(t, threshold)).Failures)
}

func TestThresholdForEverySecondFindsTheWorstOne(t *testing.T) {
	// The viewer plays from 0.7 s to 4.7 s.
	threshold := scenario.Threshold{Figure: "viewer_seconds", Min: new(0.9), Filter: scenario.Filter{From: time.Second, To: 4 * time.Second}, EverySecond: true}
	assert.True(t, buildReport(t, makeResult(t, threshold)).Passed)
	threshold.From = 0
	assert.Equal(t, []string{"viewer_seconds to=4s in its worst second, at 0s, is 0.4, expected at least 0.9"}, buildReport(t, makeResult(t, threshold)).Failures)
	threshold.Figure = "refusals"
	assert.ErrorContains(t, ValidateFigures(&scenario.Scenario{Thresholds: []scenario.Threshold{threshold}}), `"refusals" is not measured by the second`)
}

func TestHostRegionFilter(t *testing.T) {
	report := buildReport(t, makeResult(t, scenario.Threshold{Figure: "delay_ms.p99", Max: new(699.0), Filter: scenario.Filter{HostRegion: scenario.Each}}))
	assert.Equal(t, []string{"delay_ms.p99 host_region=us-east is 700, expected at most 699"}, report.Failures)
	assert.Len(t, report.InvalidReasons, 2, "two regions have no hosts")
}

func TestServedShareOfCapacity(t *testing.T) {
	result := makeResult(t, scenario.Threshold{
		Figure: "served_capacity_share", Min: new(0.9), Filter: scenario.Filter{From: time.Second, To: 4 * time.Second, Region: "us-east"},
	})
	assert.Len(t, buildReport(t, result).InvalidReasons, 1, "the scenario states no capacity")
	result.Scenario.EdgeCapacity.ViewersPerNode = 2
	assert.Equal(t, []string{"served_capacity_share region=us-east from=1s to=4s is 0.25, expected at least 0.9"}, buildReport(t, result).Failures)
}

func TestValidateFigures(t *testing.T) {
	validate := func(figure, region string) error {
		return ValidateFigures(&scenario.Scenario{Thresholds: []scenario.Threshold{{Figure: figure, Filter: scenario.Filter{Region: region}}}})
	}
	require.NoError(t, validate("metrics.livedge_any_total.total", "east"))
	require.NoError(t, validate("frames.lost", ""))
	require.ErrorContains(t, validate("frames.lost", "east"), "that a filter applies to")
	require.ErrorContains(t, validate("delay_ms.p90", ""), `thresholds[0].figure: "delay_ms.p90"`)
	require.Error(t, validate("delay_ms", ""))

	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	for _, path := range paths {
		s, err := scenario.Load(path, nil)
		require.NoError(t, err)
		assert.NoError(t, ValidateFigures(s), path)
	}
}

func TestOnlyShardsOfOneRunMerge(t *testing.T) {
	first, second := makeResult(t), makeResult(t)
	_, err := BuildReport([]*ShardResult{first, second})
	require.ErrorContains(t, err, "shard 0/1 is given twice")
	second.Shard.Index, second.Scenario.Seed = 1, 2
	_, err = BuildReport([]*ShardResult{first, second})
	require.ErrorContains(t, err, "another scenario")
}

func TestLocalProcessesPartitionAShard(t *testing.T) {
	owners := map[int]int{}
	for index := range 3 {
		for _, shard := range divideShard(Options{Scenario: makeResult(t).Scenario, Shard: load.Shard{Index: index, Count: 3}, ProcessCount: 4})[:4] {
			require.Equal(t, 12, shard.Count)
			require.Equal(t, index, shard.Index%3)
			owners[shard.Index]++
		}
	}
	assert.Len(t, owners, 12)
}

func TestPlacementFigures(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	move := func(milliseconds int, channel, site string, from, to plan.Cut) Move {
		return Move{start.Add(time.Duration(milliseconds) * time.Millisecond), "east", channel, site, plan.Assignment{Cut: from}, plan.Assignment{Cut: to}}
	}
	record := &PlacementRecord{
		Regions: map[string]*RegionPlacement{"east": {ChannelCount: 100, MoveBytes: []int64{0, 20}, BackhaulBytes: []int64{100, 120}}},
		Moves: []Move{
			move(500, "a", "s0", 0, 1), move(500, "a", "s1", 0, 1), move(1400, "b", "s0", 0, 1),
			move(20_000, "a", "s0", 1, 0), move(40_000, "b", "s0", 1, 0),
		},
	}
	assert.Equal(t, &Placement{Moves: 5, MovedShare: 0.01, MaxMovedShare: 0.02, Reversals: 1, MoveTrafficShare: 0.1, MaxMoveTrafficShare: 0.2},
		record.summarize(start, 200, scenario.Filter{}))
}

func TestCountersSurviveRestarts(t *testing.T) {
	byName := map[string]*MetricSeries{}
	addScrape(byName, map[string]float64{cpuMetric: 10}, map[string]float64{cpuMetric: 14}, 0, 2, 3)
	addScrape(byName, map[string]float64{cpuMetric: 14}, map[string]float64{cpuMetric: 1}, 2, 3, 3)
	assert.Equal(t, []float64{2, 2, 1}, byName[cpuMetric].Values)
}

package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const streamingChannelCount = 100

// getBudget gives every third channel a budget that only single frames meet.
func getBudget(index int) time.Duration {
	if index%3 == 2 {
		return time.Duration(440+index) * time.Millisecond
	}
	return cluster.DefaultBudget
}

// newStreamingSimulation returns a region of push viewers whose sites have cores. Streaming every channel takes 1.2.
func newStreamingSimulation(t *testing.T, cores float64, strategy string) *simulation {
	s := newSimulation(t, streamingChannelCount, cluster.Capacity{CPUCores: cores}, config.Testing{PlacementStrategy: strategy})
	records := map[string]*cluster.Channel{}
	for index := range streamingChannelCount {
		records[formatChannel(index)] = &cluster.Channel{Budget: getBudget(index)}
	}
	s.hasPushViewers = true
	s.inputs.FindChannel = func(id string) (*cluster.Channel, *Pin) { return records[id], s.pins[id] }
	return s
}

// countLateViewers returns the viewers of site a whose channel needs single frames and does not get them.
func (s *simulation) countLateViewers() (count int) {
	for index := range s.channelCount {
		if getBudget(index) < cluster.DefaultBudget && s.sites[0].active[formatChannel(index)].ChunkMilliseconds > 0 {
			count += s.countViewers(s.sites[0], index)
		}
	}
	return count
}

func TestEveryFeedIsStreamedWhileEdgeCPUIsAmple(t *testing.T) {
	t.Parallel()
	s := newStreamingSimulation(t, 2.2, "")
	s.run(60)
	require.Empty(t, s.moves)
	feed := s.planner.DescribeChannel("ch0").Sites[0]
	require.Zero(t, feed.ChunkMilliseconds)
	require.InDelta(t, -300*25*chunkWriteCPU*s.planner.sites["a"].CPUFactor, feed.Gain.EdgeCPU, 0.02)
	require.Len(t, feed.Forms, len(solverForms))
}

func TestScarceCPUDelaysTheChannelsWhoseBudgetsAllowIt(t *testing.T) {
	t.Parallel()
	const cores = 1.15
	solved, popular := newStreamingSimulation(t, cores, ""), newStreamingSimulation(t, cores, StrategyPopularFirst)
	for _, s := range []*simulation{solved, popular} {
		s.run(200)
		require.LessOrEqual(t, s.buildEdgeReport(s.sites[0]).CPUTime.Seconds(), cores*(usableEdgeCPUShare+2*capacityBand))
		require.Zero(t, s.reversals)
	}
	require.Zero(t, solved.countLateViewers())
	require.Greater(t, popular.countLateViewers(), 100)
	require.True(t, slices.ContainsFunc(solved.moves, func(move Move) bool { return move.Reason == "cpu" && move.PredictedTo > move.PredictedFrom+50 }))
	for _, move := range solved.moves {
		require.Zero(t, move.To.RenditionCap, "a feed gives up delay, not quality")
	}
	t.Logf("%d moves; %d late viewers with %s", len(solved.moves), popular.countLateViewers(), StrategyPopularFirst)
}

func TestFeedsAreStreamedAgainWhenCPUReturns(t *testing.T) {
	t.Parallel()
	s := newStreamingSimulation(t, 2.2, "")
	s.edgeCPUTime = 700 * time.Millisecond
	s.run(150)
	require.Positive(t, s.planner.DescribeRegion().Sites[0].DelayedFeeds)
	s.edgeCPUTime = 0
	s.run(250)
	require.Zero(t, s.planner.DescribeRegion().Sites[0].DelayedFeeds)
	require.Equal(t, plan.Assignment{Cut: plan.DefaultCut}, *s.plan.Default)
	require.Zero(t, s.reversals)
}

func TestWaterfallOfAStreamedFeedAddsUpToTheAgeOfItsChunks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ chunkAge, expectedWait, expectedSave float64 }{
		"saved": {330, 30, 80}, "immediate": {220, 0, 0},
	} {
		_, feed := describeReportedChannel(t, func(channel *plan.ChannelReport) {
			channel.Uplink, channel.SavedAge, channel.RelayAge, channel.ReadyAge = newDelay(100), newDelay(180), newDelay(200), newDelay(300)
			channel.ChunkAge = newDelay(time.Duration(test.chunkAge))
		})
		delays, total := map[string]float64{}, 0.0
		for _, hop := range feed.Waterfall {
			delays[hop.Name], total = hop.Delay, total+hop.Delay
		}
		require.InDelta(t, test.chunkAge, total, 0.01, name)
		require.InDelta(t, test.expectedWait, delays["part"], 0.01, name)
		require.InDelta(t, test.expectedSave, delays["save"], 0.01, name)
	}
}

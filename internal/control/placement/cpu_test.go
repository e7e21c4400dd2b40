package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const worldRoundCount = 110

func TestControllerLeavesLessViewingLateThanAnyFixedStrategy(t *testing.T) {
	const capacityShare = 0.65
	for seed, shape := range []struct{ zipfExponent, costFactor float64 }{{1, 1}, {0.6, 0.6}, {1.3, 1.7}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			run := func(strategy string) *cpuWorld {
				workload := newCPUWorkload(capacityShare, strategy)
				workload.seed, workload.zipfExponent, workload.costFactor = uint64(seed), shape.zipfExponent, shape.costFactor
				return newCPUWorld(t, workload).run(worldRoundCount)
			}
			solved := run("")
			require.Zero(t, solved.reversals)
			require.LessOrEqual(t, solved.peakMovedShare, 0.02)
			for strategy := range strategyForms {
				lateShare := run(strategy).getLateShare()
				t.Logf("%.1f%% late, and %.1f%% with %s", 100*solved.getLateShare(), 100*lateShare, strategy)
				require.Less(t, solved.getLateShare(), lateShare, strategy)
			}
		})
	}
}

func TestControllerEndsTheGroupingOfFramesAtEdgeNodes(t *testing.T) {
	t.Parallel()
	countGroupedRounds := func(disabledSafeguards ...string) int {
		workload := newCPUWorkload(0.8, "")
		workload.settings.DisabledSafeguards = disabledSafeguards
		w := newCPUWorld(t, workload).run(40)
		w.groupedRounds = 0
		return w.run(60).groupedRounds
	}
	require.LessOrEqual(t, countGroupedRounds(), 3)
	require.Greater(t, countGroupedRounds(SafeguardEntryForm), 10)
}

func TestShortFaultGivesNoFeedUp(t *testing.T) {
	t.Parallel()
	measureLateSeconds := func(faultStart int) float64 {
		workload := newCPUWorkload(0.8, "")
		workload.addedDelay, workload.faultStart, workload.faultEnd = 1000, faultStart, faultStart+3
		w := newCPUWorld(t, workload).run(75)
		before := w.lateSeconds
		return w.run(20).lateSeconds - before
	}
	const viewerSeconds = 1500 * 20
	require.Less(t, measureLateSeconds(70), measureLateSeconds(math.MaxInt32)+0.01*viewerSeconds)
}

func TestResidualsFollowThePlayersOfASite(t *testing.T) {
	var counts residualCounts
	require.InDelta(t, 0.5, counts.buildTable().getShareAbove(priorMean), 0.01)
	for range 100 {
		// A fifth of the viewers has a slow last mile.
		counts.update([]float64{40, 42, 44, 46, 400, 40, 42, 44, 46, 5000})
	}
	table := counts.buildTable()
	require.InDelta(t, 40, table.findMedian(), residualStep)
	require.InDelta(t, 0.2, table.getShareAbove(100), 0.02)
	require.InDelta(t, 0.1, table.getShareAbove(1000), 0.02)
	require.InDelta(t, 1, table.getShareAbove(-1000), 0.001)
}

func TestBurstOfJoinsDoesNotMakeASmallSiteGroupFrames(t *testing.T) {
	t.Parallel()
	countGroupedRounds := func(reportedChannelCount int) int {
		const idleRoundCount = 5
		workload := newCPUWorkload(0.7, "")
		workload.channelCount, workload.viewerCount, workload.zipfExponent = 600, 750, 0.7
		w := newCPUWorld(t, workload)
		w.inputs.ChannelCount, w.round = reportedChannelCount, -idleRoundCount
		return w.run(idleRoundCount + 40).groupedRounds
	}
	require.Zero(t, countGroupedRounds(600))
	require.Greater(t, countGroupedRounds(0), 10, "the first feeds start in single frames")
}

func TestOnlyASiteThatCannotStreamABurstHasEntryFormsWhileIdle(t *testing.T) {
	for _, test := range []struct {
		cores                float64
		channelCount         int
		expectedChunkLengths []uint8
	}{{0.5, 2000, []uint8{0, plan.WholeParts}}, {0.5, 50, []uint8{0, 0}}, {4, 100_000, []uint8{0, 0}}} {
		workload := newCPUWorkload(1, "")
		workload.viewerCount = 0
		w := newCPUWorld(t, workload)
		nodes := slices.Clone(w.inputs.Members.WithRole(cluster.RoleEdge))
		nodes[0].Capacity.CPUCores = test.cores
		w.inputs.Members, w.inputs.ChannelCount = cluster.NewMembers(cluster.Membership{Nodes: nodes}), test.channelCount
		forms := w.run(5).plan.EntryForms[worldSite]
		for index, budget := range []time.Duration{450 * time.Millisecond, cluster.DefaultBudget} {
			assignment := forms.Apply(formFrames.withCap(0), &cluster.Channel{Budget: budget})
			require.Equal(t, test.expectedChunkLengths[index], assignment.ChunkMilliseconds, "%+v, budget %v", test, budget)
		}
	}
}

func TestSingleFramesAreWorthMoreCloseToTheBudget(t *testing.T) {
	site, feed := &Site{}, Feed{Channel: &Channel{}, Upstream: 200}
	measureGain := func(slack float64) float64 {
		budget := feed.predictPlayout(site, formParts).push + slack
		return feed.rateLateness(site, formParts, budget) - feed.rateLateness(site, formFrames, budget)
	}
	require.Greater(t, measureGain(50), float64(partDuration))
	require.Less(t, measureGain(1000), 1.0)
}

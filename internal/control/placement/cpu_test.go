package placement

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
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

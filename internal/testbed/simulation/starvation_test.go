package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	starvationStart, starvationEnd = 6, 22
	// settlingSeconds follow the start of starvation until the work has left, and returnSeconds its end until it is back.
	settlingSeconds, returnSeconds = 6, 8
)

// runWithFaults simulates the cluster of starved-regional.yaml, with 30 channels.
func runWithFaults(t *testing.T, seed uint64, faults ...scenario.Fault) (result *Result, table string) {
	s, err := scenario.Load("../../../scenarios/starved-regional.yaml", func(s *scenario.Scenario) {
		s.Seed, s.Scale.Channels, s.Channels[0].FrameRate, s.Thresholds = seed, 1.0/3, 15, nil
		s.Duration, s.Faults = (starvationEnd+returnSeconds+2)*time.Second, faults
	})
	require.NoError(t, err)
	result, err = Run(s)
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, result.WriteTable(&output))
	return result, output.String()
}

func TestWorkLeavesAStarvedNodeOnceAndReturnsAfterwards(t *testing.T) {
	for name, fault := range map[string]scenario.Fault{
		"random stops":  {Kind: scenario.FaultSteal, TimeShare: 0.6, StopLength: 100 * time.Millisecond},
		"regular stops": {Kind: scenario.FaultSteal, TimeShare: 0.6, StopLength: 250 * time.Millisecond, IsRegular: true},
		"quota":         {Kind: scenario.FaultCPULimit, CPUShare: 0.4},
	} {
		for seed, node := range []string{"dallas-regional-0", "washington-regional-1", "chicago-edge-0"} {
			t.Run(fmt.Sprintf("%s of %s", name, node), func(t *testing.T) {
				t.Parallel()
				fault := fault
				fault.Target, fault.At, fault.For = scenario.NewTarget(scenario.TargetNode, node), starvationStart*time.Second, (starvationEnd-starvationStart)*time.Second
				result, table := runWithFaults(t, uint64(seed), fault)
				require.Empty(t, result.Violations, table)
				require.LessOrEqual(t, result.MaxOriginStartCount, 1, table)
				usualBytes := float64(result.Seconds[starvationStart-1].ForwardedBytes[node])
				for index, second := range result.Seconds[starvationStart+settlingSeconds:] {
					index += starvationStart + settlingSeconds
					require.Zero(t, second.OutOfBudgetCount, "second %d\n%s", index, table)
					if share := float64(second.ForwardedBytes[node]) / usualBytes; index < starvationEnd {
						require.Less(t, share, 0.05, "share of its traffic to edges that the node sends in second %d\n%s", index, table)
					} else if index >= starvationEnd+returnSeconds {
						require.Greater(t, share, 0.6, "share of its traffic to edges that the node sends in second %d\n%s", index, table)
					}
				}
			})
		}
	}
}

func TestEdgeWithASlowNetworkPathGivesUpItsChannelsAndViewers(t *testing.T) {
	t.Parallel()
	const node = "chicago-edge-0"
	result, table := runWithFaults(t, 1, scenario.Fault{
		Kind: scenario.FaultDegrade, Target: scenario.NewTarget(scenario.TargetNode, node), Delay: 200 * time.Millisecond,
		At: starvationStart * time.Second, For: (starvationEnd - starvationStart) * time.Second,
	})
	usual, last := &result.Seconds[starvationStart-1], &result.Seconds[starvationEnd-1]
	require.Less(t, last.ForwardedBytes[node], usual.ForwardedBytes[node]/20, table)
	require.Less(t, last.ViewerCounts[node], usual.ViewerCounts[node]/20, table)
	require.Greater(t, result.Seconds[starvationEnd+returnSeconds].ForwardedBytes[node], usual.ForwardedBytes[node]/2, table)
}

// At 60%, some machines are found starved before the others, and may hand over once.
func TestNothingFlapsWhenAllMachinesLoseTime(t *testing.T) {
	for timeShare, maxStartCount := range map[float64]int{0.3: 0, 0.6: 1} {
		t.Run(fmt.Sprint(timeShare), func(t *testing.T) {
			t.Parallel()
			var faults []scenario.Fault
			for _, role := range []string{"regional", "edge"} {
				faults = append(faults, scenario.Fault{
					Kind: scenario.FaultSteal, Target: scenario.NewTarget(scenario.TargetRole, role), At: starvationStart * time.Second, TimeShare: timeShare, StopLength: 30 * time.Millisecond,
				})
			}
			result, table := runWithFaults(t, 1, faults...)
			require.LessOrEqual(t, result.MaxOriginStartCount, maxStartCount, table)
			for index, second := range result.Seconds {
				if maxStartCount == 0 || index >= starvationStart+settlingSeconds {
					require.Zero(t, second.MoveCount+second.OutOfBudgetCount, "second %d\n%s", index, table)
				}
			}
		})
	}
}

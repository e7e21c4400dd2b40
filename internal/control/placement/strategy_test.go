package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
)

func TestFixedStrategiesCapAndSteerAsTheSolverDoes(t *testing.T) {
	t.Parallel()
	const channelCount, backhaul = 200, 150e6
	for strategy, form := range strategyForms {
		s := newSimulationWithSites(t, 0, listEqualSites(backhaul), config.Testing{PlacementStrategy: strategy})
		s.run(5)
		s.channelCount, s.audience = channelCount, newAudience(channelCount)
		s.run(90)
		require.Less(t, s.audience.findPeakBackhaul(), backhaul, strategy)
		steeredCount := 0
		for _, channel := range s.plan.Channels {
			steeredCount += len(channel.SteeredSites)
		}
		require.Positive(t, steeredCount, strategy)
		for id, assignment := range s.sites[0].active {
			if getForm(assignment) != formFrames || strategy != StrategyPopularFirst && strategy != StrategyBudgetFirst {
				require.Equal(t, form, getForm(assignment), "form of %s under %s", id, strategy)
			}
		}
	}
}

func TestFixedStrategyMovesRunningFeeds(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 20, cluster.Capacity{}, config.Testing{})
	s.run(10)
	s.inputs.Policy.Strategy = StrategyAllRegional
	s.run(50)
	require.Len(t, s.moves, 40)
	for _, move := range s.moves {
		require.Equal(t, ReasonStrategy, move.Reason)
		require.Equal(t, formAllRegional.withCap(0), move.To)
	}
	s.moves, s.inputs.Policy.Strategy = nil, StrategyAllEdge
	s.run(90)
	require.Len(t, s.moves, 40)
	for _, move := range s.moves {
		require.Equal(t, ReasonStrategy, move.Reason)
		require.Equal(t, formFrames.withCap(0), move.To)
	}
}

func TestReportedCoresApplyUnlessALimitIsDeclared(t *testing.T) {
	t.Parallel()
	for declaredCores, expectsMoves := range map[float64]bool{0: true, 4: false} {
		s := newSimulation(t, 200, cluster.Capacity{CPUCores: declaredCores}, config.Testing{})
		s.coreCount, s.edgeCPUTime = 2, 1950*time.Millisecond
		s.run(20)
		require.Equal(t, expectsMoves, len(s.moves) > 0, "moves with %v declared cores", declaredCores)
		for _, move := range s.moves {
			require.Equal(t, Reason("cpu"), move.Reason)
			require.Greater(t, move.To.Cut, plan.DefaultCut)
		}
	}
}

func TestGainComparesWithAllRegionalAndNoCap(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 3, cluster.Capacity{}, config.Testing{})
	s.pins["ch1"] = &Pin{Assignment: formAllRegional.withCap(0)}
	s.pins["ch2"] = &Pin{Assignment: formAllRegional.withCap(1)}
	s.run(10)
	atDefault := s.planner.DescribeChannel("ch0").Sites[0].Gain
	require.InDelta(t, partDuration-frameDuration, atDefault.Age, 0.1)
	require.InDelta(t, partDuration-frameDuration, atDefault.Delay, 0.1)
	require.Negative(t, atDefault.EdgeCPU)
	require.Positive(t, atDefault.RegionalCPU)
	require.Zero(t, s.planner.DescribeChannel("ch1").Sites[0].Gain)
	require.InDelta(t, atDefault.Delay, s.planner.DescribeChannel("ch1").Sites[0].FramesGain.Delay, 0.1)
	require.Negative(t, s.planner.DescribeChannel("ch1").Sites[0].FramesGain.EdgeCPU)
	require.Zero(t, s.planner.DescribeChannel("ch0").Sites[0].FramesGain)
	require.InDelta(t, 1300e3, s.planner.DescribeChannel("ch2").Sites[0].Gain.Backhaul, 1e5)
}

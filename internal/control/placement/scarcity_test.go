package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// runAudience runs 90 rounds of an audience that starts after the planner.
func runAudience(t testing.TB, channelCount int, capacities []cluster.Capacity, disabledSafeguards ...string) *simulation {
	s := newSimulationWithSites(t, 0, capacities, config.Testing{DisabledSafeguards: disabledSafeguards})
	s.run(5)
	s.channelCount, s.audience = channelCount, newAudience(channelCount)
	s.run(90)
	return s
}

// listEqualSites returns four sites with bitsPerSecond of backhaul.
func listEqualSites(bitsPerSecond int64) []cluster.Capacity {
	return slices.Repeat([]cluster.Capacity{{BackhaulBitsPerSecond: bitsPerSecond}}, 4)
}

func (a *audience) findPeakBackhaul() float64 {
	return slices.Max(slices.Collect(maps.Values(a.peakBackhaul)))
}

func TestGrowingAudienceNeverFillsTheBackhaul(t *testing.T) {
	t.Parallel()
	const channelCount = 200
	for _, backhaul := range []int64{80e6, 150e6, 300e6} {
		s := runAudience(t, channelCount, listEqualSites(backhaul))
		require.Less(t, s.audience.findPeakBackhaul(), usableShare*float64(backhaul))
		require.Zero(t, s.audience.audioOnlyViewers)
		require.Zero(t, s.reversals)
		require.LessOrEqual(t, s.peakMoves, channelCount/100)
	}
	s := runAudience(t, channelCount, listEqualSites(80e6), SafeguardEntryCap)
	require.Greater(t, s.audience.findPeakBackhaul(), 80e6, "moves alone are too slow")
}

func TestCongestionOfAFullLinkTakesNoVideoAway(t *testing.T) {
	t.Parallel()
	// The lowest renditions need 85% of the backhaul.
	s := newSimulation(t, 40, cluster.Capacity{BackhaulBitsPerSecond: 27e6}, config.Testing{})
	s.run(100)
	s.congested = true
	s.run(60)
	for _, move := range s.moves {
		require.Less(t, move.To.RenditionCap, uint8(plan.AudioOnly))
	}
}

func TestAmpleBackhaulCapsAndSteersNothing(t *testing.T) {
	t.Parallel()
	s := runAudience(t, 200, listEqualSites(2e9))
	require.Equal(t, 2500e3, s.audience.playedBitrate.get())
	for _, channel := range s.plan.Channels {
		require.Zero(t, channel.Steering)
	}
}

func TestLaddersOfOneRenditionDoNotMakeASiteScarce(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 20, cluster.Capacity{BackhaulBitsPerSecond: 1e9}, config.Testing{})
	s.ladder = s.ladder[:1]
	s.run(10)
	require.Zero(t, s.plan.EntryRules["a"].RenditionCap)
	require.Less(t, s.plan.EntryRules["a"].FeedsPerSecond, 100.0)
}

func TestEntryRuleFollowsTheSpareBackhaul(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 400, scarceBackhaul, config.Testing{})
	s.run(5)
	require.EqualValues(t, plan.LowestRendition, s.plan.EntryRules["a"].RenditionCap)
	s.channelCount = 2
	s.run(60)
	require.Zero(t, s.plan.EntryRules["a"].RenditionCap)
	require.NotContains(t, s.plan.Channels, "ch399", "an ended feed starts again by the entry rule")
}

func TestSmallChannelsAreSteeredWithinTheBudget(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 400, scarceBackhaul, config.Testing{})
	s.run(10)
	require.Zero(t, s.plan.Channels["ch0"].Steering)
	require.Len(t, s.plan.Channels["ch399"].JoinSites, 1)
	require.Len(t, s.plan.Channels["ch399"].SteeredSites, 1)

	s.congested = true
	s.run(1)
	require.Zero(t, s.plan.Channels["ch399"].Steering, "a congested site takes no steered join")

	s.congested = false
	s.run(1)
	require.NotZero(t, s.plan.Channels["ch399"].Steering)

	s.roundTrip = 500 * time.Millisecond
	s.run(20)
	require.Zero(t, s.plan.Channels["ch399"].Steering)
}

func TestOneScarceSiteSteersToTheOthers(t *testing.T) {
	t.Parallel()
	capacities := []cluster.Capacity{{BackhaulBitsPerSecond: 80e6}, {}, {}, {}}
	steered, unsteered := runAudience(t, 200, capacities), runAudience(t, 200, capacities, SafeguardJoinSteering)
	require.Less(t, len(steered.sites[0].active), len(unsteered.sites[0].active)*2/3)
}

func TestSteeringKeepsASiteWithinItsViewerLimit(t *testing.T) {
	t.Parallel()
	// Each site has 238 viewers of its own. Only site a has spare backhaul.
	const maxViewers = 400
	capacities := listEqualSites(80e6)
	capacities[0] = cluster.Capacity{}
	require.Greater(t, runAudience(t, 200, capacities).audience.peakViewers["a"], float64(maxViewers))
	capacities[0].Viewers = maxViewers
	require.Less(t, runAudience(t, 200, capacities).audience.peakViewers["a"], float64(maxViewers))
}

func TestNewPlannerGoesOnSteering(t *testing.T) {
	t.Parallel()
	s := runAudience(t, 200, listEqualSites(400e6))
	s.replacePlanner(config.Testing{})
	s.run(20)
	steeredCount := 0
	for _, channel := range s.plan.Channels {
		steeredCount += min(len(channel.SteeredSites), 1)
	}
	require.Greater(t, steeredCount, 100)
}

// BenchmarkScarcity reports the peak load of a backhaul, at full payload, with
// each safeguard that limits it switched off.
func BenchmarkScarcity(b *testing.B) {
	for _, channelCount := range []int{100, 2000} {
		for _, kbpsPerChannel := range []int{230, 400, 750, 1500} {
			for _, disabled := range []string{"none", SafeguardEntryCap, SafeguardReserve, SafeguardJoinSteering} {
				backhaul := int64(1000 * kbpsPerChannel * channelCount)
				b.Run(fmt.Sprintf("%d-channels/%d-mbps/disabled=%s", channelCount, backhaul/1e6, disabled), func(b *testing.B) {
					var s *simulation
					for b.Loop() {
						s = runAudience(b, channelCount, listEqualSites(backhaul), disabled)
					}
					b.ReportMetric(100*s.audience.findPeakBackhaul()/float64(backhaul), "peak-%")
					b.ReportMetric(s.audience.playedBitrate.get()/1000, "played-kbps")
					b.ReportMetric(float64(s.audience.audioOnlyViewers), "audio-only-s")
					b.ReportMetric(float64(len(s.moves)), "moves")
				})
			}
		}
	}
}

package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

var stabilitySafeguards = []string{SafeguardSmoothing, SafeguardEntryBand, SafeguardMoveCost, SafeguardDwell, SafeguardMoveLimit, SafeguardBrake, SafeguardLinkDamping}

// scarceBackhaul carries the lowest rendition of 35 of 40 channels.
var scarceBackhaul = cluster.Capacity{BackhaulBitsPerSecond: 22e6}

func TestNoiseCausesNoMoves(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 200, cluster.Capacity{}, config.Testing{})
	s.run(60)
	s.moves = nil
	settled := s.plan
	s.run(120)
	require.Empty(t, s.moves)
	require.Same(t, settled, s.plan)
	require.Less(t, s.planner.DescribeRegion().PredictionError, 20.0)
}

func TestFlappingLinkStaysWithinTheMoveLimits(t *testing.T) {
	t.Parallel()
	s := newFlappingSimulation(t, 200, config.Testing{})
	s.run(10)
	s.runFlappingLink(8)
	require.LessOrEqual(t, s.peakMoves, 200/100)
	require.Zero(t, s.reversals)
}

func TestFlappingLinkWithoutSafeguardsMovesEveryChannel(t *testing.T) {
	t.Parallel()
	s := newFlappingSimulation(t, 200, config.Testing{DisabledSafeguards: stabilitySafeguards})
	s.run(10)
	s.runFlappingLink(8)
	require.Greater(t, s.peakMoves, 200/2)
	require.Greater(t, s.reversals, 200)
}

func TestScarceBackhaulShedsTheSmallestAudiences(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.run(100)
	require.Less(t, s.measureBackhaul(), float64(scarceBackhaul.BackhaulBitsPerSecond))
	require.Less(t, s.plan.Lookup("ch0", "a").RenditionCap, uint8(plan.AudioOnly))
	require.EqualValues(t, plan.AudioOnly, s.plan.Lookup("ch39", "a").RenditionCap)
	require.Equal(t, Reason("backhaul"), s.planner.DescribeChannel("ch39").Sites[0].Reason)
	require.Zero(t, s.reversals)
}

func TestCongestionNeverCapsARendition(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, cluster.Capacity{BackhaulBitsPerSecond: 1e9}, config.Testing{})
	s.congested = true
	s.run(120)
	for _, site := range s.planner.DescribeRegion().Sites {
		require.Zero(t, site.CappedFeeds)
	}
}

func TestFlashCrowdLiftsACapWithinTheDwellTime(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	var capped string
	for capped == "" {
		if s.run(1); len(s.moves) > 0 && s.moves[0].To.RenditionCap > 0 {
			capped = s.moves[0].Channel
		}
	}
	s.viewers[capped] = 5000
	s.run(3)
	require.Zero(t, s.plan.Lookup(capped, "a").RenditionCap)
}

func TestNewPlannerKeepsTheInheritedPlan(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.run(150)
	inherited := s.plan
	s.replacePlanner(config.Testing{})
	s.moves = nil
	s.run(30)
	require.Empty(t, s.moves)
	for id, channel := range inherited.Channels {
		require.Equal(t, channel.Overrides, s.plan.Channels[id].Overrides)
	}
	s.run(60)
	require.Less(t, len(s.moves), 10)
}

func TestSilentSiteKeepsItsPlacement(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.run(100)
	s.silentSite = "b"
	s.run(3)
	before := s.plan
	s.run(120)
	require.Equal(t, "unreachable", s.planner.DescribeRegion().Sites[1].State)
	for id := range before.Channels {
		require.Equal(t, before.Lookup(id, "b"), s.plan.Lookup(id, "b"))
	}
}

func TestFreezeStopsEverythingExceptPins(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.inputs.Policy.Frozen = true
	s.run(20)
	require.Empty(t, s.moves)

	pinned := plan.Assignment{Cut: plan.CutAllEdge, RenditionCap: 1}
	s.pins["ch7"] = &Pin{Assignment: pinned, Sites: []string{"b"}}
	s.run(1)
	require.Len(t, s.moves, 1)
	require.Equal(t, pinned, s.plan.Lookup("ch7", "b"))

	s.inputs.Policy.Frozen = false
	s.run(100)
	require.Equal(t, pinned, s.plan.Lookup("ch7", "b"))
}

func TestReservationClearsBackhaulBeforeTheShow(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.run(100)
	const showBitrate = 2500e3 + 1200e3 + 500e3
	limit := (usableShare + capacityBand) * float64(scarceBackhaul.BackhaulBitsPerSecond)
	require.Greater(t, s.measureBackhaul()+showBitrate, limit)
	start := s.now.Add(reservationLead)
	s.inputs.Policy.Reservations = []Reservation{{Channel: "show", Start: start, End: start.Add(time.Hour), Viewers: 100000}}
	s.run(int(reservationLead / RoundInterval))
	require.Less(t, s.measureBackhaul()+showBitrate, limit)
	require.Zero(t, s.plan.Lookup("show", "a").RenditionCap)
}

func TestPredictLossMovesViewersAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, cluster.Capacity{Viewers: 2000}, config.Testing{})
	s.run(20)
	lostSite, err := s.planner.PredictLoss(Loss{Site: "a"})
	require.NoError(t, err)
	require.InDelta(t, lostSite.Before[0].Viewers+lostSite.Before[1].Viewers, lostSite.After[0].Viewers, 2)
	require.Empty(t, lostSite.Before[1].Overloaded)
	require.Equal(t, []string{"viewers"}, lostSite.After[0].Overloaded)

	detour, err := s.planner.PredictLoss(Loss{DetouredSites: []string{"b"}, DetourRoundTrip: 2000})
	require.NoError(t, err)
	require.Equal(t, lostSite.Before, detour.Before)
	require.Zero(t, detour.After[0].LateViewers)
	require.Equal(t, detour.After[1].Viewers, detour.After[1].LateViewers)
}

func TestWaterfallAddsUpToTheDelay(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 3, cluster.Capacity{}, config.Testing{})
	s.run(20)
	s.planner.feeds["a"]["ch1"].playback.addReports(s.now, []plan.PlayerReport{{Track: media.TrackVideo0, Delay: 810 * time.Millisecond}})
	feed := s.planner.DescribeChannel("ch1").Sites[0]
	total := 0.0
	for _, hop := range feed.Waterfall {
		total += hop.Delay
	}
	require.InDelta(t, *feed.Delay, total, 0.5)
	require.EqualValues(t, 810, *feed.Delay)
	require.InDelta(t, 211+partDuration+hlsHoldBack, *feed.HLSDelay, 40)
}

func TestPopularFirstFillsTheEdgeInOrderOfAudience(t *testing.T) {
	t.Parallel()
	s := newStreamingSimulation(t, 1.15, StrategyPopularFirst)
	s.run(280) // About 90 channels move, one in two rounds.
	require.Equal(t, formFrames.withCap(0), s.plan.Lookup("ch0", "a"))
	require.Equal(t, formAllRegional.withCap(0), s.plan.Lookup("ch99", "a"))
}

func TestPopularFirstUsesAllBackhaulAndNoOtherControl(t *testing.T) {
	knownbug.ExpectFailure(t, "K69", func(t *testing.T) {
		s := newSimulation(t, 40, cluster.Capacity{BackhaulBitsPerSecond: 135e6}, config.Testing{})
		s.inputs.Policy.Strategy = StrategyPopularFirst
		s.run(130)
		require.Empty(t, s.plan.EntryRules)
		require.Zero(t, s.plan.Channels["ch39"].Steering)
	})
}

func TestSizeTopologyKeepsTheBackhaulLimit(t *testing.T) {
	t.Parallel()
	layout := topology.Default()
	layout.Sites[0].BackhaulMbps = 2000
	layout.Sites[1].EgressMbps = 1000
	workload := DefaultWorkload()
	workload.LowerShare = 2.0 / 3
	sizings, err := SizeTopology(layout, workload)
	require.NoError(t, err)
	limited, unlimited := sizings[0].Sites[0], sizings[0].Sites[1]
	require.LessOrEqual(t, limited.Resources["backhaul"].Used, 2000e6)
	require.Positive(t, limited.CappedViewers)
	require.Zero(t, unlimited.CappedViewers)
	require.Empty(t, limited.Overloaded)
	require.Equal(t, []string{"egress"}, unlimited.Overloaded)
	require.InEpsilon(t, 1464e3*float64(unlimited.Viewers), unlimited.Resources["egress"].Used, 0.01)
}

// BenchmarkSafeguards reports each safeguard's own effect on 2,000 channels
// behind a flapping link: as the only one, and as the only one missing.
func BenchmarkSafeguards(b *testing.B) {
	runVariant := func(name string, disabled []string) {
		b.Run(name, func(b *testing.B) {
			var s *simulation
			for b.Loop() {
				s = newFlappingSimulation(b, 2000, config.Testing{DisabledSafeguards: disabled})
				s.run(10)
				s.runFlappingLink(8)
			}
			b.ReportMetric(float64(len(s.moves)), "moves")
			b.ReportMetric(100*float64(s.peakMoves)/2000, "peak-%")
			b.ReportMetric(float64(s.reversals), "reversals")
		})
	}
	runVariant("all", nil)
	runVariant("none", stabilitySafeguards)
	for index, safeguard := range stabilitySafeguards {
		runVariant("only/"+safeguard, slices.Delete(slices.Clone(stabilitySafeguards), index, index+1))
		runVariant("without/"+safeguard, []string{safeguard})
	}
}

func TestReasonNamesNoRemovedPin(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 40, scarceBackhaul, config.Testing{})
	s.inputs.Policy.Frozen = true
	s.run(20)
	s.pins["ch7"] = &Pin{Assignment: plan.Assignment{Cut: plan.CutAllEdge, RenditionCap: 1}}
	s.run(1)
	require.Equal(t, ReasonPin, s.planner.DescribeChannel("ch7").Sites[0].Reason)
	delete(s.pins, "ch7")
	s.run(1)
	require.EqualValues(t, "released", s.planner.DescribeChannel("ch7").Sites[0].Reason)
}

func TestFeedLeavesTheCutsThatNeverWinOnceItsPinIsRemoved(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 4, cluster.Capacity{}, config.Testing{})
	s.pins["ch0"], s.pins["ch1"] = &Pin{}, &Pin{Assignment: plan.Assignment{Cut: plan.CutAfterFilter}}
	s.run(60)
	require.Equal(t, plan.CutAllEdge, s.plan.Lookup("ch0", "a").Cut)
	clear(s.pins)
	s.run(10)
	for id := range s.plan.Channels {
		require.GreaterOrEqual(t, s.plan.Lookup(id, "a").Cut, plan.DefaultCut, id)
	}
}

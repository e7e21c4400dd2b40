package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

func TestMovesBetweenAllCutsSkipAndRepeatNothing(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, playlistDemand)
		time.Sleep(time.Second)
		first := h.newest.Load()
		for from := range plan.Cut(plan.CutCount) {
			for to := range plan.Cut(plan.CutCount) {
				for _, cut := range []plan.Cut{from, to} {
					s.setAssignment(plan.Assignment{Cut: cut}, true)
					time.Sleep(730 * time.Millisecond)
					require.Equal(t, cut, s.getReport(TierEdge, "d-edge-0").Channels[testChannel].Active.Cut)
				}
			}
		}
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
		require.LessOrEqual(t, v.getMaxAge(topTrack, first), directDelay+time.Millisecond)
		require.Len(t, v.getSummary().playlists, v.getSummary().entryCount)
		metrics := s.hubs[TierEdge]["d-edge-0"].metrics
		require.Zero(t, testutil.ToFloat64(metrics.duplicateBytes))
		require.Zero(t, testutil.ToFloat64(metrics.fetches))
	})
}

func TestEdgeEnforcesDwellTimeAndWarmUpLimit(t *testing.T) {
	const channelCount = 3 * maxWarmUps
	simulate(t, 1, func(s *simulation) {
		for number := range channelCount {
			s.startHost(fmt.Sprint("ch", number))
			s.startViewer("b-edge-0", fmt.Sprint("ch", number), Demand{})
		}
		countChannels := func(matches func(*plan.ChannelReport) bool) (count int) {
			for _, report := range s.getReport(TierEdge, "b-edge-0").Channels {
				if matches(report) {
					count++
				}
			}
			return count
		}
		isRegional := func(report *plan.ChannelReport) bool { return report.Active.Cut == plan.CutAllRegional }
		time.Sleep(time.Second)
		s.setAssignment(plan.Assignment{Cut: plan.CutAllRegional}, false)
		for range 40 {
			time.Sleep(TickInterval)
			require.LessOrEqual(t, countChannels(func(report *plan.ChannelReport) bool { return report.Moving }), maxWarmUps)
		}
		require.Equal(t, channelCount, countChannels(isRegional))
		s.setAssignment(plan.Assignment{Cut: plan.DefaultCut}, false)
		time.Sleep(placementDwell - 3*time.Second)
		require.Equal(t, channelCount, countChannels(isRegional))
		time.Sleep(5 * time.Second)
		require.Zero(t, countChannels(isRegional))
	})
}

func TestRenditionCapKeepsTracksOffTheBackhaul(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		_, other := s.findOwner("b")
		v := s.startViewer(other, testChannel, Demand{Tracks: allTracks})
		time.Sleep(2 * time.Second)
		s.setAssignment(plan.Assignment{Cut: plan.CutAllEdge, RenditionCap: 1}, false)
		time.Sleep(time.Second)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Available())
		time.Sleep(3 * time.Second)
		require.Equal(t, allTracks, v.Reachable(), "viewers have a keyframe interval to leave")
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
		time.Sleep(1500 * time.Millisecond)
		first := h.newest.Load()
		time.Sleep(2 * time.Second)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Reachable())
		require.Len(t, v.listMissing(topTrack, first, first+8), 9)
		s.setAssignment(plan.Assignment{Cut: plan.CutAllEdge}, false)
		time.Sleep(2 * time.Second)
		require.Equal(t, allTracks, v.Available())
		v.requireComplete(middleTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
		v.requireComplete(topTrack, h.newest.Load()-5, h.newest.Load()-1, steadyPause)
	})
}

func TestEntryRuleCapsANewFeedUntilThePlanPlacesIt(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		const site = "b-edge"
		s.plan.Store(&plan.Plan{EntryRules: map[string]plan.EntryRule{site: {RenditionCap: 1, FeedsPerSecond: 1}}})
		s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(2 * time.Second)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Reachable())

		rules := map[string]plan.EntryRule{site: {RenditionCap: plan.LowestRendition}}
		s.plan.Store(&plan.Plan{EntryRules: rules})
		time.Sleep(2 * time.Second)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Available(), "a new rule moves no feed")

		placed := plan.ChannelPlan{Overrides: map[string]plan.Assignment{site: {Cut: plan.DefaultCut}}}
		s.plan.Store(&plan.Plan{EntryRules: rules, Channels: map[string]plan.ChannelPlan{testChannel: placed}})
		time.Sleep(2 * time.Second)
		require.Equal(t, allTracks, v.Available())
	})
}

func TestCappedRenditionContinuesUntilAKeyframeOfTheLowerOne(t *testing.T) {
	const keyframeInterval = 50
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel).editEntry.Store(new(func(entry *media.IndexEntry) {
			for position := range entry.Tracks {
				entry.Tracks[position].Keyframe = entry.Index%keyframeInterval == 0
			}
		}))
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(2 * time.Second)
		s.setAssignment(plan.Assignment{Cut: plan.DefaultCut, RenditionCap: 1}, true)
		time.Sleep(keyframeInterval * partDuration)
		v.requireComplete(topTrack, 0, keyframeInterval-1, steadyPause)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Reachable())
	})
}

func TestEndedShowIsNotReported(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		const lastIndex = 9
		h := s.startHost(testChannel)
		h.editEntry.Store(new(func(entry *media.IndexEntry) {
			entry.EndOfShow = entry.Index == lastIndex
			h.isStalled.Store(entry.Index > lastIndex)
		}))
		s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(time.Second)
		require.Len(t, s.getReport(TierEdge, "b-edge-0").Channels, 1)
		time.Sleep(2 * time.Second)
		require.Empty(t, s.getReport(TierEdge, "b-edge-0").Channels)
	})
}

func TestNewFeedKeepsTheFormOfItsBudgetUntilThePlanPlacesIt(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		forms := plan.EntryForms{"": {{Cut: plan.DefaultCut}, {MinBudgetMilliseconds: 700, Cut: plan.CutAfterPackage, ChunkMilliseconds: plan.WholeParts}}}
		s.plan.Store(&plan.Plan{EntryForms: map[string]plan.EntryForms{"b-edge": forms}})
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(2 * time.Second)
		changed := map[string]plan.EntryForms{"b-edge": {"": {{Cut: plan.DefaultCut}}}}
		s.plan.Store(&plan.Plan{EntryForms: changed})
		time.Sleep(2 * time.Second)
		require.Equal(s.t, plan.Assignment{Cut: plan.CutAfterPackage, ChunkMilliseconds: plan.WholeParts}, s.getReport(TierEdge, "b-edge-0").Channel(testChannel).Active)
		require.Zero(s.t, s.getLinkSnapshot("b-0", "b-edge-0").itemCounts[itemChunk])

		placed := plan.ChannelPlan{Overrides: map[string]plan.Assignment{"b-edge": {Cut: plan.DefaultCut}}}
		s.plan.Store(&plan.Plan{EntryForms: changed, Channels: map[string]plan.ChannelPlan{testChannel: placed}})
		time.Sleep(3 * time.Second)
		v.requireStreamed(topTrack, h.newest.Load()-5, h.newest.Load()-1, chunkDelay+siteDelay)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
	})
}

func TestLowestPresentRenditionPassesTheCap(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel).editEntry.Store(new(func(entry *media.IndexEntry) {
			for position := range entry.Tracks {
				entry.Tracks[position].Present = entry.Tracks[position].Track != lowTrack
			}
		}))
		v := s.startViewer("b-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(2 * time.Second)
		s.setAssignment(plan.Assignment{Cut: plan.DefaultCut, RenditionCap: plan.LowestRendition}, true)
		time.Sleep(2 * maxWithdrawalTime)
		require.True(s.t, v.Reachable().Contains(middleTrack))
	})
}

func TestRenditionThatReplacedTheLowestContinuesUntilItsViewersHaveLeft(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		s.setAssignment(plan.Assignment{Cut: plan.DefaultCut, RenditionCap: plan.LowestRendition}, true)
		v := s.startViewer("b-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(2 * time.Second)
		h.editEntry.Store(new(func(entry *media.IndexEntry) {
			for position := range entry.Tracks {
				entry.Tracks[position].IsBlank = entry.Tracks[position].Track == lowTrack
			}
		}))
		time.Sleep(3 * time.Second)
		require.Equal(s.t, newTrackSet(middleTrack, lowTrack), v.Available())
		first := h.newest.Load()
		h.editEntry.Store(nil)
		time.Sleep(withdrawalTime)
		require.Equal(s.t, newTrackSet(lowTrack), v.Available())
		v.requireComplete(middleTrack, first, h.newest.Load()-1, steadyPause)
		time.Sleep(3 * time.Second)
		require.Equal(s.t, newTrackSet(lowTrack), v.Reachable())
	})
}

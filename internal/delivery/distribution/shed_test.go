package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

func TestUnwatchedRenditionIsNotOfferedAboveAShedOne(t *testing.T) {
	topAndLow := newTrackSet(topTrack, lowTrack)
	require.Zero(t, getAvailable(allTracks, topAndLow, topAndLow))
	require.Equal(t, newTrackSet(middleTrack, lowTrack), getAvailable(allTracks, newTrackSet(topTrack), topAndLow))
	require.Equal(t, newTrackSet(topTrack), getAvailable(allTracks, newTrackSet(lowTrack), topAndLow))
}

func TestCappedBackhaulShedsFromTheTopAndResumesAtAKeyframe(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		setCap := func(bitsPerSecond int64) {
			for _, node := range s.members.WithRole(cluster.RoleRegional) {
				s.updateLink(node.Name, "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = bitsPerSecond })
			}
		}
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(3 * time.Second)

		setCap(150_000)
		time.Sleep(time.Second)
		before := s.getLinkSnapshot("b-0", "b-edge-0").videoBytes
		time.Sleep(10 * time.Second)
		require.Equal(t, newTrackSet(middleTrack, lowTrack), v.Available())
		require.LessOrEqual(t, 8*(s.getLinkSnapshot("b-0", "b-edge-0").videoBytes-before), 10*150_000)
		v.requireComplete(middleTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)

		setCap(1)
		time.Sleep(2*time.Second + 2*partDuration)
		require.Zero(t, v.Available())
		require.Equal(t, "b-0", s.getPrimary(TierEdge, "b-edge-0"), "a detour is no better")

		liftedAt := h.newest.Load()
		setCap(0)
		time.Sleep(3 * time.Second)
		require.Equal(t, allTracks, v.Available())
		missing := v.listMissing(topTrack, liftedAt, h.newest.Load()-1)
		resumedAt := media.FirstIndex(0) + missing[len(missing)-1] + 1
		require.Zero(t, newEntry(resumedAt).PartInSegment)
		require.LessOrEqual(t, resumedAt, liftedAt+partsPerSegment)
		v.requireComplete(lowTrack, resumedAt, h.newest.Load()-1, steadyPause)
	})
}

func TestRelayReportsVideoThatReplicationSheds(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		setCap := func(bitsPerSecond int64) {
			for _, name := range []string{"a-0", "c-0"} {
				for _, receiver := range []string{"b-0", "b-1", "b-edge-0"} {
					s.updateLink(name, receiver, func(link *simulatedLink) { link.videoBitsPerSecond = bitsPerSecond })
				}
			}
		}
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		h.missesVideo.Store(true)
		setCap(1)
		time.Sleep(1500 * time.Millisecond)
		require.Zero(t, v.Available(), "unwatched renditions are missing too")
		time.Sleep(4 * time.Second)
		time.Sleep(5 * time.Second)
		require.Zero(t, s.getLinkSnapshot("c-0", "b-0").audioBytes, "nothing that cannot be shed crosses a full link")
		require.Equal(t, "b-0", s.getPrimary(TierRelay, "b-0"))

		// Only the link from the origin stays narrow, so the other follower is a detour.
		s.updateLink("c-0", "b-0", func(link *simulatedLink) { link.videoBitsPerSecond = 0 })
		time.Sleep(budgetPolicies[reasonVideo].maxBackoff + 2*time.Second)
		require.Equal(t, "c-0", s.getPrimary(TierRelay, "b-0"))
		require.Equal(t, allTracks, v.Available())
		v.requireComplete(topTrack, h.newest.Load()-5, h.newest.Load()-1, steadyPause)
	})
}

func TestRenditionBeyondTheCutoffIsWithdrawnUntilItsNextKeyframe(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for _, node := range s.members.WithRole(cluster.RoleRegional) {
			s.updateLink(node.Name, "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond, link.isCutoffAdvisory = 150_000, true })
		}
		for v.Available().Contains(topTrack) {
			time.Sleep(TickInterval)
		}
		require.True(t, v.Reachable().Contains(topTrack))
		v.SetDemand(Demand{Tracks: newTrackSet(topTrack, middleTrack)})
		for range 2 * time.Second / TickInterval {
			time.Sleep(TickInterval)
			require.True(t, v.Available().Contains(middleTrack))
		}
		stoppedAt := v.listMissing(topTrack, media.FirstIndex(0), h.newest.Load()-1)[0]
		require.LessOrEqual(t, newEntry(stoppedAt).PartInSegment, 1)
		v.requireComplete(middleTrack, stoppedAt-1, h.newest.Load()-1, steadyPause)
	})
}

func TestPartsFromAShortCutoffCanBeRequestedAfterwards(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, Demand{Tracks: newTrackSet(lowTrack)})
		time.Sleep(3 * time.Second)
		first := h.newest.Load()
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
		time.Sleep(3 * partDuration)
		require.False(t, v.Reachable().Contains(topTrack))
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = 0 })
		time.Sleep(2 * time.Second)
		v.SetDemand(topDemand)
		v.Backfill(topTrack, first)
		time.Sleep(partDuration)
		v.requireComplete(topTrack, first, h.newest.Load()-1, steadyPause)
	})
}

func TestJoinGetsTheWholeWindowWhileTheLinkCarriesLiveVideo(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		s.startHost("ch1")
		s.startViewer("b-edge-0", "ch1", Demand{})
		s.hubs[TierRelay]["b-0"].Subscribe(testChannel, &viewer{t: s.t})
		time.Sleep(10 * time.Second)
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) {
			link.videoBitsPerSecond = 5_000_000
			link.demands = append(link.demands, linkDemand{time.Now(), bandBackfill.getFirstPriority(), 1_000_000})
		})
		time.Sleep(2 * TickInterval)
		listedIndex := h.newest.Load() - uint64(5*time.Second/partDuration)
		v := s.startViewer("b-edge-0", testChannel, Demand{})
		time.Sleep(partDuration)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		require.LessOrEqual(t, v.entries[0].Index, listedIndex)
	})
}

func TestSiteLeavesAnOwnerWhoseOwnLinksShedVideo(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		s.startHost(testChannel)
		owner, other := s.findOwner("b")
		v := s.startViewer(other, testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for _, node := range s.members.WithRole(cluster.RoleRegional) {
			s.updateLink(node.Name, owner, func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
		}
		time.Sleep(10 * time.Second)
		require.Equal(s.t, allTracks, v.Available())
		for _, node := range s.members.WithRole(cluster.RoleRegional) {
			s.updateLink(node.Name, owner, func(link *simulatedLink) { link.videoBitsPerSecond = 0 })
		}
		time.Sleep(5 * time.Second)
		require.Equal(s.t, owner, s.getPrimary(TierEdge, other))
	})
}

func TestSiteKeepsItsOwnerUnderACapThatIsSharedOrPlanned(t *testing.T) {
	for name, applyCap := range map[string]func(s *simulation, owner, other string){
		"shared": func(s *simulation, owner, other string) {
			for _, node := range s.members.WithRole(cluster.RoleRegional) {
				for _, receiver := range []string{owner, other} {
					s.updateLink(node.Name, receiver, func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
				}
			}
		},
		"planned": func(s *simulation, _, _ string) {
			s.setAssignment(plan.Assignment{Cut: plan.DefaultCut, RenditionCap: 1}, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, func(s *simulation) {
				s.startHost(testChannel)
				owner, other := s.findOwner("b")
				v := s.startViewer(other, testChannel, topDemand)
				time.Sleep(3 * time.Second)
				applyCap(s, owner, other)
				for range 40 {
					time.Sleep(500 * time.Millisecond)
					require.Equal(s.t, owner, s.getPrimary(TierEdge, other))
				}
				require.NotEqual(s.t, allTracks, v.Available())
			})
		})
	}
}

package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestProbeBudgetGrowsWithSuccessAndBacksOffAfterFailure(t *testing.T) {
	var budgets probeBudgets
	now, key := time.Unix(1e9, 0), budgetKey{reasonVideo, "other"}
	runRound := func(result outcome) int {
		var granted []*probeBudget
		for budget := budgets.acquire(key, false, now); budget != nil; budget = budgets.acquire(key, false, now) {
			granted = append(granted, budget)
		}
		now = now.Add(time.Second)
		for _, budget := range granted {
			budgets.release(budget, result, now)
		}
		return len(granted)
	}
	for _, expected := range []int{1, 4, 16, 64, maxProbeCount} {
		require.Equal(t, expected, runRound(outcomeSuccess))
	}
	for _, expected := range []int{maxProbeCount, 0, 0, 1, 0, 0, 0, 0, 1, 0} {
		require.Equal(t, expected, runRound(outcomeFailure))
	}
	now = now.Add(5 * time.Second)
	require.Equal(t, 1, runRound(outcomeSuccess), "the backoff ends with the need for the target")
}

// setInboundCap caps every link from the replicas' regions to receivers.
func (s *simulation) setInboundCap(bitsPerSecond int64, queueDelay time.Duration, receivers ...string) {
	for _, sender := range []string{"a-0", "a-1", "b-0", "b-1", "c-0", "c-1"} {
		for _, receiver := range receivers {
			s.updateLink(sender, receiver, func(link *simulatedLink) { link.videoBitsPerSecond, link.queueDelay = bitsPerSecond, queueDelay })
		}
	}
}

func TestCappedRegionGetsOneCopyOfAudio(t *testing.T) {
	for name, isGuarded := range map[string]bool{"guarded": true, "without detour_guard": false} {
		simulateCase(t, name, 1, func(s *simulation) {
			if !isGuarded {
				s.restartWithout("detour_guard", TierEdge, "d-edge-0")
			}
			s.startHost(testChannel)
			v := s.startViewer("d-edge-0", testChannel, Demand{Tracks: allTracks})
			time.Sleep(5 * time.Second)
			receivers := []string{"d-0", "d-1", "d-edge-0"}
			sumAudioBytes := func() (sum int) {
				for _, sender := range replicaNames {
					for _, receiver := range receivers {
						sum += s.getLinkSnapshot(sender, receiver).audioBytes
					}
				}
				return sum
			}
			s.setInboundCap(1, 2*queueMargin, receivers...)
			before := sumAudioBytes()
			time.Sleep(20 * time.Second)
			require.InEpsilon(t, 100*1800, sumAudioBytes()-before, 0.1)
			relay := s.getPrimary(TierEdge, "d-edge-0")
			noticeCount := s.getLinkSnapshot(s.getPrimary(TierRelay, relay), relay).itemCounts[itemNotice]
			time.Sleep(2 * time.Second)
			require.Equal(t, noticeCount, s.getLinkSnapshot(s.getPrimary(TierRelay, relay), relay).itemCounts[itemNotice], "records carry their notices")
			probeCount := testutil.ToFloat64(s.hubs[TierEdge]["d-edge-0"].metrics.probes.WithLabelValues(string(reasonVideo)))
			require.Equal(t, isGuarded, probeCount == 0, "%v probes", probeCount)

			s.setInboundCap(0, 0, receivers...)
			time.Sleep(2 * time.Second)
			require.Equal(t, allTracks, v.Available())
			v.requireComplete(topTrack, 1, 0, steadyPause)
		})
	}
}

func TestCapOnTheRegionalSiteAloneIsBypassedUntilItEnds(t *testing.T) {
	requireBypassOfACap(t, 4*time.Second)
}

func TestCapOnTheRegionalSiteIsBypassedIn2Seconds(t *testing.T) {
	knownbug.ExpectFailure(t, "K64", func(t *testing.T) { requireBypassOfACap(t, 2*time.Second) })
}

func requireBypassOfACap(t *testing.T, detourTime time.Duration) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(5 * time.Second)
		home := s.getPrimary(TierEdge, "d-edge-0")
		s.setInboundCap(1, 2*queueMargin, "d-0", "d-1")
		time.Sleep(detourTime)
		first := h.newest.Load()
		time.Sleep(15 * time.Second)
		require.Contains(t, replicaNames, s.getPrimary(TierEdge, "d-edge-0"))
		s.setInboundCap(0, 0, "d-0", "d-1")
		time.Sleep(5 * time.Second)
		require.Equal(t, home, s.getPrimary(TierEdge, "d-edge-0"))
		v.requireComplete(topTrack, first, h.newest.Load()-1, steadyPause)
	})
}

func TestAllChannelsLeaveASlowNodeAndReturnWithinFiveSeconds(t *testing.T) {
	const channelCount = 120
	for _, tier := range []Tier{TierRelay, TierEdge} {
		simulateCase(t, string(tier), 2, func(s *simulation) {
			viewers := s.startAudioChannels(channelCount, "b-edge-1")
			time.Sleep(3 * time.Second)
			hub, slow := s.hubs[TierEdge]["b-edge-1"], map[Tier]string{TierRelay: "b-0", TierEdge: "b-edge-0"}[tier]
			setLag := func(lag time.Duration) {
				s.updateLink(slow, "b-edge-1", func(link *simulatedLink) { link.delay = siteDelay + lag })
				s.updateLink("b-edge-1", slow, func(link *simulatedLink) { link.peerLag = lag })
			}
			normalCount := countStreamsFrom(hub, slow)
			require.Greater(t, normalCount, channelCount/4)
			setLag(400 * time.Millisecond)
			time.Sleep(2 * time.Second)
			require.Zero(t, countStreamsFrom(hub, slow))
			setLag(0)
			time.Sleep(5 * time.Second)
			require.Equal(t, normalCount, countStreamsFrom(hub, slow))
			for _, v := range viewers {
				v.requireComplete(topTrack, 1, 0, partDuration+400*time.Millisecond)
			}
		})
	}
}

func TestNoStreamReturnsToANodeWithoutSpareCPU(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(time.Second)
		s.setCut(true, "b-edge-0", "b-0")
		time.Sleep(time.Second)
		s.setCut(false, "b-edge-0", "b-0")
		s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = 2 * busyLag })
		time.Sleep(8 * time.Second)
		require.Equal(t, "b-1", s.getPrimary(TierEdge, "b-edge-0"))
		s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = 0 })
		time.Sleep(4 * time.Second)
		require.Equal(t, "b-0", s.getPrimary(TierEdge, "b-edge-0"))
	})
}

func TestLostSiteIsReplacedForAllChannelsAtOnce(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		viewers := s.startAudioChannels(300, "d-edge-0")
		time.Sleep(2 * time.Second)
		s.setIsolated(true, "d-0", "d-1")
		time.Sleep(2 * time.Second)
		require.Equal(t, len(viewers), countStreamsFrom(s.hubs[TierEdge]["d-edge-0"], replicaNames...))
		for _, v := range viewers {
			v.requireComplete(topTrack, 1, 0, failoverPause)
		}
	})
}

func TestRelayLeavesAReplicaThatLacksCPUWhileAllLinksShedVideo(t *testing.T) {
	requireMoveFromADelayingReplica(t, 2*busyLag)
}

func TestRelayLeavesALinkThatDelaysAudioWhileAllLinksShedVideo(t *testing.T) {
	requireMoveFromADelayingReplica(t, 0)
}

func requireMoveFromADelayingReplica(t *testing.T, replicaLag time.Duration) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		s.setInboundCap(1, 2*queueMargin, "d-0", "d-1", "d-edge-0")
		time.Sleep(10 * time.Second)
		relay := s.getPrimary(TierEdge, "d-edge-0")
		overloaded := s.getPrimary(TierRelay, relay)
		s.updateLink(relay, overloaded, func(link *simulatedLink) { link.peerLag = replicaLag })
		for range 12 {
			s.updateLink(overloaded, relay, func(link *simulatedLink) { link.delay += 100 * time.Millisecond })
			time.Sleep(partDuration)
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, relay, s.getPrimary(TierEdge, "d-edge-0"), "the edge needs no copy of its own")
		require.NotEqual(t, overloaded, s.getPrimary(TierRelay, relay))
	})
}

func TestChannelWithFourTimesTheAudienceIsShedLater(t *testing.T) {
	for viewerCount := 1; viewerCount < 1e6; viewerCount *= 3 {
		for index := range 100 {
			larger, smaller := getShedKey(fmt.Sprint("large", index), 0, 4*viewerCount), getShedKey(fmt.Sprint("small", index), 0, viewerCount)
			require.Less(t, larger, smaller, "%d viewers, pair %d", viewerCount, index)
		}
	}
}

func TestShedKeyFollowsPriorityAndAudience(t *testing.T) {
	for _, channel := range []string{"ch0", "ch1", "ch2"} {
		require.Less(t, getShedKey(channel, 100, 1), getShedKey("other", 99, 1e6))
		require.Less(t, getShedKey(channel, 1, 1), getShedKey("other", 0, 1e6))
		require.Less(t, getShedKey(channel, 0, 1000), getShedKey(channel, 0, 1))
	}
	require.Less(t, newVideoPriority(bandLive, topTrack, allTracks, 0).toTransport(), newVideoPriority(bandDetour, lowTrack, allTracks, 0).toTransport())
	require.Zero(t, newVideoPriority(bandLive, lowTrack, allTracks, 0).rank)
	require.Zero(t, newVideoPriority(bandLive, topTrack, media.TrackSet(0).With(topTrack), 0).rank)
}

func TestNewStreamAvoidsARelayThatStreamsHaveLeftForLackOfCPU(t *testing.T) {
	// A relay that only waits for the CPU, as in a garbage collection, causes no detour.
	for expected, delay := range map[string]time.Duration{"b-0": 0, "b-1": 400 * time.Millisecond} {
		simulateCase(t, expected, 1, func(s *simulation) {
			s.startHost(testChannel)
			s.startAudioChannels(10, "b-edge-0")
			time.Sleep(3 * time.Second)
			s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = 2 * busyLag })
			s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = backhaulDelay + delay })
			time.Sleep(3 * time.Second)
			s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = backhaulDelay })
			time.Sleep(3 * time.Second)
			s.startViewer("b-edge-0", testChannel, topDemand)
			time.Sleep(time.Second)
			require.Equal(s.t, expected, s.getPrimary(TierEdge, "b-edge-0"))
			s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = 0 })
			time.Sleep(4 * time.Second)
			require.Equal(s.t, "b-0", s.getPrimary(TierEdge, "b-edge-0"))
		})
	}
}

func TestDetourWithoutVideoDoesNotReturnToAnOverloadedRelay(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("b-edge-0", testChannel, Demand{Tracks: allTracks})
		time.Sleep(3 * time.Second)
		s.updateLink("b-edge-0", "b-0", func(link *simulatedLink) { link.peerLag = 2 * busyLag })
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = 400 * time.Millisecond })
		time.Sleep(3 * time.Second)
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.delay = backhaulDelay })
		s.updateLink("b-1", "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
		time.Sleep(time.Second)
		require.NotEqual(t, "b-0", s.getPrimary(TierEdge, "b-edge-0"))
	})
}

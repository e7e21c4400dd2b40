package distribution

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// failoverPause is a part, the detection of silence, and a cold subscription through another region.
const failoverPause = partDuration + silenceTimeout + TickInterval + 4*regionDelay

func TestSilentFailuresLoseNoPart(t *testing.T) {
	listLost := map[string]func(*simulation, string) []string{
		"site owner":    func(s *simulation, owner string) []string { return []string{owner} },
		"relay node":    func(s *simulation, owner string) []string { return []string{s.getPrimary(TierEdge, owner)} },
		"regional site": func(*simulation, string) []string { return []string{"d-0", "d-1"} },
	}
	for name, list := range listLost {
		simulateCase(t, name, 3, func(s *simulation) {
			h := s.startHost(testChannel)
			owner, other := s.findOwner("d")
			v := s.startViewer(other, testChannel, topDemand)
			time.Sleep(7 * time.Second)
			relay, lost := s.getPrimary(TierEdge, owner), list(s, owner)
			s.setIsolated(true, lost...)
			time.Sleep(5 * time.Second)
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, failoverPause)

			s.setIsolated(false, lost...)
			time.Sleep(10 * time.Second)
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, failoverPause)
			require.Equal(t, owner, s.getPrimary(TierEdge, other), "the route returns")
			require.Equal(t, relay, s.getPrimary(TierEdge, owner), "the route returns")
		})
	}
}

func TestFailoverDoesNotWaitForSlowDetection(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		for _, relay := range []string{"d-0", "d-1"} {
			s.updateLink("d-edge-0", relay, func(link *simulatedLink) { link.extraSilence = time.Second })
		}
		time.Sleep(5 * time.Second)
		s.setIsolated(true, "d-0", "d-1")
		time.Sleep(3 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, failoverPause-silenceTimeout+quietTimeout)
	})
}

func TestFlappingSiteNodesAreLeftForTheRelay(t *testing.T) {
	simulate(t, 3, func(s *simulation) {
		s.startHost(testChannel)
		var last string
		var ahead []candidate
		for _, node := range s.members.InSite(cluster.RoleEdge, "b-edge") {
			if candidates := s.hubs[TierEdge][node.Name].router.listCandidates(testChannel, ""); candidates[1].depth == 1 {
				last, ahead = node.Name, candidates[:2]
			}
		}
		v := s.startViewer(last, testChannel, topDemand)
		for round := range 12 {
			time.Sleep(700 * time.Millisecond)
			s.setCut(true, last, ahead[round%2].name)
			time.Sleep(600 * time.Millisecond)
			s.setCut(false, last, ahead[round%2].name)
			if round > 1 {
				require.Equal(t, "b-0", s.getPrimary(TierEdge, last), "round %d", round)
			}
		}
		require.Zero(t, v.getSummary().gapCount)
	})
}

// findOwner returns the owner of testChannel in the site of region, and another node of that site.
func (s *simulation) findOwner(region string) (owner, other string) {
	for _, node := range s.members.InSite(cluster.RoleEdge, region+"-edge") {
		if s.hubs[TierEdge][node.Name].router.listCandidates(testChannel, "")[0].depth == 0 {
			owner = node.Name
		} else {
			other = node.Name
		}
	}
	return owner, other
}

func TestOriginLossLosesNoPart(t *testing.T) {
	requireCompleteAfterOriginLoss(t, silenceTimeout+TickInterval+2*regionDelay)
}

func TestOriginLossNeedsNoResubscription(t *testing.T) {
	knownbug.ExpectFailure(t, "K66", func(t *testing.T) { requireCompleteAfterOriginLoss(t, steadyPause) })
}

func requireCompleteAfterOriginLoss(t *testing.T, maxPause time.Duration) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		viewers := []*viewer{s.startViewer("d-edge-0", testChannel, topDemand), s.startViewer("c-edge-0", testChannel, topDemand)}
		time.Sleep(5*time.Second + partDuration/4)
		s.setIsolated(true, "a-0", "a-1")
		h.origin.Store(1)
		time.Sleep(5 * time.Second)
		for _, v := range viewers {
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, maxPause)
		}
	})
}

func TestRelayLeavesAFollowerThatIsCutOffFromTheOrigin(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(15 * time.Second)
		require.Equal(t, "b-0", s.getPrimary(TierRelay, "b-0"))
		s.setCut(true, "a-0", "b-0")
		time.Sleep(5 * time.Second)
		require.Equal(t, "c-0", s.getPrimary(TierRelay, "b-0"))
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, time.Second)
		s.setCut(false, "a-0", "b-0")
		time.Sleep(10 * time.Second)
		require.Equal(t, "b-0", s.getPrimary(TierRelay, "b-0"))
	})
}

func TestRelayLeavesItsOwnReplicaBehindANarrowLinkFromTheOrigin(t *testing.T) {
	simulateForms(t, 1, []form{formParts}, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(5 * time.Second)
		h.missesTopTrack.Store(true)
		s.updateLink("a-0", "b-0", func(link *simulatedLink) { link.videoBitsPerSecond = 100_000 })
		for range 20 {
			// Replication is not simulated, so its demand is reported here.
			priority := newVideoPriority(bandLive, topTrack, allTracks, 0).toTransport()
			s.hubs[TierReplica]["a-0"].Network.ReportDemand("b-0", priority, partSizes[topTrack])
			time.Sleep(partDuration)
		}
		require.Equal(s.t, "c-0", s.getPrimary(TierRelay, "b-0"))
		require.Equal(s.t, allTracks, v.Available())
	})
}

func TestEdgeLeavesARegionThatIsCutOffFromTheReplicas(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(5 * time.Second)
		s.setCut(true, "d-0", replicaNames...)
		s.setCut(true, "d-1", replicaNames...)
		time.Sleep(10 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, time.Second)
	})
}

func TestSlowOrNarrowLinksAreBypassed(t *testing.T) {
	impairments := map[string]func(*simulatedLink){
		"slow":   func(link *simulatedLink) { link.delay = 300 * time.Millisecond },
		"narrow": func(link *simulatedLink) { link.videoBitsPerSecond = 100_000 },
	}
	for name, impair := range impairments {
		for _, tier := range []Tier{TierRelay, TierEdge} {
			simulateCase(t, fmt.Sprint(name, " link to the ", tier), 1, func(s *simulation) {
				h := s.startHost(testChannel)
				v := s.startViewer("d-edge-0", testChannel, topDemand)
				time.Sleep(5 * time.Second)
				receiver := map[Tier]string{TierEdge: "d-edge-0", TierRelay: s.getPrimary(TierEdge, "d-edge-0")}[tier]
				sender := s.getPrimary(tier, receiver)
				s.updateLink(sender, receiver, impair)
				time.Sleep(4 * time.Second)
				require.NotEqual(t, sender, s.getPrimary(tier, receiver))
				first := h.newest.Load()
				time.Sleep(15 * time.Second)
				v.requireComplete(topTrack, first, h.newest.Load()-1, partDuration+300*time.Millisecond)
				require.LessOrEqual(t, v.getMaxAge(topTrack, first), directDelay+regionDelay)
			})
		}
	}
}

func TestDetourEndsWhenTheRegionsLinksAreCapped(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("c-edge-0", testChannel, topDemand)
		time.Sleep(2 * time.Second)
		for _, name := range []string{"c-0", "c-1"} {
			s.updateLink(name, "c-edge-0", func(link *simulatedLink) { link.delay = 300 * time.Millisecond })
		}
		time.Sleep(3 * time.Second)
		detour := s.getPrimary(TierEdge, "c-edge-0")
		require.NotEqual(t, "c-0", detour)
		for _, name := range []string{"a-0", "b-0"} {
			s.updateLink(name, "c-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond, link.queueDelay = 1, 200*time.Millisecond })
		}
		time.Sleep(3 * partDuration)
		require.Equal(t, "c-0", s.getPrimary(TierEdge, "c-edge-0"))
		time.Sleep(3 * time.Second)
		v.requireComplete(topTrack, h.newest.Load()-8, h.newest.Load()-3, time.Second)
	})
}

func TestDrainHandsOverWithoutDelay(t *testing.T) {
	for _, tier := range []Tier{TierReplica, TierRelay, TierEdge} {
		simulateCase(t, string(tier), 3, func(s *simulation) {
			h := s.startHost(testChannel)
			owner, other := s.findOwner("d")
			v := s.startViewer(other, testChannel, topDemand)
			time.Sleep(5 * time.Second)
			first, relay := h.newest.Load(), s.getPrimary(TierEdge, owner)
			leaving := map[Tier]string{TierEdge: owner, TierRelay: relay, TierReplica: s.getPrimary(TierRelay, relay)}[tier]
			h.origin.Store(1)
			time.Sleep(partDuration)
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			s.hubs[tier][leaving].Drain(ctx)
			require.NoError(t, ctx.Err())
			s.setIsolated(true, leaving)
			time.Sleep(3 * time.Second)
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
			require.LessOrEqual(t, v.getMaxAge(topTrack, first), directDelay+regionDelay)
		})
	}
}

func TestOutageResumesAtTheLiveEdge(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 20 * time.Second} {
		simulateCase(t, outage.String(), 1, func(s *simulation) {
			h := s.startHost(testChannel)
			v := s.startViewer("d-edge-0", testChannel, topDemand)
			time.Sleep(5 * time.Second)
			require.True(t, s.hubs[TierEdge]["d-edge-0"].IsUpstreamReachable())
			s.setIsolated(true, "d-edge-0")
			time.Sleep(outage)
			require.False(t, s.hubs[TierEdge]["d-edge-0"].IsUpstreamReachable())
			newest := h.newest.Load()
			s.setIsolated(false, "d-edge-0")
			time.Sleep(500 * time.Millisecond)
			require.Empty(t, v.listMissing(topTrack, newest-2, newest))
			require.Len(t, v.listMissing(topTrack, newest-15, newest-11), 5, "video of the outage is not sent")
			require.Equal(t, outage > 6*time.Second, v.getSummary().gapCount > 0)
		})
	}
}

func TestConnectionsGrowWithTheSumOfTheTiers(t *testing.T) {
	const relayCount, edgeCount, channelCount = 25, 20, 2000
	var membership cluster.Membership
	for number := range relayCount {
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: fmt.Sprint("a-", number), Role: cluster.RoleRegional, Region: "a", Site: "a"})
	}
	for number := range edgeCount {
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: fmt.Sprint("edge-", number), Role: cluster.RoleEdge, Region: "a", Site: "edge"})
	}
	directory := cluster.NewDirectory(membership)
	pairs, loads := map[[2]string]bool{}, map[string]int{}
	r := router{tier: TierEdge, self: directory.Members().WithRole(cluster.RoleEdge)[0], directory: directory}
	for number := range channelCount {
		channel := fmt.Sprint("ch", number)
		relay := r.listRelays(directory.Members(), channel, nil)[0].name
		owner := r.rankOwners(directory.Members(), channel, relay)[0].Name
		pairs[[2]string{relay, owner}] = true
		loads[owner]++
	}
	for name, load := range loads {
		require.LessOrEqual(t, load, channelCount/edgeCount*13/10, name)
	}
	require.LessOrEqual(t, len(pairs), relayCount+2*bucketsPerEdgeNode*edgeCount)
}

func TestFailoverIsSharedBetweenNearbyRegions(t *testing.T) {
	const channelCount = 1000
	for name, test := range map[string]struct{ secondRoundTripMS, expectedCount float64 }{
		"similar distances": {120, channelCount / 2},
		"distant second":    {300, channelCount},
	} {
		t.Run(name, func(t *testing.T) {
			self := cluster.Node{Name: "edge", Role: cluster.RoleEdge, Region: "a", Site: "edge"}
			membership := cluster.Membership{Nodes: []cluster.Node{self}, RoundTrips: []cluster.RoundTrip{
				{From: "a", To: "b", Milliseconds: 90}, {From: "a", To: "c", Milliseconds: test.secondRoundTripMS},
			}}
			for _, region := range []string{"a", "b", "c"} {
				membership.Nodes = append(membership.Nodes, cluster.Node{Name: region, Role: cluster.RoleRegional, Region: region, Site: region})
			}
			r, counts := router{tier: TierEdge, self: self, directory: cluster.NewDirectory(membership)}, map[string]int{}
			for number := range channelCount {
				counts[r.listCandidates(fmt.Sprint("ch", number), "")[1].region]++
			}
			require.InDelta(t, test.expectedCount, counts["b"], channelCount/20)
		})
	}
}

func TestRelayPrefersTheOriginUnlessItIsMuchFarther(t *testing.T) {
	for originRoundTripMS, expected := range map[float64][]string{160: {"origin", "near", "far"}, 250: {"near", "origin", "far"}} {
		membership := cluster.Membership{RoundTrips: []cluster.RoundTrip{
			{From: "relay", To: "origin", Milliseconds: originRoundTripMS}, {From: "relay", To: "near", Milliseconds: 100}, {From: "relay", To: "far", Milliseconds: 140},
		}}
		for _, name := range []string{"relay", "origin", "near", "far"} {
			membership.Nodes = append(membership.Nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name, Site: name})
		}
		r := router{tier: TierRelay, self: membership.Nodes[0]}
		var names []string
		for _, c := range r.listReplicas(cluster.NewDirectory(membership).Members(), []string{"origin", "far", "near"}) {
			names = append(names, c.name)
		}
		require.Equal(t, expected, names)
	}
}

func TestEdgeInACutOffRegionIsIsolated(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("d-edge-0", testChannel, topDemand)
		for _, isIsolated := range []bool{false, true, false} {
			s.setIsolated(isIsolated, "d-0", "d-1", "d-edge-0")
			time.Sleep(3 * time.Second)
			require.Equal(t, !isIsolated, s.hubs[TierEdge]["d-edge-0"].IsUpstreamReachable())
		}
	})
}

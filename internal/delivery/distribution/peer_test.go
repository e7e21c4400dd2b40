package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// startAudioChannels starts count channels without video, each with a viewer on node.
func (s *simulation) startAudioChannels(count int, node string) (viewers []*viewer) {
	for number := range count {
		channel := fmt.Sprint("other", number)
		s.startHost(channel)
		viewers = append(viewers, s.startViewer(node, channel, Demand{}))
	}
	return viewers
}

// countStreamsFrom returns the number of streams that the nodes called names feed to hub.
func countStreamsFrom(hub *Hub, names ...string) (count int) {
	for _, name := range names {
		count += int(hub.peers.ensure(name).primaryCount.Load())
	}
	return count
}

func TestHealthyStreamsCostNoRequestsAndNoTicks(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startAudioChannels(50, "b-edge-0")
		time.Sleep(5 * time.Second)
		before := s.getLinkSnapshot("b-edge-0", "b-0")
		for range 4 * time.Second / TickInterval {
			time.Sleep(TickInterval)
			for _, hub := range []*Hub{s.hubs[TierEdge]["b-edge-0"], s.hubs[TierRelay]["b-0"], s.hubs[TierReplica]["b-0"]} {
				for _, held := range hub.listStreams() {
					require.Greater(t, held.wakeAt.Load(), time.Now().Add(TickInterval).UnixNano(), "%s on the %s", held.channel, hub.Tier)
				}
			}
		}
		after := s.getLinkSnapshot("b-edge-0", "b-0")
		require.InDelta(t, int(4*time.Second/renewalInterval), after.messageCount-before.messageCount, 1)
		require.Less(t, after.controlBytes-before.controlBytes, 100)
	})
}

func TestOneFlushSendsTheNoticesOfManyChannelsTogether(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		options := s.hubs[TierRelay]["b-0"].Options
		options.Network = endpoint{s.simulatedNetwork, "b-1"}
		p := (&peerSet{hub: &Hub{Options: options, metrics: s.hubs[TierRelay]["b-0"].metrics}}).ensure("b-edge-0")
		for number := range 20 {
			p.queueItem(&item{channel: fmt.Append(nil, "other", number), itemType: itemNotice}, transport.Audio, time.Now())
		}
		p.flush()
		link := s.getLinkSnapshot("b-1", "b-edge-0")
		require.Equal(t, []int{1, 20}, []int{link.messageCount, link.itemCounts[itemNotice]})
	})
}

func TestSubscriptionsAreRepeatedWhenTheUpstreamNodeHasRestarted(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		viewers := s.startAudioChannels(20, "b-edge-0")
		time.Sleep(3 * time.Second)
		relay := s.hubs[TierRelay]["b-0"].peers.ensure("b-edge-0")
		relay.mutex.Lock()
		relay.replaceGrant(0)
		relay.mutex.Unlock()
		time.Sleep(6 * time.Second)
		require.Equal(t, len(viewers), countStreamsFrom(s.hubs[TierEdge]["b-edge-0"], "b-0"))
		for _, v := range viewers {
			v.requireComplete(topTrack, 1, 0, renewalInterval+steadyPause)
			require.WithinDuration(t, time.Now(), v.lastEntryAt, steadyPause)
		}
	})
}

func TestLostRequestIsRepeated(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3*time.Second + TickInterval/2)
		first := h.newest.Load()
		s.setFaults(1, 0, 0)
		v.SetDemand(Demand{Tracks: allTracks})
		time.Sleep(time.Millisecond)
		s.setFaults(0, 0, 0)
		time.Sleep(renewalInterval + partDuration)
		v.requireComplete(lowTrack, first-3, h.newest.Load()-1, steadyPause)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
	})
}

func TestBackloggedPeerGetsNoFetches(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		s.startViewer("a-edge-0", testChannel, topDemand)
		for _, node := range s.members.WithRole(cluster.RoleRegional) {
			s.updateLink(node.Name, "a-edge-0", func(link *simulatedLink) { link.queueDelay = 2 * queueThreshold })
		}
		s.setFaults(0, 0, time.Second)
		time.Sleep(10 * time.Second)
		require.Zero(t, testutil.ToFloat64(s.hubs[TierEdge]["a-edge-0"].metrics.fetches))
	})
}

// An edge holds only the packaged form. A fetch that precedes the first request
// to a node of the site must not ask it for the saved form.
func TestFetchRightAfterARouteChangeAsksForAFormThatTheHolderHas(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		s.startHost(testChannel)
		owner, other := s.findOwner("b")
		s.startViewer(other, testChannel, topDemand)
		time.Sleep(3 * time.Second)
		fed := s.hubs[TierEdge][other].lockStream([]byte(testChannel), time.Now())
		defer fed.mutex.Unlock()
		fed.route.primary.sent.interest = interest{}
		holder, cut := fed.repair.selectHolder(&slot{fetchCount: 1})
		require.Equal(t, owner, holder.name)
		require.Equal(t, stage.FormPackaged, stage.GetForm(cut, topTrack))
	})
}

func TestEdgeInALargeSiteWatchesOnlyWhatItsStreamsNeed(t *testing.T) {
	listWatchedPeers := func(h *Hub) (names []string) {
		for name, value := range h.peers.byName.Range {
			if value.(*peer).watchCount.Load() > 0 {
				names = append(names, name.(string))
			}
		}
		return names
	}
	simulate(t, 16, func(s *simulation) {
		update := cluster.Update{Revision: 1}
		for number := range 300 {
			update.Channels = append(update.Channels, &cluster.Channel{
				ID: fmt.Sprint("idle", number), Revision: 1, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a-0", fmt.Sprint("b-", number%2), "c-0"}},
			})
		}
		s.directory.Apply(update)
		s.startHost(testChannel)
		time.Sleep(3 * time.Second)
		for _, node := range s.members.InSite(cluster.RoleEdge, "b-edge") {
			hub := s.hubs[TierEdge][node.Name]
			require.Len(t, listWatchedPeers(hub), 1, "an idle node watches one relay")
			require.True(t, hub.IsUpstreamReachable())
		}

		owner, _ := s.findOwner("b")
		hub := s.hubs[TierEdge][owner]
		s.setIsolated(true, listWatchedPeers(hub)...)
		time.Sleep(3 * time.Second)
		require.True(t, hub.IsUpstreamReachable(), "another relay is heard")
		s.setIsolated(false, "b-0", "b-1")

		s.startViewer(owner, testChannel, Demand{Tracks: newTrackSet(lowTrack)})
		time.Sleep(3 * time.Second)
		for _, c := range hub.router.listCandidates(testChannel, "") {
			require.Contains(t, listWatchedPeers(hub), c.name)
		}
	})
}

func TestChangeOfAChannelReachesItsRunningStreams(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		relay := s.getPrimary(TierEdge, "d-edge-0")
		require.Equal(t, "a-0", s.getPrimary(TierRelay, relay))
		s.directory.Apply(cluster.Update{Revision: 2, Channels: []*cluster.Channel{
			{ID: testChannel, Revision: 2, Priority: 100, ReplicaSet: cluster.ReplicaSet{Replicas: replicaNames, ProposedReplicas: []string{"b-0", "a-1", "c-0"}}},
		}})
		time.Sleep(2 * time.Second)
		require.Equal(t, "b-0", s.getPrimary(TierRelay, relay))
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
		held := s.hubs[TierRelay][relay].lockStream([]byte(testChannel), time.Now())
		defer held.mutex.Unlock()
		require.Equal(t, getShedKey(testChannel, 100, 1), held.subscribers[0].shedKey)
	})
}

package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
)

// listWatchedPeers returns the peers whose heartbeats h asks for.
func listWatchedPeers(h *Hub) (names []string) {
	for _, value := range h.peers.Range {
		if p := value.(*peer); !isIdle(p.usedAt.Load(), h.tickCount.Load()) {
			names = append(names, p.name)
		}
	}
	return names
}

func TestEdgeInALargeSiteWatchesOnlyWhatItsStreamsNeed(t *testing.T) {
	const edgeCount = 16
	simulate(t, edgeCount, func(s *simulation) {
		update := cluster.Update{Revision: 1}
		for number := range 300 {
			update.Channels = append(update.Channels, &cluster.Channel{
				ID: fmt.Sprint("idle", number), Revision: 1, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a-0", fmt.Sprint("b-", number%2), "c-0"}},
			})
		}
		s.directory.Apply(update)
		s.startHost(testChannel)
		time.Sleep(peerIdleTimeout + 3*time.Second)
		var owner string
		for number := range edgeCount {
			name := fmt.Sprint("b-edge-", number)
			hub := s.hubs[TierEdge][name]
			require.Len(t, listWatchedPeers(hub), 1, "an idle node watches one relay")
			require.True(t, hub.IsUpstreamReachable())
			if hub.router.listCandidates(testChannel, "")[0].depth == 0 {
				owner = name
			}
		}

		hub := s.hubs[TierEdge][owner]
		s.setIsolated(true, listWatchedPeers(hub)...)
		time.Sleep(3 * time.Second)
		require.True(t, hub.IsUpstreamReachable(), "another relay is heard")
		s.setIsolated(false, "b-0", "b-1")

		s.startViewer(owner, testChannel, Demand{Tracks: newTrackSet(lowTrack)})
		time.Sleep(peerIdleTimeout + 3*time.Second)
		for _, c := range hub.router.listCandidates(testChannel, "") {
			require.Contains(t, listWatchedPeers(hub), c.name)
		}
	})
}

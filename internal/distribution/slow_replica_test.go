package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestFollowerWithAStalledDiskStillFeedsItsRelays(t *testing.T) {
	// The relay of region b is the stalled follower itself, and that of region d is fed by it.
	for _, edge := range []string{"b-edge-0", "d-edge-0"} {
		simulateCase(t, edge, 1, func(s *simulation) {
			h := s.startHost(testChannel)
			h.origin.Store(2)
			for _, relay := range []string{"d-0", "d-1"} {
				s.updateLink(replicaNames[2], relay, func(link *simulatedLink) { link.delay = 2 * regionDelay })
			}
			v := s.startViewer(edge, testChannel, topDemand)
			time.Sleep(5 * time.Second)
			relay := s.getPrimary(TierEdge, edge)
			follower := s.getPrimary(TierRelay, relay)
			require.NotEqual(s.t, replicaNames[2], follower)
			h.stalledReplica.Store(&follower)
			time.Sleep(time.Second)
			settled := h.newest.Load()
			time.Sleep(8 * time.Second)
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, 3*partDuration)
			require.Less(s.t, v.getMaxAge(topTrack, settled), partDuration)
			require.Equal(s.t, follower, s.getPrimary(TierRelay, relay))
		})
	}
}

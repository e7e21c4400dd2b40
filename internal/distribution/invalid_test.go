package distribution

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

// An edge holds only the packaged form. A fetch that precedes the first request
// to a node of the site must not ask it for the saved form.
func TestFetchRightAfterARouteChangeAsksForAFormThatTheHolderHas(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		s.startHost(testChannel)
		owner, other := "b-edge-0", "b-edge-1"
		if s.hubs[TierEdge][owner].router.listCandidates(testChannel, "")[0].depth > 0 {
			owner, other = other, owner
		}
		s.startViewer(other, testChannel, topDemand)
		time.Sleep(3 * time.Second)

		fed := s.hubs[TierEdge][other].lockStream(testChannel, false)
		require.Equal(t, owner, fed.primary.name)
		lost := fed.rows.findRow(fed.next - 2)
		fed.primary.sent.interest = interest{}
		for _, track := range []media.Track{media.TrackIndex, topTrack} {
			lost.slots[track].hash = 0
			fed.sendFetch(lost, track)
		}
		fed.mutex.Unlock()
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, testutil.ToFloat64(s.hubs[TierEdge][other].metrics.fetches), 2.0)
		for _, node := range s.members.InSite(cluster.RoleEdge, "b-edge") {
			require.Zero(t, testutil.ToFloat64(s.hubs[TierEdge][node.Name].metrics.invalid), node.Name)
		}
	})
}

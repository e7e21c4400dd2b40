package distribution

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

func TestStreamWatchesFewOwnersAndSurvivesTheLossOfAllOfThem(t *testing.T) {
	simulate(t, 10, func(s *simulation) {
		h := s.startHost(testChannel)
		var owners []string
		for _, node := range s.members.InSite(cluster.RoleEdge, s.hubs[TierEdge]["b-edge-0"].Self.Site) {
			owners = append(owners, node.Name)
		}
		countCandidates := func(name string) int { return len(s.hubs[TierEdge][name].router.listCandidates(testChannel, "")) }
		slices.SortFunc(owners, func(a, b string) int { return countCandidates(a) - countCandidates(b) })
		last := owners[len(owners)-1]
		v := s.startViewer(last, testChannel, topDemand)
		time.Sleep(3 * time.Second)
		for position, name := range owners[:len(owners)-1] {
			require.Equal(t, position < watchedOwnerCount, s.hubs[TierEdge][last].peers.ensure(name).watchCount.Load() > 0, name)
		}

		for _, name := range owners[:watchedOwnerCount+1] {
			s.setIsolated(true, name)
		}
		time.Sleep(6 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, time.Second)
		require.Equal(t, owners[watchedOwnerCount+1], s.getPrimary(TierEdge, last))
	})
}

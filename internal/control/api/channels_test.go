package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestFailoverIsSharedBetweenFollowersAtSimilarDistances(t *testing.T) {
	const channelCount = 1000
	for secondRoundTripMS, expectedCount := range map[float64]int{120: channelCount / 2, 140: channelCount} {
		membership := cluster.Membership{RoundTrips: []cluster.RoundTrip{{From: "a", To: "b", Milliseconds: 30}, {From: "a", To: "c", Milliseconds: secondRoundTripMS}}}
		for _, name := range []string{"a", "b", "c"} {
			membership.Nodes = append(membership.Nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
		}
		members, counts := cluster.NewDirectory(membership).Members(), map[string]int{}
		for number := range channelCount {
			replicas := []string{"a", "b", "c"}
			shareFailover(members, fmt.Sprint("ch", number), replicas)
			require.Equal(t, "a", replicas[0])
			counts[replicas[1]]++
		}
		require.InDelta(t, expectedCount, counts["b"], channelCount/20)
	}
}

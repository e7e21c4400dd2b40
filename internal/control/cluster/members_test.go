package cluster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listNodes(site string, count int) (nodes []Node) {
	for index := range count {
		nodes = append(nodes, Node{Name: fmt.Sprintf("%s-edge-%d", site, index)})
	}
	return nodes
}

func TestRankNodesIsBalancedStableAndAlignedAcrossSites(t *testing.T) {
	nodes, otherSite, counts := listNodes("a", 8), listNodes("b", 8), map[string]int{}
	for index := range 4000 {
		key := fmt.Sprint("ch", index)
		first := RankNodes(key, nodes)[0]
		counts[first.Name]++
		require.Equal(t, strings.Replace(first.Name, "a", "b", 1), RankNodes(key, otherSite)[0].Name)
		if first.Name != nodes[7].Name {
			require.Equal(t, first, RankNodes(key, nodes[:7])[0])
		}
	}
	for _, node := range nodes {
		require.InDelta(t, 500, counts[node.Name], 80)
	}
	nodes[0].Draining = true
	require.Equal(t, nodes[0], RankNodes("ch0", nodes)[7])
}

func TestDirectoryIgnoresOlderUpdates(t *testing.T) {
	directory := NewDirectory(Membership{})
	directory.Apply(Update{Revision: 5, Channels: []*Channel{{ID: "ch0", Revision: 5, Deleted: true}, {ID: "ch1", Revision: 2}}})
	directory.Apply(Update{Revision: 4, Channels: []*Channel{{ID: "ch0", Revision: 4}}})
	_, found := directory.FindChannel("ch0")
	require.False(t, found)
	require.Equal(t, Update{Revision: 5, Channels: []*Channel{{ID: "ch0", Revision: 5, Deleted: true}}}, directory.ChangesSince(2))
}

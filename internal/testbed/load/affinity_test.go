package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestGeneratorsOfASiteAgreeOnTheOwners(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/sobel-reduced.yaml", func(*scenario.Scenario) {})
	require.NoError(t, err)
	newTable := func(shardSite string) ownerTable {
		g := &Generator{Options: Options{Scenario: s, Shard: Shard{Sites: []string{shardSite}}}, channels: s.ListChannels(), siteNodes: make([][]int, 1)}
		for index, node := range s.Topology.ListNodes() {
			if g.nodes = append(g.nodes, launcher.Node{Node: node.Node}); node.Site == "new-york" {
				g.siteNodes[0] = append(g.siteNodes[0], index)
			}
		}
		return g.newOwnerTable()
	}
	require.Empty(t, newTable("new-york"), "a generator for a whole site asks /edges")
	table := newTable("new-york-edge-0")
	require.Equal(t, table, newTable("new-york-edge-3"))
	const home = -2
	channelCounts := map[int]int{}
	for number := range s.ListChannels() {
		channelCounts[table.selectNode(0, home, scenario.Session{Channel: number})]++
	}
	require.Len(t, channelCounts, 6)
	require.InDelta(t, 180, channelCounts[home], 10, "popular channels stay on every node")
	require.Equal(t, home, table.selectNode(0, home, scenario.Session{Channel: 1999, Popularity: scenario.PopularityTop}), "a flash crowd")
}

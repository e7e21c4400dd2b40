package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

func TestNodesStayOnTheirHosts(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct {
		nodeCount int
		hosts     []string
		// expected has the peer address of each edge node of the first site, by its index.
		expected map[string]string
	}{
		{2, []string{"a"}, map[string]string{"0": "a:7000", "1": "a:7001"}},
		{4, []string{"a", "b"}, map[string]string{"0": "a:7000", "1": "a:7001", "2": "b:7000", "3": "b:7001"}},
		{5, []string{"c", "b", "a"}, map[string]string{"0": "a:7000", "1": "a:7001", "2": "b:7000", "3": "b:7001", "4": "c:7000"}},
		{3, []string{"c", "a"}, map[string]string{"0": "a:7000", "1": "a:7001", "4": "c:7000"}},
		{3, []string{"d", "a"}, map[string]string{"0": "a:7000", "1": "a:7001", "4": "d:7000"}},
		{2, []string{"d", "a"}, map[string]string{"0": "a:7000", "1": "a:7001"}},
	} {
		layout := topology.Default()
		for index := range layout.Regions {
			layout.Regions[index].Hosts = []string{layout.Regions[index].Name}
		}
		layout.Sites = layout.Sites[:1]
		layout.Sites[0].Nodes, layout.Sites[0].Hosts = step.nodeCount, step.hosts
		nodes, err := ListNodes(directory, layout)
		require.NoError(t, err)
		deployment, err := Write(Options{Directory: directory, Nodes: nodes, SeparateMachines: true})
		require.NoError(t, err)
		addresses := map[string]string{}
		for _, node := range deployment.Nodes {
			if node.Role == cluster.RoleEdge {
				addresses[node.Name[len(node.Name)-1:]] = node.PeerAddress
			}
		}
		require.Equal(t, step.expected, addresses, "%d nodes on %q", step.nodeCount, step.hosts)
	}
}

func TestRemovalOfARegionDropsNoOtherRegistryMember(t *testing.T) {
	layout, previous := topology.Topology{Sites: []topology.Site{{Name: "site", Region: "a"}}}, []cluster.Node{}
	for _, name := range []string{"a", "b", "c", "d"} {
		layout.Regions = append(layout.Regions, topology.Region{Name: name})
		previous = append(previous, cluster.Node{Name: name + "-registry-0", Role: cluster.RoleRegistry, Region: name, Site: name})
	}
	explicit := layout
	explicit.RegistryNodes = 3
	require.NoError(t, layout.Normalize())
	require.Contains(t, layout.AssignNodes(previous), topology.Node{Node: previous[3]})
	require.NoError(t, explicit.Normalize())
	require.NotContains(t, explicit.AssignNodes(previous), topology.Node{Node: previous[3]})
}

package provision

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// buildLayout returns a topology with one edge site, which has nodeCount nodes on hosts.
func buildLayout(nodeCount int, hosts ...string) topology.Topology {
	layout := topology.Default()
	for index := range layout.Regions {
		layout.Regions[index].Hosts = []string{layout.Regions[index].Name}
	}
	layout.Sites = layout.Sites[:1]
	layout.Sites[0].Nodes, layout.Sites[0].Hosts = nodeCount, hosts
	return layout
}

// writeLayout returns the edges that Write gives layout.
func writeLayout(t *testing.T, directory string, layout topology.Topology) []Node {
	nodes, err := ListNodes(directory, layout)
	require.NoError(t, err)
	deployment, err := Write(Options{Directory: directory, Nodes: nodes, SeparateMachines: true})
	require.NoError(t, err)
	return slices.DeleteFunc(deployment.Nodes, func(node Node) bool { return node.Role != cluster.RoleEdge })
}

func TestLowerCountDropsOnlyTheNodeWhoseDirectoryIsDeleted(t *testing.T) {
	for removedIndex := range 3 {
		directory := t.TempDir()
		edges := writeLayout(t, directory, buildLayout(3, "a", "b"))
		_, err := ListNodes(directory, buildLayout(2, "a", "b"))
		require.ErrorContains(t, err, "keep only the directories of those that are still members")
		require.NoError(t, os.RemoveAll(filepath.Dir(edges[removedIndex].ConfigFile)))
		require.Equal(t, slices.Delete(edges, removedIndex, removedIndex+1), writeLayout(t, directory, buildLayout(2, "a", "b")))
	}
}

func TestPublicURLOfTheMembersFileIsKept(t *testing.T) {
	directory := t.TempDir()
	edge := writeLayout(t, directory, buildLayout(1, "a"))[0]
	members, err := ReadMembersFile(directory)
	require.NoError(t, err)
	members.Nodes[slices.Index(members.Nodes, edge.Node)].PublicURL = "https://live.example"
	require.NoError(t, ReplaceMembersFile(directory, members))
	require.Equal(t, "https://live.example", writeLayout(t, directory, buildLayout(1, "a"))[0].PublicURL)
}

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
		{2, []string{"a"}, map[string]string{"0": "a:7000", "1": "a:7001"}},
	} {
		addresses := map[string]string{}
		for _, node := range writeLayout(t, directory, buildLayout(step.nodeCount, step.hosts...)) {
			addresses[node.Name[len(node.Name)-1:]] = node.PeerAddress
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
	require.Contains(t, explicit.AssignNodes(previous[1:]), topology.Node{Node: previous[3]}, "region a is inserted before the three members")
}

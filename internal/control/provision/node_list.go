package provision

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// readPreviousMembers returns the members of an earlier Write to directory, if there was one.
func readPreviousMembers(directory string) (*cluster.Members, error) {
	var previous cluster.Membership
	err := readOptionalJSON(filepath.Join(directory, MembersFile), &previous)
	return cluster.NewMembers(previous), err
}

// ListNodes returns the nodes of layout. Those that an earlier Write to directory put on a host stay there.
// If layout has fewer than that, the operator must have deleted the directories of the removed ones.
func ListNodes(directory string, layout topology.Topology) ([]topology.Node, error) {
	previous, err := readPreviousMembers(directory)
	if err != nil {
		return nil, err
	}
	type siteRole struct {
		site string
		role cluster.Role
	}
	// nodeCounts are those of layout, and candidates the previous nodes whose host it lists.
	nodeCounts, candidates := map[siteRole]int{}, map[siteRole][]string{}
	for _, node := range layout.AssignNodes(previous.Nodes) {
		nodeCounts[siteRole{node.Site, node.Role}]++
	}
	for _, node := range previous.Nodes {
		if host, _, _ := net.SplitHostPort(node.PeerAddress); slices.Contains(layout.ListHosts(node.Site), host) {
			candidates[siteRole{node.Site, node.Role}] = append(candidates[siteRole{node.Site, node.Role}], node.Name)
		}
	}
	isDeleted := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, nodesDirectory, name))
		return os.IsNotExist(err)
	}
	var kept []cluster.Node
	for _, node := range previous.Nodes {
		count, names := nodeCounts[siteRole{node.Site, node.Role}], candidates[siteRole{node.Site, node.Role}]
		isAmbiguous := count > 0 && len(names) > count
		if isAmbiguous && len(slices.DeleteFunc(slices.Clone(names), isDeleted)) != count {
			return nil, fmt.Errorf("the hosts of site %q have the %s nodes %q, but the topology has %d: keep only the directories of those that are still members in %s",
				node.Site, node.Role, names, count, filepath.Join(directory, nodesDirectory))
		}
		if !isAmbiguous || !isDeleted(node.Name) {
			kept = append(kept, node)
		}
	}
	return layout.AssignNodes(kept), nil
}

package edge

import (
	"slices"

	"github.com/sobel-market/livedge/internal/cluster"
)

// neighborSiteCount is the number of other sites that a node sends viewers to.
const neighborSiteCount = 6

// neighborhood has the edges to which this node sends viewers, without the draining ones.
type neighborhood struct {
	members *cluster.Members
	// siblings are the other nodes of this site.
	siblings []cluster.Node
	// regionSites are other sites of this region. distantSites are the nearest
	// sites of other regions, and include at least two if there are any.
	regionSites, distantSites [][]cluster.Node
}

func newNeighborhood(members *cluster.Members, self cluster.Node) *neighborhood {
	result := &neighborhood{members: members}
	for _, region := range members.RegionsByDistance(self.Region) {
		// Each site ranks the others differently, which spreads its viewers' load.
		nodesBySite, sites := map[string][]cluster.Node{}, []string(nil)
		for _, node := range cluster.RankNodes(self.Site, members.InRegion(cluster.RoleEdge, region)) {
			switch {
			case node.Draining || node.Name == self.Name:
			case node.Site == self.Site:
				result.siblings = append(result.siblings, node)
			default:
				if nodesBySite[node.Site] == nil {
					sites = append(sites, node.Site)
				}
				nodesBySite[node.Site] = append(nodesBySite[node.Site], node)
			}
		}
		for _, site := range sites {
			if region == self.Region && len(result.regionSites) < neighborSiteCount {
				result.regionSites = append(result.regionSites, nodesBySite[site])
			} else if region != self.Region && len(result.distantSites) < max(2, neighborSiteCount-len(result.regionSites)) {
				result.distantSites = append(result.distantSites, nodesBySite[site])
			}
		}
	}
	return result
}

// listAlternates returns a node of another site, a sibling, a node of a second
// site and nodes of other regions, as far as they exist. selectIndex returns a
// value in [0, count).
func (n *neighborhood) listAlternates(selectIndex func(count int) int) []cluster.Node {
	alternates := make([]cluster.Node, 0, 5)
	addSites := func(sites [][]cluster.Node, first int) {
		for offset := range min(2, len(sites)) {
			nodes := sites[(first+offset)%len(sites)]
			alternates = append(alternates, nodes[selectIndex(len(nodes))])
		}
	}
	addSites(n.regionSites, selectIndex(max(1, len(n.regionSites))))
	addSites(n.distantSites, 0)
	if len(n.siblings) > 0 {
		alternates = slices.Insert(alternates, min(1, len(alternates)), n.siblings[selectIndex(len(n.siblings))])
	}
	return alternates
}

// listRedirectTiers returns up to 8 nodes that may get the joins of the node
// called name, nearest tier first. They differ from node to node and do not
// change, which bounds the node's links.
func (n *neighborhood) listRedirectTiers(name string) [][]cluster.Node {
	sample := func(count int, sites ...[]cluster.Node) []cluster.Node {
		nodes := cluster.RankNodes(name, slices.Concat(sites...))
		return nodes[:min(count, len(nodes))]
	}
	siblings, regional := sample(2, n.siblings), sample(4, n.regionSites...)
	return [][]cluster.Node{siblings, regional, sample(8-len(siblings)-len(regional), n.distantSites...)}
}

package admission

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

const (
	// neighborSiteCount is the number of other sites that a node sends viewers to.
	neighborSiteCount = 6
	// These bound the nodes that a node polls for offers: in its site, in its region and beyond.
	maxSiteNeighbors    = 8
	maxRegionNeighbors  = 6
	minDistantNeighbors = 2
)

// Neighborhood has the edges to which one node sends viewers, without the draining ones. It is immutable.
type Neighborhood struct {
	// Members is what it was derived from.
	Members *cluster.Members
	name    string
	// siblings are the other nodes of this site.
	siblings []cluster.Node
	// regionSites are other sites of this region. distantSites are the nearest
	// sites of other regions, and include at least two if there are any.
	regionSites, distantSites [][]cluster.Node
}

// NewNeighborhood returns the neighborhood of self.
func NewNeighborhood(members *cluster.Members, self cluster.Node) *Neighborhood {
	result := &Neighborhood{Members: members, name: self.Name}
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

// ListAlternates returns a node of another site of the region, a sibling, a node
// of a second site and nodes of other regions, as far as they exist. So the viewers
// of one failed node stay in their region. selectIndex returns a value in [0, count).
func (n *Neighborhood) ListAlternates(selectIndex func(count int) int) []cluster.Node {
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
		alternates = slices.Insert(alternates, min(1, len(n.regionSites)), n.siblings[selectIndex(len(n.siblings))])
	}
	return alternates
}

// ListNeighbors returns the nodes that may get the node's joins and viewers.
// They differ from node to node and do not change, which bounds its links.
func (n *Neighborhood) ListNeighbors() (neighbors []Neighbor) {
	add := func(distance Distance, count int, sites ...[]cluster.Node) {
		nodes := slices.Concat(sites...)
		newRandom(n.name).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		for _, node := range nodes[:min(count, len(nodes))] {
			neighbors = append(neighbors, Neighbor{Name: node.Name, Distance: distance, ViewerLimit: node.Capacity.Viewers})
		}
	}
	add(SameSite, maxSiteNeighbors, n.siblings)
	add(SameRegion, maxRegionNeighbors, n.regionSites...)
	add(OtherRegion, max(minDistantNeighbors, maxRegionNeighbors-len(neighbors)), n.distantSites...)
	return neighbors
}

func newRandom(seed string) *rand.Rand { return rand.New(rand.NewPCG(xxhash.Sum64String(seed), 0)) }

// ListStableAlternates returns the same alternates for every viewer of channel.
func (n *Neighborhood) ListStableAlternates(channel string) []cluster.Node {
	return n.ListAlternates(newRandom(channel + "/" + n.name).IntN)
}

// IsEmpty reports whether the node has no other to send viewers to.
func (n *Neighborhood) IsEmpty() bool {
	return len(n.siblings)+len(n.regionSites)+len(n.distantSites) == 0
}

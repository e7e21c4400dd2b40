package load

import (
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// maxOwnerViewers is the expected audience in a site up to which a channel's sessions go to its owner.
const maxOwnerViewers = 25

// ownerTable has, for each site to whose nodes the shard is bound, the node that
// serves each channel's sessions, or -1 if all of the site's nodes do.
//
// A generator that shares a machine with its node cannot follow /edges to another
// machine cheaply. The generators of a site instead agree on the owners, and each
// runs the sessions that its own node would be sent.
type ownerTable map[int][]int

func (g *Generator) newOwnerTable() ownerTable {
	s, table := g.Scenario, ownerTable{}
	membership := cluster.Membership{RoundTrips: s.Topology.RoundTrips}
	for _, node := range g.nodes {
		membership.Nodes = append(membership.Nodes, node.Node)
	}
	for site, nodes := range g.siteNodes {
		if !slices.ContainsFunc(nodes, g.isBoundTo) {
			continue
		}
		viewerCounts := make([]float64, len(g.channels))
		for cohortIndex := range s.Viewers {
			for number, count := range s.NewAudience(cohortIndex).EstimateViewers(site) {
				viewerCounts[number] += count
			}
		}
		findOwner := distribution.NewOwnerFinder(membership, g.nodes[nodes[0]].Node)
		table[site] = slices.Repeat([]int{-1}, len(g.channels))
		for number, channel := range g.channels {
			if owner := findOwner(channel.ID); viewerCounts[number] <= maxOwnerViewers {
				table[site][number] = nodes[slices.IndexFunc(nodes, func(node int) bool { return g.nodes[node].Name == owner })]
			}
		}
	}
	return table
}

func (g *Generator) isBoundTo(node int) bool {
	return slices.Contains(g.Shard.Sites, g.nodes[node].Name)
}

// selectNode returns the node at which session starts, for a viewer of site whose own node is home.
func (t ownerTable) selectNode(site, home int, session scenario.Session) int {
	if owners := t[site]; owners != nil && owners[session.Channel] >= 0 && session.Popularity != scenario.PopularityTop {
		return owners[session.Channel]
	}
	return home
}

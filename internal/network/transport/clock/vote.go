package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// referenceCount regions and the node's own outvote two wrong ones.
const referenceCount = 4

// SelectReferences returns the nodes whose wall clocks self compares with its own:
// one per region in turn, nearest first. They are never edges, and never in the
// region of self, whose clocks are likely to share a fault with its own.
func SelectReferences(members *cluster.Members, self cluster.Node) (references []cluster.Node) {
	var byRegion [][]cluster.Node
	for _, region := range members.RegionsByDistance(self.Region) {
		if region != self.Region {
			candidates := slices.Concat(members.InRegion(cluster.RoleRegional, region), members.InRegion(cluster.RoleController, region), members.InRegion(cluster.RoleRegistry, region))
			byRegion = append(byRegion, cluster.RankNodes(self.Name, candidates))
		}
	}
	for rank := range referenceCount {
		for _, candidates := range byRegion {
			if rank < len(candidates) && len(references) < referenceCount {
				references = append(references, candidates[rank])
			}
		}
	}
	return references
}

// SelectFallbacks returns further nodes for self to ask while references leave its clock unconfirmed: two
// regional nodes of each of their regions, and of its own. Live shows need no other role to be running.
func SelectFallbacks(members *cluster.Members, self cluster.Node, references []cluster.Node) (fallbacks []cluster.Node) {
	for _, region := range members.Regions() {
		if region == self.Region || slices.ContainsFunc(references, func(node cluster.Node) bool { return node.Region == region }) {
			ranked := slices.DeleteFunc(cluster.RankNodes(self.Name, members.InRegion(cluster.RoleRegional, region)), func(node cluster.Node) bool {
				return node.Name == self.Name || slices.Contains(references, node)
			})
			fallbacks = append(fallbacks, ranked[:min(2, len(ranked))]...)
		}
	}
	return fallbacks
}

// listVotes returns one sample for each region that has any: that nearest to the
// offset current. It requires c.mutex.
func (c *Clock) listVotes(current time.Duration) (votes []sample) {
	for _, names := range c.references {
		var samples []sample
		for _, name := range names {
			if found, isRecent := c.samples[name]; isRecent {
				samples = append(samples, found)
			}
		}
		if len(samples) > 0 {
			votes = append(votes, slices.MinFunc(samples, func(a, b sample) int { return cmp.Compare((a.offset - current).Abs(), (b.offset - current).Abs()) }))
		}
	}
	return votes
}

// selectOffset returns the offset of the most precise vote that agrees with majority
// votes. Without one, it moves current only as far as majority votes are on one side of it.
func selectOffset(votes []sample, majority int, current time.Duration) time.Duration {
	slices.SortFunc(votes, func(a, b sample) int { return cmp.Compare(a.uncertainty, b.uncertainty) })
	for _, candidate := range votes {
		count := 0
		for _, other := range votes {
			if (candidate.offset - other.offset).Abs() <= candidate.uncertainty+other.uncertainty+tolerance {
				count++
			}
		}
		if count >= majority {
			return candidate.offset
		}
	}
	lower, upper := findBounds(votes, majority)
	return min(max(current, lower), upper)
}

// findBounds returns the range of the offsets that do not have majority votes on one side. It sorts votes.
func findBounds(votes []sample, majority int) (lower, upper time.Duration) {
	slices.SortFunc(votes, func(a, b sample) int { return cmp.Compare(a.offset, b.offset) })
	return votes[len(votes)-majority].offset, votes[majority-1].offset
}

package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/placement/solver"
	"github.com/sobel-market/livedge/internal/plan"
)

// The fixed strategies that scenarios compare the solver with. None caps a
// rendition or steers a join, and all move under the solver's safeguards.
const (
	StrategyAllEdge     = "all-edge"
	StrategyAllRegional = "all-regional"
	// StrategyPopularFirst runs every stage at the edge for as many of a site's
	// most popular channels as fit, and on the regional node for the others.
	StrategyPopularFirst = "most-popular-first"
)

// strategyCuts has the cut at which each strategy starts a feed.
var strategyCuts = map[string]plan.Cut{
	StrategyAllEdge:      plan.CutAllEdge,
	StrategyAllRegional:  plan.CutAllRegional,
	StrategyPopularFirst: plan.CutAllRegional,
}

// ValidateStrategy checks the name of a fixed strategy. The empty string selects the solver.
func ValidateStrategy(strategy string) error {
	if _, found := strategyCuts[strategy]; !found && strategy != "" {
		return fmt.Errorf("placement strategy %q must be empty, %s, %s or %s", strategy, StrategyAllEdge, StrategyAllRegional, StrategyPopularFirst)
	}
	return nil
}

// listStrategyCandidates returns the feeds of a site that are not where strategy puts them.
func (s *Snapshot) listStrategyCandidates(strategy string, siteIndex int) (candidates []candidate) {
	site := &s.Sites[siteIndex]
	var atEdge []int
	if strategy == StrategyPopularFirst {
		atEdge = s.selectPopularFeeds(site)
		slices.Sort(atEdge)
	}
	for index := range site.Feeds {
		feed, target := &site.Feeds[index], plan.Assignment{Cut: strategyCuts[strategy]}
		if _, found := slices.BinarySearch(atEdge, index); found {
			target.Cut = plan.CutAllEdge
		}
		if target != feed.Current && !feed.KeepCut {
			candidates = append(candidates, candidate{site: siteIndex, feed: index, target: target, reason: ReasonStrategy, gain: feed.getWeight()})
		}
	}
	return candidates
}

// selectPopularFeeds returns the indexes of the most popular feeds that fit at the edge.
func (s *Snapshot) selectPopularFeeds(site *Site) []int {
	order, increases := make([]int, len(site.Feeds)), make([]solver.Vector, len(site.Feeds))
	var total solver.Vector
	for index := range site.Feeds {
		feed := &site.Feeds[index]
		served := feed.computeDemand(0)
		order[index], increases[index] = index, s.predictUse(site, feed, served, plan.CutAllEdge)
		for dimension, use := range s.predictUse(site, feed, served, plan.CutAllRegional) {
			total[dimension] += use
			increases[index][dimension] -= use
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(site.Feeds[b].getWeight(), site.Feeds[a].getWeight()) })
	for rank, index := range order {
		for dimension, resource := range site.Resources {
			if total[dimension] += increases[index][dimension]; resource.Limit > 0 && total[dimension] > resource.getUsable() {
				return order[:rank]
			}
		}
	}
	return order
}

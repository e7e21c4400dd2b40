package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// The fixed strategies that scenarios compare the solver with. Each fixes only the
// cuts, and keeps the solver's rendition caps, entry rules, steering and safeguards.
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

// fixCuts requires of each feed of site the cut that strategy gives it.
func (s *Snapshot) fixCuts(strategy string, site *Site) {
	for index := range site.Feeds {
		site.Feeds[index].HasFixedCut, site.Feeds[index].FixedCut = true, strategyCuts[strategy]
	}
	if strategy == StrategyPopularFirst {
		for _, index := range s.selectPopularFeeds(site) {
			site.Feeds[index].FixedCut = plan.CutAllEdge
		}
	}
}

// allowsCut reports whether f may be at cut after the next move.
func (f *Feed) allowsCut(cut plan.Cut) bool {
	if f.KeepCut {
		return cut == f.Current.Cut
	}
	return !f.HasFixedCut || cut == f.FixedCut
}

// selectPopularFeeds returns the indexes of the most popular feeds that fit at the edge.
func (s *Snapshot) selectPopularFeeds(site *Site) []int {
	order, increases := make([]int, len(site.Feeds)), make([]solver.Vector, len(site.Feeds))
	var total solver.Vector
	for index := range site.Feeds {
		feed := &site.Feeds[index]
		served := feed.computeDemand(feed.Current.RenditionCap)
		order[index], increases[index] = index, s.predictUse(site, feed, served, plan.CutAllEdge)
		for dimension, use := range s.predictUse(site, feed, served, plan.CutAllRegional) {
			total[dimension] += use
			increases[index][dimension] -= use
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(site.Feeds[b].getWeight(), site.Feeds[a].getWeight()) })
	for rank, index := range order {
		for dimension, resource := range site.Resources {
			if total[dimension] += increases[index][dimension]; resource.Limit > 0 && total[dimension] > resource.getUsable()-resource.Reserve-s.CapacityBand*resource.Limit {
				return order[:rank]
			}
		}
	}
	return order
}

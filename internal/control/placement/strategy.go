package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
)

// The fixed strategies that scenarios compare the solver with. Each fixes only the
// forms, and keeps the solver's rendition caps, entry rules, steering and safeguards.
const (
	StrategyAllEdge     = "all-edge"
	StrategyAllRegional = "all-regional"
	// StrategyPopularFirst streams as many of a site's most popular channels
	// as fit, and sends the others in whole parts with every stage on the regional node.
	StrategyPopularFirst = "most-popular-first"
)

// strategyForms has the form in which each strategy starts a feed.
var strategyForms = map[string]Form{
	StrategyAllEdge:      formAllEdge,
	StrategyAllRegional:  formAllRegional,
	StrategyPopularFirst: formAllRegional,
}

// ValidateStrategy checks the name of a fixed strategy. The empty string selects the solver.
func ValidateStrategy(strategy string) error {
	if _, found := strategyForms[strategy]; !found && strategy != "" {
		return fmt.Errorf("placement strategy %q must be empty, %s, %s or %s", strategy, StrategyAllEdge, StrategyAllRegional, StrategyPopularFirst)
	}
	return nil
}

// fixForms requires of each feed of site the form that strategy gives it.
func (s *Snapshot) fixForms(strategy string, site *Site) {
	for index := range site.Feeds {
		site.Feeds[index].HasFixedForm, site.Feeds[index].FixedForm = true, strategyForms[strategy]
	}
	if strategy == StrategyPopularFirst {
		for _, index := range s.selectPopularFeeds(site) {
			site.Feeds[index].FixedForm = formFrames
		}
	}
}

// allowsForm reports whether f may have form after the next move.
func (f *Feed) allowsForm(form Form) bool {
	if f.KeepForm {
		return form == getForm(f.Current)
	}
	return !f.HasFixedForm || form == f.FixedForm
}

// selectPopularFeeds returns the indexes of the most popular feeds that the edge can stream.
func (s *Snapshot) selectPopularFeeds(site *Site) []int {
	order, increases := make([]int, len(site.Feeds)), make([]solver.Vector, len(site.Feeds))
	var total solver.Vector
	for index := range site.Feeds {
		feed := &site.Feeds[index]
		served := feed.computeDemand(feed.Current.RenditionCap)
		order[index], increases[index] = index, s.predictUse(site, feed, served, formFrames)
		for dimension, use := range s.predictUse(site, feed, served, formAllRegional) {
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

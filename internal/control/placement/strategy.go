package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// The fixed strategies that scenarios compare the solver with. Each fixes only the
// forms, and keeps the solver's rendition caps, entry rules, steering and safeguards.
const (
	// StrategyAllEdge streams every feed, and leaves a lack of CPU to the edge nodes.
	StrategyAllEdge     = "all-edge"
	StrategyAllRegional = "all-regional"
	// StrategyPopularFirst streams as many of a site's most popular channels
	// as fit, and sends the others in whole parts with every stage on the regional node.
	StrategyPopularFirst = "most-popular-first"
	// StrategyBudgetFirst does the same from the shortest budget on, and by popularity within one budget.
	StrategyBudgetFirst = "shortest-budget-first"
)

// incumbentFactor multiplies the audience of a streamed feed when a fixed strategy ranks it, so that two feeds do not keep trading their forms.
const incumbentFactor = 1.5

// strategyForms has the form of the feeds that each strategy does not select.
var strategyForms = map[string]Form{
	StrategyAllEdge:      formFrames,
	StrategyAllRegional:  formAllRegional,
	StrategyPopularFirst: formAllRegional,
	StrategyBudgetFirst:  formAllRegional,
}

// ValidateStrategy checks the name of a fixed strategy. The empty string selects the solver.
func ValidateStrategy(strategy string) error {
	if _, found := strategyForms[strategy]; !found && strategy != "" {
		return fmt.Errorf("placement strategy %q must be empty, %s", strategy, strings.Join(slices.Sorted(maps.Keys(strategyForms)), ", "))
	}
	return nil
}

// fixForms requires of each feed of site the form that strategy gives it.
func (s *Snapshot) fixForms(strategy string, site *Site) {
	for index := range site.Feeds {
		site.Feeds[index].HasFixedForm, site.Feeds[index].FixedForm = true, strategyForms[strategy]
	}
	if strategy == StrategyPopularFirst || strategy == StrategyBudgetFirst {
		for _, index := range s.selectStreamedFeeds(site, strategy == StrategyBudgetFirst) {
			site.Feeds[index].FixedForm = formFrames
		}
	}
}

// allowsForm reports whether f may have form after the next move.
func (f *Feed) allowsForm(form Form) bool {
	if f.KeepForm {
		return form == getForm(f.Current)
	}
	if f.HasFixedForm {
		return form == f.FixedForm
	}
	// Only a pin or the plan of an earlier release has an earlier cut.
	return form.Cut >= plan.DefaultCut
}

// selectStreamedFeeds returns the indexes of the first feeds that the edge can stream, by popularity, or by budget before that.
func (s *Snapshot) selectStreamedFeeds(site *Site, ranksByBudget bool) []int {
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
	getRank := func(feed *Feed) float64 {
		if feed.Current.IsStreamed() {
			return incumbentFactor * feed.getWeight()
		}
		return feed.getWeight()
	}
	slices.SortStableFunc(order, func(a, b int) int {
		first, second := &site.Feeds[a], &site.Feeds[b]
		if ranksByBudget && first.Channel.Budget != second.Channel.Budget {
			return cmp.Compare(first.Channel.Budget, second.Channel.Budget)
		}
		return cmp.Compare(getRank(second), getRank(first))
	})
	resources := site.Resources
	resources[dimensionCPU].Reserve = 0 // Every selected feed may claim it.
	for rank, index := range order {
		for dimension, resource := range resources {
			if total[dimension] += increases[index][dimension]; resource.Limit > 0 && total[dimension] > resource.getUsable()-resource.Reserve {
				return order[:rank]
			}
		}
	}
	return order
}

// listFixedEntryForms returns the forms that strategy would give the new feeds of site, which rank last
// among those of their budget. It returns nil if the strategy has one form.
func listFixedEntryForms(strategy string, site *Site) plan.EntryForms {
	if strategy != StrategyPopularFirst && strategy != StrategyBudgetFirst {
		return nil
	}
	steps := []plan.BudgetStep{{Cut: formFrames.Cut}}
	for index := range site.Feeds {
		if feed := &site.Feeds[index]; feed.FixedForm != formFrames && (len(steps) == 1 || int64(feed.Channel.Budget) < steps[1].MinBudgetMilliseconds) {
			steps = append(steps[:1], plan.BudgetStep{MinBudgetMilliseconds: int64(feed.Channel.Budget), Cut: formAllRegional.Cut, ChunkMilliseconds: plan.WholeParts})
		}
	}
	if strategy == StrategyPopularFirst {
		steps = steps[len(steps)-1:]
		steps[0].MinBudgetMilliseconds = 0
	}
	return plan.EntryForms{"": steps}
}

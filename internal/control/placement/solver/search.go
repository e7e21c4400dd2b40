package solver

import (
	"cmp"
	"math"
	"slices"
)

// maxPasses limits the repair and the fill.
const maxPasses = 8

// search changes single items of a rounded solution.
type search struct {
	problem  *Problem
	solution *Solution
}

// change gives an item another option. Lower scores are tried first.
type change struct {
	group, item int
	option      uint8
	score       float64
}

func newSearch(problem *Problem, solution *Solution) search {
	solution.Use = make([]float64, len(problem.Limits))
	for groupIndex, group := range problem.Groups {
		for item, options := range group.Items {
			chosen := &options[solution.Choices[groupIndex][item]]
			solution.Cost += chosen.Cost
			for dimension, resource := range group.Resources {
				solution.Use[resource] += chosen.Use[dimension]
			}
		}
	}
	return search{problem: problem, solution: solution}
}

// computeExcess returns the fraction by which use exceeds the limit of resource.
func (s search) computeExcess(resource int, use float64) float64 {
	if limit := s.problem.Limits[resource]; use > limit {
		return use/limit - 1
	}
	return 0
}

func (s search) measureOverload() (overload float64) {
	for resource, use := range s.solution.Use {
		overload += s.computeExcess(resource, use)
	}
	return overload
}

// computeRelief returns by how much replacing from with to lowers the overload.
func (s search) computeRelief(group *Group, from, to *Option) (relief float64) {
	for dimension, resource := range &group.Resources {
		use := s.solution.Use[resource]
		relief += s.computeExcess(resource, use) - s.computeExcess(resource, use+to.Use[dimension]-from.Use[dimension])
	}
	return relief
}

// repairOverloads makes the changes that cost least per unit of relief.
func (s search) repairOverloads() {
	s.applyBestChanges(func() bool { return s.measureOverload() > 0 }, func(group *Group, from, to *Option, _ float64) (float64, bool) {
		relief := s.computeRelief(group, from, to)
		return (to.Cost - from.Cost) / relief, relief > pivotTolerance*pivotTolerance
	})
}

// fillSpareCapacity makes the changes that lower the cost and fit, starting with
// those that the prices rejected most narrowly.
func (s search) fillSpareCapacity() {
	s.applyBestChanges(func() bool { return true }, func(group *Group, from, to *Option, pricedIncrease float64) (float64, bool) {
		saving := from.Cost - to.Cost
		return pricedIncrease / saving, saving > 0 && s.computeRelief(group, from, to) >= 0
	})
}

func (s search) getOptions(next change) (group *Group, from, to *Option) {
	group = &s.problem.Groups[next.group]
	options := group.Items[next.item]
	return group, &options[s.solution.Choices[next.group][next.item]], &options[next.option]
}

func (s search) applyChange(next change) {
	group, from, to := s.getOptions(next)
	s.solution.Cost += to.Cost - from.Cost
	for dimension, resource := range group.Resources {
		s.solution.Use[resource] += to.Use[dimension] - from.Use[dimension]
	}
	s.solution.Choices[next.group][next.item] = next.option
}

// scoreFunc rates the replacement of from with to, which raises the cost at the
// solution's prices by pricedIncrease, and reports whether it is allowed.
type scoreFunc func(group *Group, from, to *Option, pricedIncrease float64) (score float64, allowed bool)

// applyBestChanges applies each item's best allowed change in order of score,
// in repeated passes, for as long as isNeeded holds.
func (s search) applyBestChanges(isNeeded func() bool, score scoreFunc) {
	for pass := 0; pass < maxPasses && isNeeded(); pass++ {
		changes := s.listBestChanges(score)
		if len(changes) == 0 {
			return
		}
		for _, next := range changes {
			group, from, to := s.getOptions(next)
			if _, allowed := score(group, from, to, 0); !allowed {
				continue
			}
			if s.applyChange(next); !isNeeded() {
				return
			}
		}
	}
}

func (s search) listBestChanges(score scoreFunc) []change {
	var changes []change
	for groupIndex := range s.problem.Groups {
		group := &s.problem.Groups[groupIndex]
		prices := group.Select(s.solution.Prices)
		for item, options := range group.Items {
			from := &options[s.solution.Choices[groupIndex][item]]
			pricedCost := from.Cost + from.Use.Dot(&prices)
			best := change{group: groupIndex, item: item, score: math.Inf(1)}
			for index := range options {
				to := &options[index]
				if value, allowed := score(group, from, to, to.Cost+to.Use.Dot(&prices)-pricedCost); allowed && value < best.score {
					best.option, best.score = uint8(index), value
				}
			}
			if !math.IsInf(best.score, 1) {
				changes = append(changes, best)
			}
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.score, b.score) })
	return changes
}

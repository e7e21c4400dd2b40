package solver

import (
	"math"
)

const (
	// Exchanges are tried while the gap exceeds exchangeGap, which happens only
	// when single items are large against the limits.
	exchangeGap    = 0.002
	exchangePasses = 2
	// coreSize changes of a group are combined. It is the width of combination.changes.
	coreSize = 64
	// bucketCount buckets cover spanFactor times the largest change in each direction.
	bucketCount = 1024
	spanFactor  = 4
)

// combination is a set of changes, and its effect on cost and use.
type combination struct {
	Option
	changes uint64
	exists  bool
}

// exchangeItems improves each group by changing several items at once, from the
// core of changes on which the prices are closest to indifferent.
func (s search) exchangeItems() {
	for pass := 0; pass < exchangePasses && s.solution.Gap() > exchangeGap && s.measureOverload() == 0; pass++ {
		cores := make([][]change, len(s.problem.Groups))
		for _, next := range s.listBestChanges(func(_ *Group, from, to *Option, pricedIncrease float64) (float64, bool) {
			return pricedIncrease / math.Abs(to.Cost-from.Cost), to.Cost != from.Cost
		}) {
			if len(cores[next.group]) < coreSize {
				cores[next.group] = append(cores[next.group], next)
			}
		}
		for index, core := range cores {
			best := s.findBestCombination(&s.problem.Groups[index], core)
			for bit, next := range core {
				if best.changes&(1<<bit) != 0 {
					s.applyChange(next)
				}
			}
		}
		s.fillSpareCapacity()
	}
}

// findBestCombination returns the cheapest subset of core that it finds to fit.
// It is dynamic programming over the priced use, which reduces the group's
// resources to one number: each bucket keeps its cheapest combination.
func (s search) findBestCombination(group *Group, core []change) (best combination) {
	prices, span := group.Select(s.solution.Prices), 0.0
	effects := make([]Option, len(core))
	for index, next := range core {
		_, from, to := s.getOptions(next)
		effects[index].Cost = to.Cost - from.Cost
		for dimension := range from.Use {
			effects[index].Use[dimension] = to.Use[dimension] - from.Use[dimension]
		}
		span = max(span, spanFactor*math.Abs(effects[index].Use.Dot(&prices)))
	}
	if span == 0 {
		return best
	}
	buckets, previous := make([]combination, bucketCount), make([]combination, bucketCount)
	buckets[bucketCount/2].exists = true
	for bit, effect := range effects {
		copy(previous, buckets)
		for _, extended := range previous {
			if !extended.exists {
				continue
			}
			extended.Cost, extended.changes = extended.Cost+effect.Cost, extended.changes|1<<bit
			for dimension, use := range effect.Use {
				extended.Use[dimension] += use
			}
			if extended.Cost < best.Cost && s.computeRelief(group, &Option{}, &extended.Option) == 0 {
				best = extended
			}
			index := int(math.Floor((extended.Use.Dot(&prices)/span + 1) * bucketCount / 2))
			if index >= 0 && index < bucketCount && (!buckets[index].exists || extended.Cost < buckets[index].Cost) {
				buckets[index] = extended
			}
		}
	}
	return best
}

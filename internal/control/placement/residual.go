package placement

import "math"

// The model knows the age of media at a site. What the last miles and the players of that site add to
// it is learned from the delays that players report.
const (
	// The table spans the residuals from minResidual on, in buckets of residualStep milliseconds.
	minResidual, residualStep, residualBucketCount = -200, 10, 140
	// residualDecay applies in each round with a report, so the table covers about a minute.
	residualDecay = 0.98
	// Without reports, residuals are logistic with priorMean and priorScale. That counts as priorWeight reports.
	priorMean, priorScale, priorWeight = 10, 12, 30
)

// residualTable is a distribution of reported less modelled delays. A nil table has only the value 0.
type residualTable struct {
	// sharesAbove has the fraction of the residuals above the start of each bucket.
	sharesAbove [residualBucketCount + 1]float64
	median      float64
}

// getShareAbove returns the fraction of the residuals that exceed slack.
func (t *residualTable) getShareAbove(slack float64) float64 {
	if t == nil {
		if slack < 0 {
			return 1
		}
		return 0
	}
	position := min(max((slack-minResidual)/residualStep, 0), residualBucketCount)
	index := min(int(position), residualBucketCount-1)
	return t.sharesAbove[index] + (position-float64(index))*(t.sharesAbove[index+1]-t.sharesAbove[index])
}

func (t *residualTable) findMedian() float64 {
	if t == nil {
		return 0
	}
	return t.median
}

// residualCounts is a histogram of recent residuals.
type residualCounts [residualBucketCount]float64

// update ages the histogram, and adds the residuals of one round.
func (c *residualCounts) update(residuals []float64) {
	if len(residuals) == 0 {
		return
	}
	for index := range c {
		c[index] *= residualDecay
	}
	for _, residual := range residuals {
		c[int(min(max((residual-minResidual)/residualStep, 0), residualBucketCount-1))]++
	}
}

func (c *residualCounts) buildTable() *residualTable {
	table, total := &residualTable{}, 0.0
	for _, count := range c {
		total += count
	}
	remaining := total
	for index, count := range c {
		start := float64(minResidual + index*residualStep)
		table.sharesAbove[index] = (remaining + priorWeight/(1+math.Exp((start-priorMean)/priorScale))) / (total + priorWeight)
		if remaining -= count; table.sharesAbove[index] >= 0.5 {
			table.median = start
		}
	}
	return table
}

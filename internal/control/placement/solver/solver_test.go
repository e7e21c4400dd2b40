package solver

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

// findOptimum enumerates every solution of a problem with one group.
func findOptimum(items [][]Option, spare Vector) float64 {
	if len(items) == 0 {
		return 0
	}
	best := math.Inf(1)
	for _, option := range items[0] {
		remaining, fits := spare, true
		for dimension, use := range option.Use {
			remaining[dimension] -= use
			fits = fits && remaining[dimension] >= 0
		}
		if fits {
			best = min(best, option.Cost+findOptimum(items[1:], remaining))
		}
	}
	return best
}

func TestSolutionIsFeasibleAndBoundsTheOptimum(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		drawNumber := func(low, high int) float64 { return float64(rapid.IntRange(low, high).Draw(t, "number")) }
		group := Group{Resources: [...]int{0, 1, 2, 3}}
		for range int(drawNumber(0, 7)) {
			options := []Option{{Cost: drawNumber(100, 200)}}
			for range int(drawNumber(0, 3)) {
				options = append(options, Option{Cost: drawNumber(0, 100), Use: Vector{drawNumber(0, 9), drawNumber(0, 9), drawNumber(0, 9), 1}})
			}
			group.Items = append(group.Items, options)
		}
		limits := Vector{drawNumber(1, 30), drawNumber(1, 30), drawNumber(1, 30), Unlimited}
		solution, optimum := Solve(&Problem{Limits: limits[:], Groups: []Group{group}}), findOptimum(group.Items, limits)

		require.True(t, solution.Feasible)
		require.LessOrEqual(t, solution.LowerBound, optimum+1e-6)
		require.GreaterOrEqual(t, solution.Cost, optimum-1e-6)
		cost := 0.0
		for item, choice := range solution.Choices[0] {
			cost += group.Items[item][choice].Cost
		}
		require.InDelta(t, cost, solution.Cost, 1e-6)
	})
}

func TestIdenticalItemsFillTheLimit(t *testing.T) {
	group := Group{Resources: [...]int{0, 1, 2, 3}}
	for range 1000 {
		group.Items = append(group.Items, []Option{{Cost: 10}, {Use: Vector{1}}})
	}
	solution := Solve(&Problem{Limits: []float64{337.5, Unlimited, Unlimited, Unlimited}, Groups: []Group{group}})
	require.Equal(t, 337.0, solution.Use[0])
	require.InDelta(t, 10, solution.Prices[0], 1e-6)
}

func TestImpossibleLimitIsExceededByTheLeastAmount(t *testing.T) {
	options := []Option{{Use: Vector{9}}, {Cost: 5, Use: Vector{2}}}
	group := Group{Resources: [...]int{0, 1, 2, 3}, Items: [][]Option{options, options}}
	solution := Solve(&Problem{Limits: []float64{3, Unlimited, Unlimited, Unlimited}, Groups: []Group{group}})
	require.False(t, solution.Feasible)
	require.Equal(t, 4.0, solution.Use[0])
}

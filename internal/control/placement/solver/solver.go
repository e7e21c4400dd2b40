// Package solver solves multiple-choice knapsack problems with several resources.
//
// Solve puts a price on each resource and lets every item take its cheapest
// option. The prices come from a small linear program over the choices seen so
// far (Dantzig-Wolfe decomposition), whose solution is rounded, repaired and
// improved. The prices also prove a lower bound on the optimum.
package solver

import (
	"math"
	"slices"
)

const (
	// Dimensions is the number of resources that one item can use.
	Dimensions = 4
	// Unlimited is the limit of a resource that never binds.
	Unlimited = math.MaxFloat64

	maxIterations = 100
	// tolerance is the relative distance from the linear optimum at which pricing stops.
	tolerance = 2e-4
)

// Vector has one value for each resource of a Group.
type Vector [Dimensions]float64

// Dot returns the scalar product of v and other.
func (v *Vector) Dot(other *Vector) float64 {
	return v[0]*other[0] + v[1]*other[1] + v[2]*other[2] + v[3]*other[3]
}

// Option is one way to serve an item. Cost and Use are not negative.
type Option struct {
	Cost float64 `json:"cost"`
	Use  Vector  `json:"use"`
}

// Group is a set of items that use the same resources.
type Group struct {
	// Resources are distinct indexes into Problem.Limits.
	Resources [Dimensions]int `json:"resources"`
	// Items has the 1 to 256 options of each item.
	Items [][]Option `json:"items"`
}

// Problem asks for one option of each item, at the least total cost within Limits.
type Problem struct {
	// Limits are positive.
	Limits []float64 `json:"limits"`
	Groups []Group   `json:"groups"`
}

// Solution is the result of Solve.
type Solution struct {
	// Choices has the index of the chosen option, by group and item.
	Choices [][]uint8
	Cost    float64
	// LowerBound is at most the cost of any solution within the limits.
	LowerBound float64
	// Prices is the cost that one more unit of each resource would save.
	Prices []float64
	Use    []float64
	// Feasible is false if Use exceeds a limit.
	Feasible   bool
	Iterations int
}

// Gap returns the distance of Cost from LowerBound, as a fraction of Cost.
func (s *Solution) Gap() float64 {
	if s.Cost <= s.LowerBound {
		return 0
	}
	return (s.Cost - s.LowerBound) / s.Cost
}

// Select returns the elements of values that belong to the group's resources.
func (g *Group) Select(values []float64) (selected Vector) {
	for dimension, resource := range g.Resources {
		selected[dimension] = values[resource]
	}
	return selected
}

// column is one choice for every item of a group.
type column struct {
	Option
	group   int
	prices  Vector
	choices []uint8
}

// chooseCheapest returns the column in which each item has its cheapest option at prices.
func (g *Group) chooseCheapest(prices Vector) *column {
	result := &column{prices: prices, choices: make([]uint8, len(g.Items))}
	for item, options := range g.Items {
		best, bestCost := 0, math.Inf(1)
		for index := range options {
			if cost := options[index].Cost + options[index].Use.Dot(&prices); cost < bestCost {
				best, bestCost = index, cost
			}
		}
		result.choices[item] = uint8(best)
		result.Cost += options[best].Cost
		for dimension, use := range &options[best].Use {
			result.Use[dimension] += use
		}
	}
	return result
}

// Solve returns a near-optimal solution. It is deterministic. If it finds none
// within the limits, it returns one that exceeds them by little.
func Solve(problem *Problem) *Solution {
	solution := &Solution{LowerBound: math.Inf(-1)}
	master := newMaster(problem)
	latest := make([]*column, len(problem.Groups))
	prices := make([]float64, len(problem.Limits))
	var unconstrainedCost float64
	for solution.Iterations < maxIterations {
		bound := 0.0
		for resource, price := range prices {
			bound -= price * problem.Limits[resource]
		}
		for index := range problem.Groups {
			group := &problem.Groups[index]
			if groupPrices := group.Select(prices); latest[index] == nil || latest[index].prices != groupPrices {
				latest[index] = group.chooseCheapest(groupPrices)
				latest[index].group = index
				master.addColumn(latest[index])
			}
			bound += latest[index].Cost + latest[index].Use.Dot(&latest[index].prices)
		}
		if solution.Iterations++; solution.Iterations == 1 {
			unconstrainedCost = bound
		}
		if bound > solution.LowerBound {
			solution.LowerBound, solution.Prices = bound, slices.Clone(prices)
		}
		// The tolerance applies to the cost that the limits cause, so a constant
		// in every option does not loosen it.
		upperBound := master.optimize(prices)
		if upperBound-solution.LowerBound <= tolerance*(upperBound-unconstrainedCost)+1e-9*upperBound {
			break
		}
	}
	solution.Choices = make([][]uint8, len(problem.Groups))
	for index := range problem.Groups {
		solution.Choices[index] = roundMixture(master.getMixture(index), latest[index])
	}
	search := newSearch(problem, solution)
	search.repairOverloads()
	search.fillSpareCapacity()
	search.exchangeItems()
	solution.Feasible = search.measureOverload() == 0
	return solution
}

// weightedColumn is a column and its share in the linear solution.
type weightedColumn struct {
	*column
	weight float64
}

// roundMixture gives each item its choice in one column of mixture. The items on
// which the columns differ are divided among them in proportion to their weights.
func roundMixture(mixture []weightedColumn, fallback *column) []uint8 {
	if len(mixture) == 0 {
		return fallback.choices
	}
	totalWeight := 0.0
	for _, element := range mixture {
		totalWeight += element.weight
	}
	choices := slices.Clone(mixture[0].choices)
	credits := make([]float64, len(mixture))
	for item, first := range choices {
		if !slices.ContainsFunc(mixture, func(element weightedColumn) bool { return element.choices[item] != first }) {
			continue
		}
		for index, element := range mixture {
			credits[index] += element.weight
		}
		selected := slices.Index(credits, slices.Max(credits))
		credits[selected] -= totalWeight
		choices[item] = mixture[selected].choices[item]
	}
	return choices
}

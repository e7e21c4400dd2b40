package placement

import (
	"slices"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const (
	// usableShare of each limit is planned. The rest is for moves and bursts. A site's CPU has usableEdgeCPUShare.
	usableShare = 0.9
	// floorSlack keeps a limit above the least use that it must allow.
	floorSlack = 1.01
)

// Decision is the best assignment of every feed of a Snapshot.
type Decision struct {
	// Problem has one group for each site and one item for each feed. An item's
	// first option is the feed's current assignment.
	Problem  *solver.Problem
	Solution *solver.Solution
	// lists parallels the groups of Problem.
	lists []optionList
	// currentUse has each resource's use under the current assignments.
	currentUse []float64
}

// GetTarget returns the best assignment of a feed, by its indexes in the snapshot.
func (d *Decision) GetTarget(site, feed int) plan.Assignment {
	list := &d.lists[site]
	return list.assignments[list.starts[feed]+int(d.Solution.Choices[site][feed])]
}

// getPrices returns the prices of the resources that a site's feeds use.
func (d *Decision) getPrices(site int) solver.Vector {
	return d.Problem.Groups[site].Select(d.Solution.Prices)
}

// Optimize returns the assignments with the least cost within the limits.
func Optimize(snapshot *Snapshot) *Decision {
	decision := &Decision{}
	decision.optimize(snapshot)
	return decision
}

// optimize replaces d with the decision for snapshot, and reuses its memory.
func (d *Decision) optimize(snapshot *Snapshot) {
	d.buildProblem(snapshot)
	d.Solution = solver.Solve(d.Problem)
}

// buildProblem sets everything except Solution.
func (d *Decision) buildProblem(snapshot *Snapshot) {
	d.Problem, d.currentUse = &solver.Problem{}, nil
	d.lists = slices.Grow(d.lists[:0], len(snapshot.Sites))[:len(snapshot.Sites)]
	regionalResource := len(snapshot.Sites) * siteDimensionCount
	var regionalFloor, regionalUse float64
	for index := range snapshot.Sites {
		site, list, first := &snapshot.Sites[index], &d.lists[index], index*siteDimensionCount
		list.fill(snapshot, site)
		d.Problem.Groups = append(d.Problem.Groups, solver.Group{Resources: [...]int{first, first + 1, first + 2, regionalResource}, Items: list.items})
		for dimension, resource := range site.Resources {
			if dimension == dimensionCPU {
				resource = snapshot.planCPU(site, list.currentUse[dimension])
			} else if list.lacksVideo {
				resource.Reserve = 0
			}
			d.Problem.Limits = append(d.Problem.Limits, resource.computePlannedLimit(list.floors[dimension], list.currentUse[dimension], snapshot.CapacityBand))
		}
		d.currentUse = append(d.currentUse, list.currentUse[:siteDimensionCount]...)
		regionalFloor += list.floors[dimensionRegionalCPU]
		regionalUse += list.currentUse[dimensionRegionalCPU]
	}
	d.Problem.Limits = append(d.Problem.Limits, snapshot.RegionalCPU.computePlannedLimit(regionalFloor, regionalUse, snapshot.CapacityBand))
	d.currentUse = append(d.currentUse, regionalUse)
}

// hasBitrateLimit reports whether s has a limit that rendition caps relieve.
func (s *Site) hasBitrateLimit() bool {
	return s.Resources[dimensionBackhaul].Limit > 0 || s.Resources[dimensionMemory].Limit > 0
}

// getUsable returns the part of the limit that feeds may use.
func (r Resource) getUsable() float64 {
	if r.isEdgeCPU {
		return r.Limit*usableEdgeCPUShare - r.Base
	}
	return r.Limit*usableShare - r.Base
}

// computePlannedLimit returns what feeds may use, which is at least floor. Their
// current use may drift by band of the limit and into half of the reserve before they move.
func (r Resource) computePlannedLimit(floor, current, band float64) float64 {
	if r.Limit == 0 || floor == 0 {
		return solver.Unlimited
	}
	const roundingSlack = 1 + 1e-9
	usable := r.getUsable() - r.Reserve
	return max(min(current*roundingSlack, usable+r.Reserve/2+band*r.Limit), usable-band*r.Limit, floor*floorSlack)
}

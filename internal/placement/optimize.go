package placement

import (
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/placement/solver"
	"github.com/sobel-market/livedge/internal/plan"
)

const (
	// usableShare of each limit is planned. The rest is for moves and bursts.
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
	// assignments has the meaning of each option, by site and feed.
	assignments [][][]plan.Assignment
	// currentUse has each resource's use under the current assignments.
	currentUse []float64
}

// GetTarget returns the best assignment of a feed, by its indexes in the snapshot.
func (d *Decision) GetTarget(site, feed int) plan.Assignment {
	return d.assignments[site][feed][d.Solution.Choices[site][feed]]
}

// getPrices returns the prices of the resources that a site's feeds use.
func (d *Decision) getPrices(site int) solver.Vector {
	return d.Problem.Groups[site].Select(d.Solution.Prices)
}

// Optimize returns the assignments with the least cost within the limits.
func Optimize(snapshot *Snapshot) *Decision {
	decision := buildProblem(snapshot)
	decision.Solution = solver.Solve(decision.Problem)
	return decision
}

// buildProblem returns a decision without a solution.
func buildProblem(snapshot *Snapshot) *Decision {
	problem := &solver.Problem{}
	decision := &Decision{Problem: problem}
	regionalResource := len(snapshot.Sites) * siteDimensionCount
	var regionalFloor, regionalUse float64
	for siteIndex := range snapshot.Sites {
		site := &snapshot.Sites[siteIndex]
		first := len(problem.Limits)
		group := solver.Group{Resources: [...]int{first, first + 1, first + 2, regionalResource}, Items: make([][]solver.Option, len(site.Feeds))}
		siteAssignments := make([][]plan.Assignment, len(site.Feeds))
		// All of a site's options share one array, which the solver scans in order.
		maxCap, reserve := snapshot.findMaxCap(site), site.Reserve
		const typicalCapCount = 4
		capacity := len(cutPreference) * min(int(maxCap)+1, typicalCapCount) * len(site.Feeds)
		list := optionList{options: make([]solver.Option, 0, capacity), assignments: make([]plan.Assignment, 0, capacity)}
		var floors, current solver.Vector
		for index := range site.Feeds {
			feed, start := &site.Feeds[index], len(list.options)
			list.appendFeed(snapshot, site, feed, maxCap)
			group.Items[index], siteAssignments[index] = list.options[start:], list.assignments[start:]
			for dimension, floor := range computeFloors(group.Items[index], siteAssignments[index]) {
				floors[dimension] += floor
				current[dimension] += group.Items[index][0].Use[dimension]
			}
			if maxCap == plan.AudioOnly || feed.Current.RenditionCap == plan.AudioOnly {
				clear(reserve[:])
			}
		}
		for dimension, resource := range site.Resources {
			resource.Base += reserve[dimension]
			problem.Limits = append(problem.Limits, resource.computePlannedLimit(floors[dimension], current[dimension], snapshot.CapacityBand))
		}
		regionalFloor += floors[dimensionRegionalCPU]
		regionalUse += current[dimensionRegionalCPU]
		problem.Groups, decision.assignments = append(problem.Groups, group), append(decision.assignments, siteAssignments)
		decision.currentUse = append(decision.currentUse, current[:siteDimensionCount]...)
	}
	problem.Limits = append(problem.Limits, snapshot.RegionalCPU.computePlannedLimit(regionalFloor, regionalUse, snapshot.CapacityBand))
	decision.currentUse = append(decision.currentUse, regionalUse)
	return decision
}

// findMaxCap returns the tightest rendition cap that the feeds of site may get. A
// feed loses its video only if the lowest renditions of all feeds do not fit.
func (s *Snapshot) findMaxCap(site *Site) uint8 {
	switch backhaul := site.Resources[dimensionBackhaul]; {
	case s.ForbidsCaps || !site.hasBitrateLimit():
		return 0
	case backhaul.Limit > 0 && s.predictLowestBackhaul(site) > backhaul.getUsable()+s.CapacityBand*backhaul.Limit:
		return plan.AudioOnly
	}
	return plan.LowestRendition
}

// hasBitrateLimit reports whether s has a limit that rendition caps relieve.
func (s *Site) hasBitrateLimit() bool {
	return s.Resources[dimensionBackhaul].Limit > 0 || s.Resources[dimensionMemory].Limit > 0
}

// getUsable returns the part of the limit that feeds may use.
func (r Resource) getUsable() float64 { return r.Limit*usableShare - r.Base }

// computePlannedLimit returns what feeds may use, which is at least floor. Within
// band of the usable share, it is their current use, so that drift moves nothing.
func (r Resource) computePlannedLimit(floor, current, band float64) float64 {
	if r.Limit == 0 || floor == 0 {
		return solver.Unlimited
	}
	const roundingSlack = 1 + 1e-9
	usable := r.getUsable()
	return max(min(current*roundingSlack, usable+band*r.Limit), usable-band*r.Limit, floor*floorSlack)
}

// computeFloors returns the least that a feed is granted of each resource.
// Backhaul may shed video and memory may lower it. CPU does neither, because
// serving viewers takes most of it, and admission limits those.
func computeFloors(options []solver.Option, assignments []plan.Assignment) solver.Vector {
	lowestCap := uint8(plan.AudioOnly)
	for _, assignment := range assignments {
		lowestCap = min(lowestCap, assignment.RenditionCap)
	}
	floors := solver.Vector{math.Inf(1), math.Inf(1), math.Inf(1), 0}
	for index := range options {
		use, renditionCap := &options[index].Use, assignments[index].RenditionCap
		floors[dimensionBackhaul] = min(floors[dimensionBackhaul], use[dimensionBackhaul])
		if renditionCap < plan.AudioOnly || renditionCap == lowestCap {
			floors[dimensionMemory] = min(floors[dimensionMemory], use[dimensionMemory])
		}
		// The option that spares the edge also sets the regional floor, so that
		// both floors can be met at once.
		if renditionCap == lowestCap && use[dimensionCPU] < floors[dimensionCPU] {
			floors[dimensionCPU], floors[dimensionRegionalCPU] = use[dimensionCPU], use[dimensionRegionalCPU]
		}
	}
	return floors
}

// cutPreference decides between cuts that the model rates the same. Playlists
// from the regional node come last, since any request for one adds traffic.
// CutAfterFilter is left to pins: it never beats CutAfterAudio.
var cutPreference = [...]plan.Cut{plan.CutAfterAudio, plan.CutAfterPackage, plan.CutAllEdge, plan.CutAllRegional}

// optionList has the options of consecutive feeds, and the assignment of each.
type optionList struct {
	options     []solver.Option
	assignments []plan.Assignment
}

// appendFeed appends the current assignment of feed, and then each other one
// up to maxCap that could be chosen.
func (l *optionList) appendFeed(snapshot *Snapshot, site *Site, feed *Feed, maxCap uint8) {
	current := feed.computeDemand(feed.Current.RenditionCap)
	l.options = append(l.options, snapshot.evaluateOption(site, feed, current, current, feed.Current))
	l.assignments = append(l.assignments, feed.Current)
	for renditionCap := range uint8(plan.AudioOnly + 1) {
		switch {
		case feed.KeepCap && renditionCap != feed.Current.RenditionCap:
			continue
		case !feed.KeepCap && renditionCap > 0 && (renditionCap > maxCap || renditionCap < plan.AudioOnly && int(renditionCap) >= len(feed.Channel.Ladder)):
			continue
		}
		served, start := feed.computeDemand(renditionCap), len(l.options)
		for _, cut := range cutPreference {
			assignment := plan.Assignment{Cut: cut, RenditionCap: renditionCap}
			if assignment == feed.Current || feed.KeepCut && assignment.Cut != feed.Current.Cut {
				continue
			}
			option := snapshot.evaluateOption(site, feed, current, served, assignment)
			if !slices.ContainsFunc(l.options[start:], func(other solver.Option) bool { return dominates(&other, &option) }) {
				l.options, l.assignments = append(l.options, option), append(l.assignments, assignment)
			}
		}
	}
}

// dominates reports whether a is at least as good as b in every respect.
func dominates(a, b *solver.Option) bool {
	return a.Cost <= b.Cost && a.Use[0] <= b.Use[0] && a.Use[1] <= b.Use[1] && a.Use[2] <= b.Use[2] && a.Use[3] <= b.Use[3]
}

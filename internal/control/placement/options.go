package placement

import (
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// findMaxCap returns the tightest rendition cap that the feeds of site may get.
//
// A cap lasts for dwellTime, so a feed loses its video only if the lowest renditions
// of all feeds exceed the whole backhaul. BackhaulFactor is left out, because
// congestion raises it. Below that, the link scheduler sheds for as long as it must.
func (s *Snapshot) findMaxCap(site *Site) uint8 {
	switch backhaul := site.Resources[dimensionBackhaul]; {
	case s.ForbidsCaps || !site.hasBitrateLimit():
		return 0
	case backhaul.Limit > 0 && s.predictLowestBackhaul(site)/site.BackhaulFactor > backhaul.Limit:
		return plan.AudioOnly
	}
	return plan.LowestRendition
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

// optionList has the options of a site's feeds in one array, which the solver scans in order.
type optionList struct {
	options []solver.Option
	// assignments has the meaning of each option.
	assignments []plan.Assignment
	// items has each feed's part of options, and starts the index of that part.
	items  [][]solver.Option
	starts []int
	// floors and currentUse are sums over the feeds.
	floors, currentUse solver.Vector
	// lacksVideo is true if a feed has, or may get, audio only.
	lacksVideo bool
}

// fill replaces l with the options of site, and reuses its memory.
func (l *optionList) fill(snapshot *Snapshot, site *Site) {
	const typicalCapCount = 4
	maxCap := snapshot.findMaxCap(site)
	capacity := len(solverForms) * min(int(maxCap)+1, typicalCapCount) * len(site.Feeds)
	*l = optionList{
		options: slices.Grow(l.options[:0], capacity), assignments: slices.Grow(l.assignments[:0], capacity),
		items: l.items[:0], starts: l.starts[:0], lacksVideo: maxCap == plan.AudioOnly,
	}
	for index := range site.Feeds {
		feed, start := &site.Feeds[index], len(l.options)
		l.appendFeed(snapshot, site, feed, maxCap)
		l.items, l.starts = append(l.items, l.options[start:]), append(l.starts, start)
		for dimension, floor := range computeFloors(l.options[start:], l.assignments[start:]) {
			l.floors[dimension] += floor
			l.currentUse[dimension] += l.options[start].Use[dimension]
		}
		l.lacksVideo = l.lacksVideo || feed.Current.RenditionCap == plan.AudioOnly
	}
}

// appendFeed appends the current assignment of feed, and then each other one
// up to maxCap that could be chosen.
func (l *optionList) appendFeed(snapshot *Snapshot, site *Site, feed *Feed, maxCap uint8) {
	current := feed.computeDemand(feed.Current.RenditionCap)
	l.options = append(l.options, snapshot.evaluateOption(site, feed, current, current, feed.Current))
	l.assignments = append(l.assignments, feed.Current)
	forms := solverForms[:]
	if feed.KeepForm {
		forms = []Form{getForm(feed.Current)}
	}
	for renditionCap := range uint8(plan.AudioOnly + 1) {
		switch {
		case feed.KeepCap && renditionCap != feed.Current.RenditionCap:
			continue
		case !feed.KeepCap && renditionCap > 0 && (renditionCap > maxCap || renditionCap < plan.AudioOnly && int(renditionCap) >= len(feed.Channel.Ladder)):
			continue
		}
		served, start := feed.computeDemand(renditionCap), len(l.options)
		for _, form := range forms {
			assignment := form.withCap(renditionCap)
			if assignment == feed.Current || !feed.allowsForm(form) {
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

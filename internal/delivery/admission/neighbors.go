package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// arrivalIntervals is how many Intervals a viewer takes to count at the node that it was sent to.
	arrivalIntervals = 5
	// unpolledGrant is what a neighbor may be sent before it has been asked, if it states no capacity.
	unpolledGrant = 100
)

// Distance ranks a neighbor. Viewers go to the nearest that has capacity.
type Distance uint8

// The distances, nearest first.
const (
	SameSite Distance = iota
	SameRegion
	OtherRegion
)

// Neighbor is a node to which viewers may be sent.
type Neighbor struct {
	Name     string
	Distance Distance
	// ViewerLimit is the neighbor's Limits.Viewers.
	ViewerLimit int
}

// recentCount counts the events of the last arrivalIntervals.
type recentCount [arrivalIntervals]int

func (r *recentCount) add() { r[0]++ }

func (r *recentCount) advance() {
	copy(r[1:], r[:])
	r[0] = 0
}

func (r *recentCount) sum() (total int) {
	for _, count := range r {
		total += count
	}
	return total
}

type pollState uint8

const (
	unpolled pollState = iota
	answered
	unreachable
)

type neighbor struct {
	Neighbor
	// state has held since pollTime. offer is zero unless it is answered.
	state    pollState
	pollTime time.Duration
	offer    Offer
	// sent counts the viewers that offer may not include yet.
	sent recentCount
	// recommended counts the results of Recommend.
	recommended recentCount
}

// countRemaining returns what is left of the neighbor's offer.
func (n *neighbor) countRemaining() int {
	if n.Distance == OtherRegion {
		return n.offer.GuestCount - n.sent.sum()
	}
	return n.offer.ViewerCount - n.sent.sum()
}

// neighborTable has what a node knows of its neighbors' spare capacity.
type neighborTable []*neighbor

// SetNeighbors replaces the neighbors, and keeps the offers of those that remain.
func (c *Controller) SetNeighbors(neighbors []Neighbor) {
	table := make(neighborTable, len(neighbors))
	for index, described := range neighbors {
		if table[index] = c.neighbors.find(described.Name); table[index] == nil {
			table[index] = &neighbor{}
		}
		table[index].Neighbor = described
	}
	c.neighbors = table
}

// SetOffer records the answer of the neighbor called name.
func (c *Controller) SetOffer(now time.Duration, name string, offer Offer) {
	if found := c.neighbors.find(name); found != nil {
		found.state, found.pollTime, found.offer = answered, now, offer
	}
}

// SetUnreachable records that the neighbor called name did not answer.
func (c *Controller) SetUnreachable(now time.Duration, name string) {
	if found := c.neighbors.find(name); found != nil {
		found.state, found.pollTime, found.offer = unreachable, now, Offer{}
	}
}

func (t neighborTable) find(name string) *neighbor {
	if index := slices.IndexFunc(t, func(n *neighbor) bool { return n.Name == name }); index >= 0 {
		return t[index]
	}
	return nil
}

func (t neighborTable) advance(now time.Duration) {
	for _, n := range t {
		n.recommended.advance()
		if n.sent.advance(); now-n.pollTime > offerLifetime {
			n.state, n.offer = unpolled, Offer{}
		}
	}
}

// selectBest returns the nearest neighbor with a positive score, and of those the one with the highest.
func (t neighborTable) selectBest(score func(*neighbor) float64) (best *neighbor) {
	var bestScore float64
	for _, n := range t {
		if value := score(n); value > 0 && (best == nil || n.Distance < best.Distance || n.Distance == best.Distance && value > bestScore) {
			best, bestScore = n, value
		}
	}
	return best
}

// selectByOffer returns a neighbor within maxDistance whose offer is not used up, or nil.
func (t neighborTable) selectByOffer(maxDistance Distance) *neighbor {
	return t.selectBest(func(n *neighbor) float64 {
		if n.Distance > maxDistance {
			return 0
		}
		// The share that remains, so that each neighbor gets viewers in proportion to its offer.
		remaining := n.countRemaining()
		return float64(remaining) / float64(max(1, remaining+n.sent.sum()))
	})
}

// sharesImpairment reports whether at least half of the polled nodes of other sites
// within maxDistance are impaired or unreachable. The fault is then a common one,
// and viewers would only carry it to the rest.
func (t neighborTable) sharesImpairment(maxDistance Distance) bool {
	polledCount, impairedCount := 0, 0
	for _, n := range t {
		if n.Distance != SameSite && n.Distance <= maxDistance && n.state != unpolled {
			if polledCount++; n.state == unreachable || n.offer.IsImpaired {
				impairedCount++
			}
		}
	}
	return impairedCount > 0 && 2*impairedCount >= polledCount
}

// isSiteImpaired reports whether every other node of the site has answered that it is impaired.
func (t neighborTable) isSiteImpaired() bool {
	return !slices.ContainsFunc(t, func(n *neighbor) bool { return n.Distance == SameSite && !n.offer.IsImpaired })
}

// selectForJoin returns a neighbor for the join of a full node, or nil.
func (t neighborTable) selectForJoin() *neighbor {
	offered := t.selectByOffer(OtherRegion)
	if offered != nil && offered.Distance == SameSite {
		return offered
	}
	open := t.selectBest(func(n *neighbor) float64 {
		if n.Distance != SameSite {
			return 0
		}
		return float64(n.offer.SiteJoinCount - n.sent.sum())
	})
	return cmp.Or(open, offered, t.selectUnpolled())
}

// selectLessLoaded returns the least loaded node of the site, if that stays below
// maxLoad with the viewers that are on their way. Each adds viewerLoad.
func (t neighborTable) selectLessLoaded(maxLoad, viewerLoad float64) *neighbor {
	return t.selectBest(func(n *neighbor) float64 {
		if n.Distance != SameSite || n.countRemaining() <= 0 {
			return 0
		}
		return maxLoad - n.offer.Load - viewerLoad*float64(n.sent.sum())
	})
}

// selectUnpolled returns a neighbor for a node that was full before it could ask, or nil.
func (t neighborTable) selectUnpolled() *neighbor {
	return t.selectBest(func(n *neighbor) float64 {
		grant := unpolledGrant
		if n.state != unpolled {
			return 0
		} else if n.ViewerLimit > 0 {
			grant = min(grant, 1+n.ViewerLimit/10)
		}
		return float64(grant - n.sent.sum())
	})
}

// selectForEvacuation returns a neighbor from minDistance on for a node that can
// serve nobody, and may reach nobody either. The neighbor's own admission protects it.
func (t neighborTable) selectForEvacuation(minDistance Distance) *neighbor {
	for _, isEligible := range []func(*neighbor) bool{
		func(n *neighbor) bool { return n.countRemaining() > 0 },
		func(n *neighbor) bool { return n.offer.IsOpen },
		func(n *neighbor) bool { return n.state != answered },
	} {
		if selected := t.selectBest(func(n *neighbor) float64 {
			if n.Distance < minDistance || !isEligible(n) {
				return 0
			}
			return 1 / float64(1+n.sent.sum())
		}); selected != nil {
			return selected
		}
	}
	return nil
}

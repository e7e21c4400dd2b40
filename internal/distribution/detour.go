package distribution

import (
	"sync"
	"time"
)

const (
	// queueThreshold is the rise in round-trip time that shows a queue on a link.
	queueThreshold = 80 * time.Millisecond
	// A region takes no detours for queueMemory after a queue on its link, and for
	// congestionMemory after it had to shed video. No region does for
	// sharedBottleneckMemory after congestion that has affected two at the same time.
	queueMemory            = 3 * time.Second
	congestionMemory       = 15 * time.Second
	sharedBottleneckMemory = time.Minute
	// initialDetourLimit is the number of detours through a region in the first second.
	initialDetourLimit = 2
	// fullBackhaulShare is the use of a node's declared backhaul from which it is
	// the likely bottleneck of every route.
	fullBackhaulShare = 0.5
)

// detourGuard decides whether channels may leave their preferred route for one
// through another region. A route that carries nothing looks free even if it
// shares the bottleneck, and every channel that moves to it then adds traffic
// where there is no room.
type detourGuard struct {
	mutex   sync.Mutex // guards the fields below
	regions map[string]*regionLink
	// sharedAt is the last evidence that the bottleneck is common to all routes.
	sharedAt       time.Time
	isBackhaulFull bool
}

// regionLink is what the guard knows about the link from one region.
type regionLink struct {
	queuedAt, congestedAt time.Time
	// detourCount channels have moved to it since the last renewal, of detourLimit that may.
	detourCount, detourLimit int
}

// getRegion requires g.mutex.
func (g *detourGuard) getRegion(region string) *regionLink {
	if g.regions[region] == nil {
		if g.regions == nil {
			g.regions = map[string]*regionLink{}
		}
		g.regions[region] = &regionLink{}
	}
	return g.regions[region]
}

// observeLink records a queue on the link from a regional node of region.
func (g *detourGuard) observeLink(region string, state *peerState, now time.Time) {
	if state.hasQueue() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.getRegion(region).queuedAt = now
	}
}

// observeCongestion records that a node of region has no room for video to this
// node. A queue on another region's link at that time shows a shared bottleneck,
// which is then assumed for as long as the congestion lasts.
func (g *detourGuard) observeCongestion(region string, now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.getRegion(region).congestedAt = now
	for other, link := range g.regions {
		isAffected := now.Sub(link.congestedAt) < refreshInterval || now.Sub(link.queuedAt) < queueMemory
		if other != region && isAffected || now.Sub(g.sharedAt) < sharedBottleneckMemory {
			g.sharedAt = now
		}
	}
}

// isShared reports whether all routes to this node have one bottleneck.
func (g *detourGuard) isShared(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isBackhaulFull || now.Sub(g.sharedAt) < sharedBottleneckMemory
}

// hasQueue reports whether the link from region has lately had a queue.
func (g *detourGuard) hasQueue(region string, now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Sub(g.getRegion(region).queuedAt) < queueMemory
}

// isNarrow reports whether the link from region has lately had a queue or shed video.
func (g *detourGuard) isNarrow(region string, now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	link := g.getRegion(region)
	return now.Sub(link.queuedAt) < queueMemory || now.Sub(link.congestedAt) < congestionMemory
}

// hasRoom reports whether the link from region is likely to carry more.
func (g *detourGuard) hasRoom(region string, now time.Time) bool {
	return !g.isShared(now) && !g.isNarrow(region, now)
}

// admit counts a detour through region unless the limit is reached. The limit
// starts low and doubles in each second in which it is reached.
func (g *detourGuard) admit(region string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	link := g.getRegion(region)
	if link.detourCount >= max(link.detourLimit, initialDetourLimit) {
		return false
	}
	link.detourCount++
	return true
}

// renew starts the next second.
func (g *detourGuard) renew(isBackhaulFull bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isBackhaulFull = isBackhaulFull
	for _, link := range g.regions {
		link.detourCount, link.detourLimit = 0, max(2*link.detourCount, link.detourLimit/2)
	}
}

package edge

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
)

const (
	// A node steers at most maxSteeredJoins of a channel in a steeringWindow. More
	// are a crowd, which the plan will not know for seconds and which must not
	// be sent to one node.
	maxSteeredJoins = 2
	steeringWindow  = time.Second
)

// steeringLimiter counts each channel's steered joins in the current window.
type steeringLimiter struct {
	mutex       sync.Mutex // guards the fields below
	windowStart time.Time
	counts      map[string]int
}

// allowJoin counts a join of channel and reports whether it may be steered.
func (l *steeringLimiter) allowJoin(now time.Time, channel string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.windowStart).Abs() >= steeringWindow {
		l.windowStart, l.counts = now, map[string]int{}
	}
	l.counts[channel]++
	return l.counts[channel] <= maxSteeredJoins
}

// findSteeringTarget returns the node at which the plan gathers the viewers of channel.
func (a *admitter) findSteeringTarget(channel string) (cluster.Node, bool) {
	env := a.service.env
	sites := a.service.plans.Plan().FindJoinSites(channel, env.Self.Site)
	if len(sites) == 0 || !a.steering.allowJoin(a.service.now(), channel) {
		return cluster.Node{}, false
	}
	nodes := cluster.RankNodes(channel, env.Directory.Members().InSite(cluster.RoleEdge, sites[rand.IntN(len(sites))]))
	if len(nodes) == 0 || nodes[0].Draining || env.Transport.Peer(nodes[0].Name).Silent {
		return cluster.Node{}, false
	}
	return nodes[0], true
}

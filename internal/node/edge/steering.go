package edge

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

const (
	// A node steers at most maxSteeredJoins of a channel in a steeringWindow. More
	// are a crowd, which the plan will not know for seconds and which must not
	// be sent to one node.
	maxSteeredJoins = 2
	steeringWindow  = time.Second
	// The nodes of a site together send about maxOwnerJoins of a channel to its owner in
	// an ownerWindow. A larger audience is worth the cost of the channel on each node.
	maxOwnerJoins = 20
	ownerWindow   = 4 * time.Second
)

// steeringLimiter counts each channel's steered joins in the current window.
type steeringLimiter struct {
	mutex       sync.Mutex // guards the fields below
	windowStart time.Time
	counts      map[string]int
}

// allowJoin counts a join of channel and reports whether it is one of the first maxCount in a window.
func (l *steeringLimiter) allowJoin(now time.Time, channel string, maxCount int, window time.Duration) bool {
	return l.countJoin(now, channel, window) <= maxCount
}

// countJoin counts a join of channel and returns its number in the window, from 1.
func (l *steeringLimiter) countJoin(now time.Time, channel string, window time.Duration) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.windowStart).Abs() >= window {
		l.windowStart, l.counts = now, map[string]int{}
	}
	l.counts[channel]++
	return l.counts[channel]
}

// takesJoins reports whether node may be named to a viewer that has not asked for it.
func (a *admitter) takesJoins(node cluster.Node) bool {
	if node.Draining {
		return false
	}
	status := a.service.env.Transport.Peer(node.Name)
	return !status.Silent && !status.PeerStarvation.IsAvoided()
}

// findSteeringTarget returns the node at which the plan gathers the viewers of channel.
func (a *admitter) findSteeringTarget(channel string) (cluster.Node, bool) {
	env := a.service.env
	sites := a.service.plans.Plan().FindJoinSites(channel, env.Self.Site)
	if len(sites) == 0 || !a.steering.allowJoin(a.service.now(), channel, maxSteeredJoins, steeringWindow) {
		return cluster.Node{}, false
	}
	nodes := cluster.RankNodes(channel, env.Directory.Members().InSite(cluster.RoleEdge, sites[rand.IntN(len(sites))]))
	if len(nodes) == 0 || !a.takesJoins(nodes[0]) {
		return cluster.Node{}, false
	}
	return nodes[0], true
}

// selectSiteNode returns the node of this site for a viewer of channel. That is the channel's owner while it has
// few viewers, so that no other node has to hold it, and otherwise this node. A busy machine is passed over, but
// not for the first join of an ownerWindow: an owner spends more on forwarding a channel than on a few viewers.
func (a *admitter) selectSiteNode(channel string) cluster.Node {
	env := a.service.env
	members := env.Directory.Members()
	owner, found := members.FindNode(a.service.source.FindSiteOwner(channel))
	nodeCount := max(1, len(members.InSite(cluster.RoleEdge, env.Self.Site)))
	joinCount, preferred := a.ownerJoins.countJoin(a.service.now(), channel, ownerWindow), ""
	isOwner := found && owner.Site == env.Self.Site && joinCount <= max(1, maxOwnerJoins/nodeCount) && a.takesJoins(owner)
	if isOwner && joinCount == 1 {
		return owner
	} else if isOwner && owner.Name != env.Self.Name {
		preferred = owner.Name
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if selected, found := members.FindNode(a.controller.Recommend(a.readClock(), preferred, isOwner)); found {
		return selected
	}
	return a.service.getSelf()
}

package distribution

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// A watched peer has failed when its link is silent or it was not heard for
	// quietTimeout. After half of that, no stream moves to it.
	quietTimeout = 500 * time.Millisecond
	// queueThreshold is the wait, in a path's queues and for the peer's CPU, that marks a peer as backlogged.
	queueThreshold = 100 * time.Millisecond
	// queueMargin is the least queue that links keep at a bottleneck that they fill.
	queueMargin = 30 * time.Millisecond
	// busyLag is the wait for the CPU at which a peer has none to spare.
	busyLag = 25 * time.Millisecond
	// roundTripDrift, for each tick, lets a lasting increase of a round trip become the norm.
	roundTripDrift = 250 * time.Microsecond
	// returnDelay is how long a peer must work after a failure before streams return to it.
	returnDelay = 2500 * time.Millisecond
	// recurrenceWindow is the time after an overload in which streams return to a peer and show whether it can carry them.
	recurrenceWindow = 10 * time.Second
	// confirmationTime is how long a condition must last before a probe reacts to
	// it. A machine or a path that only pauses has caught up by then.
	confirmationTime = 500 * time.Millisecond
	// idlePollInterval replaces TickInterval on an edge without streams, which only watches for its own isolation.
	idlePollInterval = 4 * TickInterval
	// A peer is late when more than 1 in lateStreamDivisor of the streams that it feeds have been for confirmationTime.
	lateStreamDivisor = 3
)

// health is the verdict on an upstream peer, worst first.
type health uint8

const (
	// healthFailed is a peer that is not heard, that hears no regional node itself, or that is beyond maxSiteRTT.
	healthFailed health = iota
	// healthUnknown is a peer that is being dialed or has just become quiet.
	healthUnknown
	healthBacklogged
	// healthRecovering is a peer that has failed within returnDelay, or that is or may be starved.
	healthRecovering
	healthGood
)

// verdict is an immutable snapshot of a peer, which all its streams share.
type verdict struct {
	transport.PeerStatus
	health health
	// isLate makes the peer the likely cause when one of its streams is late. timelyAt is when few of them last were.
	isLate   bool
	timelyAt time.Time
	// isBusy is set until returnDelay after busyAt, when PeerLag last exceeded busyLag.
	isBusy bool
	busyAt time.Time
	// isOverloaded is set for a busy peer that has been late since it became busy. It outlasts the streams that showed the lateness.
	isOverloaded bool
	// isOverloadedAgain is set, with isOverloaded, for a peer that has become busy within recurrenceWindow of overloadedAt.
	isOverloadedAgain bool
	overloadedAt      time.Time
	// peakQueue is the highest wait in the queues of the round trip, decaying
	// over about a second. lastingQueue decays over returnDelay, the period in which links fill and drain a bottleneck.
	peakQueue, lastingQueue time.Duration
	// queuedAt is when the round trip last exceeded usualRTT by queueThreshold.
	// usualRTT follows an increase far more slowly than MinRTT does.
	usualRTT time.Duration
	queuedAt time.Time
	// shedLiveVideoAt is when shedsLiveVideo last held.
	shedLiveVideoAt time.Time
	// chunksUntil is media.ChunkEndingTime after hasAmpleCapacity last held, or zero once the link has shed a lowest rendition.
	chunksUntil time.Time
	// isDraining, isIsolated and isImpaired are the peer's own reports.
	isDraining, isIsolated, isImpaired bool
	// watchedAt is when polling began. The last failure lasted from failedFrom to failedUntil.
	watchedAt, failedFrom, failedUntil time.Time
}

// shedsInbound reports whether the peer sheds demanded video towards this node.
func (v *verdict) shedsInbound() bool { return v.PeerCutoff < bandBackfill.getFirstPriority() }

// shedsLowestRendition reports whether the link to the peer has little more capacity than audio needs.
func (v *verdict) shedsLowestRendition() bool {
	return v.Cutoff < transport.NewPriority(transport.Video, 1, 0)
}

// shedsLiveVideo reports whether the link to the peer lacks capacity for the live parts of watched renditions.
func (v *verdict) shedsLiveVideo() bool { return v.Cutoff < bandDetour.getFirstPriority() }

// hasAmpleCapacity reports whether the link to the peer has had room for all live video for a while.
func (v *verdict) hasAmpleCapacity(now time.Time) bool {
	return now.Sub(v.shedLiveVideoAt) > returnDelay
}

// isInboundFull reports whether the peer sheds anything towards this node, and so transport.RedundantAudio.
func (v *verdict) isInboundFull() bool { return v.PeerCutoff != transport.NoCutoff }

// isBehindBottleneck reports whether the path from the peer has a queue, and at least half of the wait that other has.
func (v *verdict) isBehindBottleneck(other *verdict) bool {
	return v.peakQueue > max(other.peakQueue/2, other.PeerLag/2, queueMargin)
}

// hasUnsharedDelay reports whether the peer lacks CPU time and other does not, or
// its round trip has risen by stallTimeout while that of other has stayed as usual.
func (v *verdict) hasUnsharedDelay(other *verdict, now time.Time) bool {
	return !other.isBusy && (v.isBusy || v.RTT > v.usualRTT+stallTimeout && now.Sub(other.queuedAt) > returnDelay)
}

// hasSpareCapacity reports whether the peer and the link from it can take streams from an overloaded node.
func (v *verdict) hasSpareCapacity() bool {
	return v.health == healthGood && !v.isBusy && !v.isLate && !v.isInboundFull()
}

// hasLackedCPU reports whether the peer is busy, or was overloaded within recurrenceWindow.
func (v *verdict) hasLackedCPU(now time.Time) bool {
	return v.isBusy || now.Sub(v.overloadedAt) < recurrenceWindow
}

// isOutboundFull reports whether the link to the peer has no capacity beyond live media.
func (v *verdict) isOutboundFull() bool { return v.Cutoff < bandOptional.getFirstPriority() }

// peer is another node, upstream or downstream, or this node's other tier.
type peer struct {
	hub          *Hub
	name         string
	verdict      atomic.Pointer[verdict]
	fetchLimiter *rate.Limiter
	// relay is set on the peer that is this node's relay. It is that hub's peer for this node.
	relay *peer
	// watchCount is the number of streams and standby sets that may need the peer.
	// It has sourceCount subscriptions, and feeds primaryCount streams, of which lateCount are late.
	watchCount, sourceCount, primaryCount, lateCount atomic.Int32
	videoDrops, audioDrops                           dropRecord
	// leaseID and grantID are those of lease and grant.
	leaseID, grantID atomic.Uint64

	mutex sync.Mutex // guards the fields below
	// lease covers this node's subscriptions at the peer, and grant the peer's at this node.
	lease, grant lease
	// status has the flags of the peer's last itemStatus, from statusAt.
	status   itemFlags
	statusAt time.Time
	outbox
}

func (p *peer) isSelf() bool { return p.name == p.hub.Self.Name }

// watch keeps the verdict current until watchCount is decremented.
func (p *peer) watch(now time.Time) {
	if p.watchCount.Add(1) == 1 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.evaluateHealth(now)
	}
}

// evaluateHealth replaces the verdict. It requires p.mutex.
func (p *peer) evaluateHealth(now time.Time) {
	previous := p.verdict.Load()
	next := *previous
	if p.isSelf() {
		next.Alive, next.LastHeard = true, now
	} else {
		next.PeerStatus = p.hub.Network.Peer(p.name)
	}
	if next.watchedAt.IsZero() {
		next.watchedAt = now
	}
	if now.Sub(p.statusAt) > renewalInterval {
		p.status = 0
	}
	next.isDraining, next.isIsolated, next.isImpaired = p.status&flagDraining != 0, p.status&flagIsolated != 0, p.status&flagImpaired != 0
	if next.usualRTT = min(cmp.Or(next.usualRTT, next.RTT)+roundTripDrift, next.RTT); next.RTT > next.usualRTT+queueThreshold {
		next.queuedAt = now
	}
	if !p.isSelf() && next.shedsLiveVideo() {
		next.shedLiveVideoAt = now
	}
	if next.hasAmpleCapacity(now) {
		next.chunksUntil = now.Add(media.ChunkEndingTime)
	} else if next.shedsLowestRendition() {
		next.chunksUntil = time.Time{}
	}
	next.peakQueue = max(next.RTT-next.MinRTT, next.peakQueue-next.peakQueue/(time.Second/TickInterval))
	if lateStreamDivisor*p.lateCount.Load() <= p.primaryCount.Load() || p.hub.isBacklogged.Load() {
		next.timelyAt = now
	}
	next.isLate = now.Sub(next.timelyAt) >= confirmationTime
	if next.PeerLag > busyLag {
		next.busyAt = now
	}
	if previous.PeerStarvation.IsAvoided() && !next.PeerStarvation.IsAvoided() {
		next.busyAt, next.overloadedAt = time.Time{}, time.Time{} // Its own probe has shown that it has the CPU time again.
	}
	next.isBusy = now.Sub(next.busyAt) < returnDelay
	next.isOverloadedAgain = next.isBusy && (next.isOverloadedAgain || !previous.isBusy && now.Sub(next.overloadedAt) < recurrenceWindow)
	if next.isOverloaded = next.isBusy && (next.isOverloaded || next.isLate || next.isOverloadedAgain); next.isOverloaded {
		next.overloadedAt = now
	}
	next.lastingQueue = max(next.peakQueue, next.lastingQueue-next.lastingQueue/(returnDelay/TickInterval))
	// Heartbeats become frequent one round trip after the watch begins.
	quietFor := min(now.Sub(next.LastHeard), now.Sub(next.watchedAt)-next.RTT)
	switch {
	case next.Silent, next.isIsolated, next.Alive && quietFor > quietTimeout, next.RTT > maxSiteRTT && p.isInSite():
		next.health = healthFailed
	case !next.Alive, quietFor > quietTimeout/2:
		next.health = healthUnknown
	case next.RTT-next.MinRTT > queueThreshold, next.PeerLag > queueThreshold, next.isImpaired:
		next.health = healthBacklogged
	case now.Sub(next.failedUntil) < returnDelay, next.PeerStarvation.IsAvoided():
		next.health = healthRecovering
	default:
		next.health = healthGood
	}
	hasFailed, hadFailed := next.health == healthFailed, previous.health == healthFailed
	if hasFailed && !hadFailed {
		next.failedFrom = now
	}
	// A peer that was never heard has not started yet.
	if hasFailed && !next.LastHeard.IsZero() || next.isDraining {
		next.failedUntil = now
	}
	if hadFailed && !hasFailed || next.Session != previous.Session {
		p.lease.isRenewalDue = true // The answer shows whether the lease has survived.
	}
	p.verdict.Store(&next)
	if hasFailed != hadFailed || next.isDraining != previous.isDraining || next.isLate && !previous.isLate || next.isOverloadedAgain && !previous.isOverloadedAgain ||
		next.PeerStarvation == starvation.Starved && previous.PeerStarvation != starvation.Starved {
		p.hub.shouldWakeAll.Store(true)
	}
}

// poll evaluates a peer that is in use and maintains its leases. It reports whether the peer is in use.
func (p *peer) poll(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.watchCount.Load() == 0 && p.sourceCount.Load() == 0 && p.grant.id == 0 {
		if last := p.verdict.Load(); !last.watchedAt.IsZero() {
			unwatched := *last
			unwatched.watchedAt, unwatched.peakQueue, unwatched.lastingQueue = time.Time{}, 0, 0
			p.verdict.Store(&unwatched)
		}
		return false
	}
	p.evaluateHealth(now)
	p.maintainLeases(now)
	return true
}

// peerSet has the peers of a hub. It never removes one.
type peerSet struct {
	hub    *Hub
	byName sync.Map // node name to *peer
	// unloadedAt is when the hub last was not backlogged, and shedAt when a regional node last shed video towards it. Only poll uses them, and polledAt.
	unloadedAt, shedAt time.Time
	polledAt           time.Time

	mutex sync.Mutex // guards list
	// list is in order of creation. Its elements are never overwritten.
	list []*peer
}

// ensure returns the peer called name.
func (s *peerSet) ensure(name string) *peer {
	if value, found := s.byName.Load(name); found {
		return value.(*peer)
	}
	created := &peer{hub: s.hub, name: name, fetchLimiter: rate.NewLimiter(fetchRate, fetchRate)}
	if created.isSelf() && s.hub.LocalRelay != nil {
		created.relay = s.hub.LocalRelay.peers.ensure(name)
	}
	created.videoDrops.start(s.hub.Network)
	created.audioDrops.start(s.hub.Network)
	created.verdict.Store(&verdict{health: healthUnknown, PeerStatus: transport.PeerStatus{Cutoff: transport.NoCutoff, PeerCutoff: transport.NoCutoff}})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, found := s.byName.LoadOrStore(name, created)
	if !found {
		s.list = append(s.list, created)
	}
	return value.(*peer)
}

// poll polls every peer, and evaluates this node by the regional nodes that it watches.
func (s *peerSet) poll(now time.Time) {
	if s.hub.Tier == TierEdge && len(s.hub.listStreams()) == 0 && now.Sub(s.polledAt).Abs() < idlePollInterval-TickInterval/2 {
		return
	}
	s.polledAt = now
	s.mutex.Lock()
	peers := s.list
	s.mutex.Unlock()
	h, members := s.hub, s.hub.Directory.Members()
	var regionalCount int
	// A relay that is cut off from the other regions has no media, and neither has the rest of its site.
	var heardSites, isolatedSites []string
	// The queue is this node's own if it is on the paths from two sites, and on all that are heard.
	queuedSite, hasQueuedSites, hasFreePath := "", false, false
	for _, p := range peers {
		if !p.poll(now) || p.isSelf() || p.watchCount.Load() == 0 {
			continue
		}
		node, _ := members.FindNode(p.name)
		if node.Role != cluster.RoleRegional {
			continue
		}
		regionalCount++
		verdict := p.verdict.Load()
		if verdict.Silent {
			continue
		}
		if verdict.shedsInbound() {
			s.shedAt = now
		}
		if heardSites = append(heardSites, node.Site); h.Tier == TierEdge && verdict.isIsolated {
			isolatedSites = append(isolatedSites, node.Site)
		}
		switch {
		case !verdict.Alive || node.Site == h.Self.Site:
		case now.Sub(verdict.queuedAt) < returnDelay:
			queuedSite = cmp.Or(queuedSite, node.Site)
			hasQueuedSites = hasQueuedSites || node.Site != queuedSite
		case now.Sub(verdict.watchedAt) > returnDelay:
			hasFreePath = true
		}
	}
	h.isIsolated.Store(regionalCount > 0 && !slices.ContainsFunc(heardSites, func(site string) bool { return !slices.Contains(isolatedSites, site) }))
	if h.isBacklogged.Store(hasQueuedSites && !hasFreePath || h.Network.GetLag() > queueThreshold); !h.isBacklogged.Load() {
		s.unloadedAt = now
	}
	h.isBackhaulFull.Store(now.Sub(s.shedAt) < 2*returnDelay)
	// A relay's subscribers see its lateness and compare other regions. A site's nodes need to know whom to skip.
	h.isImpaired.Store(h.Tier == TierEdge && now.Sub(s.unloadedAt) >= confirmationTime)
}

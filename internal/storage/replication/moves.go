package replication

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	handOverRetryInterval = 400 * time.Millisecond
	// urgentMoveRate limits, per second and node, the handovers from an overloaded node and the takeovers.
	urgentMoveRate = 100
	// optionalMoveRate limits the elections for shed or late video, for a resend and to return home.
	optionalMoveRate = 2
	// originWeight bounds the CPU time of an origin, in multiples of a follower's. It is about 2.2 with three renditions.
	originWeight = 3
	// overloadDwell keeps a show that has just moved from moving on while others can.
	overloadDwell = 3 * time.Second
	// overloadTakeOverDelay is how long an overloaded origin has to hand over by itself.
	overloadTakeOverDelay = time.Second
	// An origin moves once its video has been late for lateVideoDelay.
	lateVideoDelay = 5 * time.Second
	// optionalDwell is how long after its election an origin does not move for late video or shed higher renditions.
	optionalDwell = 30 * time.Second
	// returnDwell is how long a show stays away from home, and how long the way back must have been healthy.
	returnDwell = time.Minute
	// deepQueueDelay exceeds the queue of a link whose rate has been cut, unless its buffer holds seconds.
	deepQueueDelay = 500 * time.Millisecond
	// maxExcessRoundTrip is how far a healthy link's round trip may exceed the usual one.
	maxExcessRoundTrip = 50 * time.Millisecond
)

// moveLimits bounds the elections that a node starts while the origin still works.
type moveLimits struct {
	urgentMoves, plannedMoves, optionalMoves *rate.Limiter
	// entriesLateUntil is shortly after an origin on this node last had to repeat an entry.
	entriesLateUntil time.Duration
	// totalWeight is the sum of stream.getWeight at the last tick.
	totalWeight int
}

func newMoveLimits() moveLimits {
	return moveLimits{
		urgentMoves:   rate.NewLimiter(urgentMoveRate, urgentMoveRate),
		plannedMoves:  rate.NewLimiter(plannedMoveRate, plannedMoveRate/5),
		optionalMoves: rate.NewLimiter(optionalMoveRate, 1),
	}
}

func (m *Machine) allowMove(limiter *rate.Limiter) bool {
	return limiter.AllowN(time.Unix(0, 0).Add(m.now), 1)
}

// moveState is what an origin knows about its possible successors.
type moveState struct {
	// reachable has the replicas that the host reaches, best first.
	reachable []string
	home      *peer
	// hasInheritedShow reports that a show was running at the election.
	hasInheritedShow bool
	moveAt           time.Duration
	moveCount        int
}

// listSuccessors returns the replicas that could take over, those that the host reaches first. A legacy one is the last resort.
func (s *stream) listSuccessors() []*peer {
	successors := slices.DeleteFunc(slices.Clone(s.peers), func(other *peer) bool { return other.Silent || other.Draining })
	if !s.machine.mustGiveUpOrigins() && !s.machine.node.Leaving || slices.ContainsFunc(successors, func(other *peer) bool { return !other.isLegacy.Load() }) {
		successors = slices.DeleteFunc(successors, func(other *peer) bool { return other.isLegacy.Load() })
	}
	getPosition := func(other *peer) int {
		if position := slices.Index(s.origin.reachable, other.name); position >= 0 {
			return position
		}
		return len(s.origin.reachable)
	}
	slices.SortStableFunc(successors, func(a, b *peer) int { return getPosition(a) - getPosition(b) })
	return successors
}

// selectMove returns the replicas that would be a better origin, and the limiter of that kind of move, if any.
func (s *stream) selectMove() ([]*peer, *rate.Limiter) {
	m, origin := s.machine, s.origin
	if m.mustGiveUpOrigins() {
		return s.listSuccessors(), nil
	}
	selectSuccessors := func(matches func(*peer) bool) []*peer {
		return slices.DeleteFunc(s.listSuccessors(), func(other *peer) bool { return other.isBusy() || !matches(other) })
	}
	isReachable := func(other *peer) bool { return slices.Contains(origin.reachable, other.name) }
	age := m.now - origin.electedAt
	isShortOfCPU := m.isSaturated() && m.isBusy() && m.now > m.saturatedAt+overloadTakeOverDelay
	mayMove := age > overloadDwell || !origin.hasInheritedShow
	if successors, limiter := s.selectStarvationMove(); mayMove && len(successors) > 0 {
		return successors, limiter
	}
	switch {
	case mayMove && (m.isOverloaded() || isShortOfCPU && m.cutoff <= 1):
		return selectSuccessors(func(*peer) bool { return true }), m.urgentMoves
	case isShortOfCPU && (age > optionalDwell || !origin.hasInheritedShow):
		// Viewers still have video, and a few moves may suffice.
		return selectSuccessors(func(*peer) bool { return true }), m.optionalMoves
	case age > optionalDwell && origin.getVideoLateness(m.now) > lateVideoDelay:
		return selectSuccessors(isReachable), m.optionalMoves
	case age > returnDwell && origin.hasInheritedShow && origin.home != nil && m.now > origin.home.impairedAt+returnDwell:
		return selectSuccessors(func(other *peer) bool { return other == origin.home }), m.optionalMoves
	}
	return nil, nil
}

// tickMove hands over if another replica would serve the show better.
func (s *stream) tickMove() {
	m, origin := s.machine, s.origin
	if origin.idle || m.now < origin.moveAt {
		return
	}
	if successors, limiter := s.selectMove(); len(successors) > 0 && (limiter == nil || m.allowMove(limiter)) {
		// The previous successor may have refused. A slow node would be slow to vote, too.
		isSlow := m.isOverloaded() || m.isDiskStalled() || m.isStarvedAndLate()
		s.handOver(successors[origin.moveCount%len(successors)], selectFlag(isSlow, flagForced)|selectFlag(!m.mustGiveUpOrigins(), flagOptional))
		origin.moveAt = m.now + handOverRetryInterval
		origin.moveCount++
	} else if origin.needsResend && s.hasRoomForResend() && m.allowMove(m.optionalMoves) {
		// A host sends all its unacknowledged frames to the origin of each epoch.
		s.stepDown()
		s.takeOver(0)
	}
}

// getWeight returns the CPU time of the stream's live media, in multiples of a follower's.
func (s *stream) getWeight() int {
	switch {
	case !s.member || !s.needsOrigin():
		return 0
	case s.origin != nil:
		return originWeight
	}
	return 1
}

// reserveRoom reports whether this node would still carry all its live media as the stream's origin, and if so reserves
// the CPU time. The host's backlog adds nothing, since it gets only what is left.
func (s *stream) reserveRoom() bool {
	m := s.machine
	// A node that has just returned from a partition or a pause only looks idle.
	wasIsolated := !slices.ContainsFunc(s.peers, func(other *peer) bool { return other.staleUntil == 0 || m.now > other.staleUntil+saturationMemory })
	if m.declinesLeadership() || !s.acceptsRelief() || m.isBusy() || m.IsShortOfCPU() || wasIsolated || m.now < m.unsettledUntil {
		return false
	} else if m.now < s.handOverUntil {
		return true
	}
	m.budgetMutex.Lock()
	defer m.budgetMutex.Unlock()
	load := m.cpu.getLoad()
	cost := (originWeight - 1) * load / float64(1+max(m.totalWeight-s.getWeight(), 0))
	if load+m.cpu.reservedLoad+cost > maxUtilization {
		// The origin asks again, when the measurement is that of live media alone.
		m.yieldsUntil = m.now + saturationMemory
		return false
	}
	m.cpu.reservedLoad += cost
	return true
}

// relieveOrigin takes over from an origin that is too slow even to hand over. The first follower that is not busy does.
func (s *stream) relieveOrigin() {
	m, origin := s.machine, s.findLiveOriginPeer()
	if origin == nil || origin.Lag <= overloadLag || m.now < max(origin.keptUpAt+overloadTakeOverDelay, s.follower.promisedAt+overloadDwell, s.handOverUntil) || !s.needsOrigin() {
		return
	}
	earlierReplicaIndexes := s.peers[:slices.Index(s.config.Replicas, m.self)]
	if !slices.ContainsFunc(earlierReplicaIndexes, func(other *peer) bool { return !other.isBusy() && !other.Silent && !other.Draining }) {
		m.TakeOver(s.id)
	}
}

func (s *stream) findPeer(name string) *peer {
	if position := slices.IndexFunc(s.peers, func(other *peer) bool { return other.name == name }); position >= 0 {
		return s.peers[position]
	}
	return nil
}

// SetReachable names the other replicas that the origin's host can reach, best first. home
// is the one in the channel's region, to which a show returns after a fault, or "".
func (m *Machine) SetReachable(id StreamID, names []string, home string) {
	if s := m.streams[id]; s != nil && s.origin != nil {
		s.origin.reachable, s.origin.home = names, s.findPeer(home)
	}
}

// HandOver asks target to succeed this origin, which does not hear its host, and continues until target asks
// for its vote. If this node's lack of CPU time may be the cause, target accepts only if it has room.
func (m *Machine) HandOver(id StreamID, target string) {
	if s := m.wakeStream(id); s != nil && s.origin != nil && s.findPeer(target) != nil {
		s.handOver(s.findPeer(target), selectFlag(m.isSaturated() || m.pause > 0, flagOptional))
	}
}

// TakeOver replaces a live origin with this node, if this node and the third replica
// would save sooner. An origin that is short of CPU time keeps audio by itself, so it is relieved only by a node with room.
// It needs no message to or from the origin, and may drop that origin's unsaved entries.
func (m *Machine) TakeOver(id StreamID) bool {
	s := m.wakeStream(id)
	if s == nil || !s.isVoter() || s.findLiveOriginPeer() == nil || m.declinesLeadership() || m.now < m.entriesLateUntil {
		return false
	}
	hasVoter := slices.ContainsFunc(s.peers, func(other *peer) bool {
		return other != s.findLiveOriginPeer() && !other.Silent && other.RoundTrip+other.Lag < other.MinRoundTrip+overloadLag
	})
	if !hasVoter || !m.allowMove(m.urgentMoves) || s.findLiveOriginPeer().isBusy() && !s.reserveRoom() {
		return false
	}
	s.takeOver(flagForced)
	return true
}

// IsOriginQueued reports whether the link to the stream's origin has a queue that audio cannot wait for.
func (m *Machine) IsOriginQueued(id StreamID) bool {
	if s := m.streams[id]; s != nil {
		origin := s.findLiveOriginPeer()
		return origin != nil && origin.RoundTrip > origin.MinRoundTrip+deepQueueDelay
	}
	return false
}

// HasHandedOver reports whether no show that could move has its origin here, and no successor waits for this node's vote.
func (m *Machine) HasHandedOver() bool {
	return !slices.ContainsFunc(m.order, func(s *stream) bool {
		return s.isLeading() && !s.origin.idle && len(s.listSuccessors()) > 0 || s.isFlushingVote()
	})
}

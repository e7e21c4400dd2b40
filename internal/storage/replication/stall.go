package replication

import (
	"slices"
	"time"
)

// Heavy loss or a tight cap lets enough through that a node is not silent, and too little to save a show.

const (
	// stallTimeout is added to the round trip to give the time without a saved entry after which a stream is stalled.
	stallTimeout = 500 * time.Millisecond
	// stallMemory is how long a node that has stalled as the origin lets the others go first.
	stallMemory = 10 * time.Second
)

type stallState struct {
	// advancedAt is when the replica last saved an entry at the end of its log.
	advancedAt time.Duration
	// stalledUntil is stallMemory after this node last could not save its entries.
	stalledUntil time.Duration
}

// IsOriginStalled reports whether another node is the stream's live origin and has delivered no entry lately. It may have no host.
func (m *Machine) IsOriginStalled(id StreamID) bool {
	s := m.streams[id]
	return s != nil && s.isOriginStalled()
}

func (s *stream) isOriginStalled() bool {
	origin := s.findLiveOriginPeer()
	return origin != nil && s.machine.now >= max(s.advancedAt, s.follower.promisedAt)+stallTimeout+origin.MinRoundTrip+s.machine.getSlack()
}

func (s *stream) hasStalled() bool { return s.machine.now < s.stalledUntil }

// describeStall returns what the voters of the current campaign must know of a stall.
func (s *stream) describeStall() messageFlags {
	// A working origin ends a campaign by its refusal. A pause of this node counts as one attempt.
	isUnanswered := s.campaign.attemptCount >= eagerAttemptCount && s.machine.now >= s.campaign.startedAt+stallTimeout+s.getQuorumRoundTrip()+s.machine.getSlack()
	return selectFlag(s.hasStalled(), flagStalled) | selectFlag(isUnanswered, flagUnanswered)
}

// outranksCandidate reports whether this replica and the third one would save sooner than the candidate of request.
func (s *stream) outranksCandidate(request *peerRequest) bool {
	return request.message.hasFlag(flagStalled) && !s.hasStalled() && !s.machine.declinesLeadership() &&
		slices.ContainsFunc(s.peers, func(other *peer) bool { return other != request.from && !other.Silent })
}

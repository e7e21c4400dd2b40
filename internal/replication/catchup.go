package replication

import (
	"math"
	"slices"
	"time"
)

const catchUpRetryInterval = 200 * time.Millisecond

// catchUp is the state of a replica that may have forgotten promises and records.
type catchUp struct {
	// nonce identifies answers that were given after the catch-up began.
	nonce uint64
	// promises has the promise in each peer's latest answer.
	promises map[*peer]uint64
	retryAt  time.Duration
	// attemptCount lengthens the retry interval while a peer is down.
	attemptCount int
}

func (s *stream) startCatchUp() {
	s.catchUp = &catchUp{nonce: s.machine.random.Uint64(), promises: map[*peer]uint64{}}
	s.repair.unsyncedSeats = 1<<len(s.config.Replicas) - 1
	s.repair.setSynced(&s.config, s.machine.self)
}

func (s *stream) tickCatchUp() {
	state := s.catchUp
	isCurrent := func(other *peer) bool {
		promise, answered := state.promises[other]
		return answered && promise >= s.promised
	}
	if !slices.ContainsFunc(s.peers, func(other *peer) bool { return !isCurrent(other) }) {
		s.finishCatchUp()
		return
	}
	if s.machine.now < state.retryAt {
		return
	}
	var roundTrip time.Duration
	for _, other := range s.peers {
		if !isCurrent(other) && !other.Silent {
			s.send(other, Message{kind: typeCatchUp, nonce: state.nonce, epoch: s.promised, config: s.config})
			roundTrip = max(roundTrip, other.RoundTrip+catchUpRetryInterval<<min(state.attemptCount/4, 2))
		}
	}
	if roundTrip > 0 {
		state.attemptCount++
		state.retryAt = s.machine.now + roundTrip
	}
}

// finishCatchUp runs once both peers have promised s.promised.
func (s *stream) finishCatchUp() {
	owner := s.config.getOwner(s.promised)
	if owner == s.machine.self || owner != "" && s.ambiguous && !s.fencedAmbiguous {
		// Proposals of this seat's earlier process may still be in flight, and a
		// surviving origin may have missed an election that two replicas forgot.
		s.fencedAmbiguous = s.ambiguous
		s.raisePromise(s.config.getNextEpoch(s.promised, ""))
		s.catchUp.retryAt = 0
		s.tickCatchUp()
		return
	}
	for _, pending := range s.log.pending {
		if pending.IsEntry() && !pending.flushed {
			return
		}
	}
	s.catchUp = nil
	s.scheduleRepair(0)
	s.machine.effects.OnStatusChange(s.id)
}

func (s *stream) handleCatchUp(from *peer, message *Message) {
	if s.adoptConfig(message.config); s.config.Version > message.config.Version {
		s.send(from, Message{kind: typeState, config: s.config})
		return
	}
	if !s.member || !slices.Contains(s.peers, from) {
		return
	}
	s.raisePromise(message.epoch)
	s.unansweredCatchUps = slices.DeleteFunc(s.unansweredCatchUps, func(request peerRequest) bool { return request.from == from })
	s.unansweredCatchUps = append(s.unansweredCatchUps, peerRequest{from: from, message: *message})
	s.onPromiseFlushed()
}

func (s *stream) answerCatchUps() {
	for _, request := range s.unansweredCatchUps {
		// The peer's earlier process may have promised the campaign's epoch. That
		// promise must not count, since the answer does not remind the peer of it.
		s.campaign = nil
		s.send(request.from, Message{
			kind: typeState, nonce: request.message.nonce, config: s.config, epoch: s.promised,
			flags: selectFlag(s.ambiguous || s.catchUp != nil, flagAmbiguous), Records: s.log.exportTail(nil, math.MaxUint64),
		})
	}
	s.unansweredCatchUps = nil
}

func (s *stream) handleState(from *peer, message *Message) {
	s.adoptConfig(message.config)
	state := s.catchUp
	if state == nil || message.nonce != state.nonce || !slices.Contains(s.peers, from) || !s.mergeAll(message.Records) {
		return
	}
	s.ambiguous = s.ambiguous || message.hasFlag(flagAmbiguous)
	state.promises[from] = max(state.promises[from], message.epoch)
	s.raisePromise(message.epoch)
	if len(state.promises) == len(s.peers) && state.attemptCount < 4 {
		state.retryAt = 0
	}
	s.tickCatchUp()
}

func (s *stream) adoptConfig(config Config) {
	if config.Version > s.config.Version || s.config.Replicas == nil && config.Replicas != nil {
		s.configure(config, false)
	}
}

func (s *stream) isIsolated() bool {
	return !slices.ContainsFunc(s.peers, func(other *peer) bool { return !other.Silent })
}

// hasLostQuorum reports whether no election can succeed until a silent peer returns.
func (s *stream) hasLostQuorum() bool {
	hasSilentPeer := slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Silent })
	hasRecoveringReplica := s.catchUp != nil || s.machine.now < s.peerRecoversUntil
	return s.member && (s.isIsolated() || hasSilentPeer && hasRecoveringReplica)
}

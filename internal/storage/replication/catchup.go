package replication

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	catchUpRetryInterval = 200 * time.Millisecond
	// eagerAttemptCount is the number of requests before a retry interval doubles.
	eagerAttemptCount = 4
	// replicaIndexTransferTimeout is how long a joining node waits for its predecessor if it would otherwise seal the stream.
	replicaIndexTransferTimeout = 20 * time.Second
)

// catchUp is the state of a replica that may have forgotten promises and records.
type catchUp struct {
	// nonce identifies answers that were given after the catch-up began.
	nonce     uint64
	startedAt time.Duration
	// round increases with each process that answers for the first time. An answer to
	// the last round shows that its sender had the Config while all the others had it.
	round uint64
	// answers has the latest typeState of each peer.
	answers map[*peer]*Message
	// proposals has the latest typeAccept messages, so that relays miss no part of this time.
	proposals []peerRequest
	retryAt   time.Duration
	// attemptCount lengthens the retry interval while a peer does not answer.
	attemptCount int
}

// replicaIndexTransfer is kept by a replica that voted in the previous version until it adopted this one.
type replicaIndexTransfer struct {
	// nonce is that of the first catch-up of Config.Joining that the replica has answered, or 0.
	nonce             uint64
	announcementCount int
}

// keepProposal adds request, and drops the proposals that no viewer waits for any more.
func (c *catchUp) keepProposal(request peerRequest) {
	c.proposals = slices.DeleteFunc(append(c.proposals, request), func(kept peerRequest) bool {
		return kept.receivedAt+liveSaveTimeout < request.receivedAt || len(kept.message.Records) != 1 || kept.message.Records[0].Rank == RankBackground
	})
}

func (s *stream) startCatchUp() {
	s.resign()
	s.campaign, s.unansweredPrepare, s.follower.parked = nil, nil, nil
	s.catchUp = &catchUp{nonce: s.machine.random.Uint64() | 1, startedAt: s.machine.now, answers: map[*peer]*Message{}}
	s.restartRepair()
}

// seal ends the stream for good: no origin saves another slot. The
// replica catches up again, to learn which slots are not saved.
func (s *stream) seal() {
	if s.ambiguous {
		return
	}
	s.clearExclusion()
	s.repair.processes = map[*peer]uint64{}
	if s.ambiguous, s.sealedAt, s.overdue = true, s.machine.now, nil; s.catchUp != nil {
		s.catchUp.retryAt = 0
	} else if s.member {
		s.startCatchUp()
	}
	if s.isDiskEmpty {
		s.writePromise()
	}
	s.machine.effects.OnStatusChange(s.id)
}

// findPredecessor returns the node whose replica index this replica is taking, while that node may hand it over.
func (s *stream) findPredecessor() *peer {
	state := s.catchUp
	if s.config.Joining != s.machine.self || s.machine.now > state.startedAt+replicaIndexTransferTimeout {
		return nil
	}
	predecessor, refusalCount := s.machine.getOrAddPeer(s.config.Retiring), 0
	for from, answer := range state.answers {
		if !answer.hasFlag(flagFirst) {
			refusalCount++
		}
		if answer.hasFlag(flagLost) || from == predecessor && !answer.hasFlag(flagFirst) || refusalCount == len(s.peers) {
			return nil
		}
	}
	return predecessor
}

// isCurrentAnswer reports whether other has confirmed the replica's promise, Config and seal.
func (s *stream) isCurrentAnswer(other *peer) bool {
	answer := s.catchUp.answers[other]
	return answer != nil && answer.epoch >= s.promised && answer.index == s.catchUp.round && answer.hasFlag(flagAmbiguous) == s.ambiguous
}

// selectHistories returns the answers that together describe everything that this
// replica index ever accepted, or nil if the replica must wait for more.
func (s *stream) selectHistories() []*Message {
	state := s.catchUp
	if predecessor := s.findPredecessor(); predecessor != nil {
		// Any two of the three answer the first catch-up only once, so no earlier
		// process has used the replica index since the predecessor left it.
		isFirst := func(other *peer) bool { return s.isCurrentAnswer(other) && state.answers[other].hasFlag(flagFirst) }
		if isFirst(predecessor) && slices.ContainsFunc(s.peers, isFirst) {
			return []*Message{state.answers[predecessor]}
		}
		// The peers' answers are the second choice, and the last if they would seal the stream.
		isRecovering := func(other *peer) bool {
			return state.answers[other] != nil && state.answers[other].hasFlag(flagRecovering)
		}
		if !predecessor.Silent && !isFirst(predecessor) && state.attemptCount < 2*eagerAttemptCount || !s.ambiguous && slices.ContainsFunc(s.peers, isRecovering) {
			return nil
		}
	}
	var answers []*Message
	for _, other := range s.peers {
		answer := state.answers[other]
		if !s.isCurrentAnswer(other) {
			answer = cmp.Or(s.findRecoverySnapshotAnswer(other), s.findRepairedAnswer(other), s.findRemovedAnswer(other))
		}
		if answer == nil {
			return nil
		}
		answers = append(answers, answer)
	}
	return answers
}

// findRepairedAnswer returns the answer that replaces that of the silent peer other in a sealed stream, or nil.
// Its sender has copied from other since other confirmed the seal.
func (s *stream) findRepairedAnswer(other *peer) *Message {
	if third := s.findThirdPeer(other); third != nil && other.Silent && s.isCurrentAnswer(third) && s.catchUp.answers[third].hasFlag(flagRepaired) {
		return s.catchUp.answers[third]
	}
	return nil
}

// findRemovedAnswer returns the answer of an empty disk if an operator has declared that of other lost, or nil.
// That answer seals the stream, so a rejoin comes first.
func (s *stream) findRemovedAnswer(other *peer) *Message {
	if other.Removed && !s.mustRecordRejoin() {
		return &Message{flags: flagRecovering}
	}
	return nil
}

func (s *stream) tickCatchUp() {
	state := s.catchUp
	if histories := s.selectHistories(); histories != nil {
		s.finishCatchUp(histories)
		return
	}
	if s.machine.now < state.retryAt {
		return
	}
	var roundTrip time.Duration
	for _, other := range append(slices.Clip(s.peers), s.findPredecessor()) {
		if other != nil && !s.isCurrentAnswer(other) && !other.Silent {
			s.send(other, Message{
				kind: typeCatchUp, nonce: state.nonce, index: state.round, epoch: s.promised, config: s.config, flags: selectFlag(s.ambiguous, flagAmbiguous),
			})
			roundTrip = max(roundTrip, other.RoundTrip+catchUpRetryInterval<<min(state.attemptCount/eagerAttemptCount, 2))
		}
	}
	if roundTrip > 0 {
		state.attemptCount++
		state.retryAt = s.machine.now + roundTrip
	}
}

func (s *stream) finishCatchUp(histories []*Message) {
	switch {
	case s.ambiguous:
	case slices.ContainsFunc(histories, func(answer *Message) bool { return answer.hasFlag(flagRecovering) }):
		s.seal()
		s.tickCatchUp()
		return
	case s.config.getOwner(s.promised) == s.machine.self:
		// Proposals of this replica index's earlier process may still be in flight.
		s.raisePromise(s.config.getNextEpoch(s.promised, ""))
		s.catchUp.retryAt = 0
		s.tickCatchUp()
		return
	}
	for _, pending := range s.log.pending.all() {
		if pending.IsEntry() && !pending.flushed {
			return
		}
	}
	for _, answer := range histories {
		s.log.missing = append(s.log.missing, answer.spans...)
	}
	s.log.requireSavedCopies(s.ambiguous)
	proposals := s.catchUp.proposals
	if s.catchUp = nil; !s.ambiguous {
		s.isDiskEmpty = false
		s.setDiskCurrent()
	}
	for _, request := range proposals {
		s.receive(request.from, &request.message)
	}
	if s.rejoin != nil {
		s.rejoin, s.hasRejoined, s.rejoinDeadline = nil, true, s.machine.now+rejoinTimeout
	}
	s.requestRecoverySnapshot()
	s.checkRepaired()
	s.scheduleRepair(0)
	s.machine.effects.OnStatusChange(s.id)
}

func (s *stream) handleCatchUp(from *peer, message *Message) {
	if s.adoptConfig(message.config); s.config.Version > message.config.Version {
		s.send(from, Message{kind: typeState, config: s.config})
		return
	}
	if !slices.Contains(s.peers, from) {
		return
	}
	if message.hasFlag(flagAmbiguous) {
		s.seal()
	}
	s.forgetFlushedCopies()
	// A replacement that does not need the peer can give it a complete answer in a moment.
	if s.catchUp != nil && !s.ambiguous && s.findPredecessor() != nil {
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
		isFirst := s.transfer != nil && request.from.name == s.config.Joining && (s.transfer.nonce == 0 || s.transfer.nonce == request.message.nonce)
		if isFirst {
			s.transfer.nonce = request.message.nonce
		}
		flags := selectFlag(isFirst, flagFirst) | selectFlag(s.config.Retiring != "" && s.machine.getOrAddPeer(s.config.Retiring).Lost, flagLost)
		answer := s.describeState(Message{
			kind: typeState, nonce: request.message.nonce, index: request.message.index, process: s.machine.process, config: s.config,
			flags: selectFlag(s.ambiguous, flagAmbiguous) | selectFlag(s.catchUp != nil, flagRecovering) | selectFlag(s.ambiguous && s.isRepaired(), flagRepaired) | flags,
		})
		s.returnRecoverySnapshot(request.from, &answer)
		s.send(request.from, answer)
	}
	s.unansweredCatchUps = nil
}

// describeState returns message with the replica's promise, the end of its index log and its history.
func (s *stream) describeState(message Message) Message {
	message.epoch, message.Records, message.spans = s.promised, s.log.exportTail(nil, math.MaxUint64), s.log.describeHistory()
	return message
}

func (s *stream) handleState(from *peer, message *Message) {
	s.adoptConfig(message.config)
	if message.hasFlag(flagAmbiguous) && message.config.Version == s.config.Version && !slices.Contains(s.sealedPeers, from) {
		s.sealedPeers = append(s.sealedPeers, from)
	}
	if len(message.Records) > 0 && message.Records[0].Saved && s.hasOtherReplicaIndex(from) {
		s.confirmEntry(message.Records[0].Slot)
	}
	state := s.catchUp
	if state == nil || message.nonce != state.nonce || !s.mergeAll(message.Records) {
		return
	}
	previous := state.answers[from]
	if previous != nil && previous.process == message.process && (message.index < previous.index || message.epoch < previous.epoch) {
		return
	}
	// A peer that adopted a later version and then lost its disk may have rejoined the
	// earlier one, unless the other peer had adopted it by then.
	if (previous == nil || previous.process != message.process) && s.config.Version > 0 {
		state.round++
	}
	answer := *message
	if state.answers[from] = &answer; message.hasFlag(flagAmbiguous) {
		s.seal()
	}
	s.noteProcess(from, message.process)
	if third := s.findThirdPeer(from); third != nil && message.hasFlag(flagRecoverySnapshot) && s.rejoin == nil {
		s.rejoin = &rejoin{excluded: third, answer: &answer}
	}
	s.raisePromise(message.epoch)
	if len(state.answers) >= len(s.peers) && state.attemptCount < eagerAttemptCount {
		state.retryAt = 0
	}
	s.tickCatchUp()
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

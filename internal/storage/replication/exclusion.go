package replication

import (
	"slices"
	"time"
)

const (
	// exclusionRetryInterval bounds the random delay before each typeExclude, which spreads the answers of a node's streams.
	exclusionRetryInterval = 2 * time.Second
	// readmissionTimeout is added to the round trip before the registry, and not the partner, ends an exclusion.
	readmissionTimeout = time.Second
	// rejoinTimeout is how long a seal or a replacement waits for a restarted replica to use its recovery snapshot.
	rejoinTimeout = 10 * time.Second
	// exclusionVersionStep is what a Change with IsRejoin adds to Config.Version, whose lower bits count the other changes.
	exclusionVersionStep = 1 << 20
)

// countReplacements returns an upper bound for the replacements between two versions of a Config.
func countReplacements(a, b uint64) uint64 { return (max(a, b) - min(a, b)) % exclusionVersionStep }

// exclusionState lets a replica restart while a peer is lost and has no successor.
//
// Each of the two remaining replicas stops saving with the lost one, and recovery snapshots its history with the other,
// its partner. The recovery snapshot then has all that the lost peer could add to a catch-up. An exclusion ends when the partner
// has dropped the recovery snapshot, or with the Config's version. A restarted replica uses the recovery snapshot only in the next version, and only if
// the registry has stored that since the restart: then no earlier process has ended the exclusion, or confirmed a seal that still counts.
type exclusionState struct {
	// exclusion is this replica's promise, recovery snapshot is its partner's, and rejoin has the recovery snapshot of an earlier process. Each may be nil.
	exclusion        *exclusion
	recoverySnapshot *recoverySnapshot
	rejoin           *rejoin
	// recoverySnapshotNonce identifies the answers to typeExclude that are still valid, or is 0.
	recoverySnapshotNonce     uint64
	recoverySnapshotRequestAt time.Duration
	// rejoinDeadline ends the rejoinTimeout.
	rejoinDeadline time.Duration
	// hasRejoined reports that the replica has caught up with a recovery snapshot, and has received none since.
	hasRejoined bool
	// isStopping reports a call of Machine.LeaveRecoverySnapshots.
	isStopping bool
}

type exclusion struct {
	excluded, partner *peer
	// nonce identifies the typeReadmitted that follows the last recovery snapshot.
	nonce uint64
	// silentAt is when excluded was last silent.
	silentAt, retryAt time.Duration
}

type recoverySnapshot struct {
	from    *peer
	history Message
	// catchUpNonce is that of the only catch-up that gets the recovery snapshot, or 0. A later process may have saved with the lost peer.
	catchUpNonce uint64
	// hasDelayedSeal reports that delaySeal has restarted the rejoinTimeout.
	hasDelayedSeal bool
}

type rejoin struct {
	excluded *peer
	// answer is the partner's typeState with the recovery snapshot.
	answer *Message
	// isConfirmed reports that the registry still had the version of answer after this process started.
	isConfirmed bool
}

// findThirdPeer returns the replica that is neither this one nor other, or nil if there is none or a replacement is in progress.
func (s *stream) findThirdPeer(other *peer) *peer {
	position := slices.Index(s.peers, other)
	if !s.member || position < 0 || len(s.peers) != MaxReplicas-1 || s.config.Joining != "" {
		return nil
	}
	return s.peers[1-position]
}

func (s *stream) isExcluded(other *peer) bool {
	return s.exclusion != nil && s.exclusion.excluded == other
}

func (s *stream) dropRecoverySnapshot() { s.recoverySnapshot, s.recoverySnapshotNonce = nil, 0 }

// clearExclusion is called when the stream is sealed or has a new version.
func (s *stream) clearExclusion() {
	s.exclusion = nil
	s.dropRecoverySnapshot()
}

func (s *stream) tickExclusion() {
	now := s.machine.now
	if state := s.exclusion; state != nil && state.excluded.Silent {
		state.silentAt = now
	} else if state != nil && now >= state.retryAt {
		state.retryAt = now + state.partner.RoundTrip + catchUpRetryInterval
		s.send(state.partner, Message{kind: typeReadmit, nonce: state.nonce})
	}
	if !s.hasLostPeer() && s.exclusion == nil && !s.awaitsRecoverySnapshot() && !s.isStopping {
		s.recoverySnapshotRequestAt = 0
	} else if now >= s.recoverySnapshotRequestAt {
		if s.recoverySnapshotRequestAt != 0 {
			s.requestRecoverySnapshot()
		}
		s.recoverySnapshotRequestAt = now + s.getQuorumRoundTrip() + s.machine.drawDelay(exclusionRetryInterval)
	}
}

// requestRecoverySnapshot asks for the exclusion of a silent peer that this replica or its partner has found lost.
func (s *stream) requestRecoverySnapshot() {
	if !s.isVoter() || s.ambiguous || s.recoverySnapshot != nil && s.recoverySnapshot.catchUpNonce == 0 {
		return
	}
	for _, partner := range s.peers {
		if third := s.findThirdPeer(partner); third != nil && third.Silent && !partner.Silent && (third.Lost || s.isExcluded(third) || s.awaitsRecoverySnapshot() || s.isStopping) {
			if s.recoverySnapshotNonce == 0 {
				s.recoverySnapshotNonce = s.machine.random.Uint64() | 1
			}
			s.send(partner, Message{kind: typeExclude, nonce: s.recoverySnapshotNonce})
		}
	}
}

// awaitsRecoverySnapshot reports whether the replica has just rejoined, and its partner could not yet do the same.
func (s *stream) awaitsRecoverySnapshot() bool {
	return s.hasRejoined && s.machine.now < s.rejoinDeadline && slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Silent })
}

func (s *stream) handleExclude(from *peer, message *Message) {
	third := s.findThirdPeer(from)
	if third == nil || !third.Silent || message.config.Version != s.config.Version {
		return
	}
	isFirst := s.exclusion == nil
	s.exclusion = &exclusion{excluded: third, partner: from, nonce: s.machine.random.Uint64(), silentAt: s.machine.now}
	if s.config.getOwner(s.promised) == third.name {
		s.follower.parked = nil
	}
	if s.unansweredPrepare != nil && s.unansweredPrepare.from == third {
		s.unansweredPrepare = nil
	}
	s.send(from, s.describeState(Message{kind: typeRecoverySnapshot, nonce: message.nonce}))
	if isFirst {
		s.onExclusionStarted()
	}
}

func (s *stream) handleRecoverySnapshot(from *peer, message *Message) {
	if s.recoverySnapshotNonce != 0 && message.nonce == s.recoverySnapshotNonce {
		s.recoverySnapshot, s.hasRejoined = &recoverySnapshot{from: from, history: *message}, false
		s.raisePromise(message.epoch)
	}
}

func (s *stream) handleReadmit(from *peer, message *Message) {
	s.dropRecoverySnapshot()
	s.send(from, Message{kind: typeReadmitted, nonce: message.nonce})
}

func (s *stream) handleReadmitted(message *Message) {
	if s.exclusion != nil && s.exclusion.nonce == message.nonce {
		s.exclusion = nil
	}
}

// returnRecoverySnapshot adds to answer, the typeState for a catch-up of to, what only the recovery snapshot of to has.
func (s *stream) returnRecoverySnapshot(to *peer, answer *Message) {
	state := s.recoverySnapshot
	if s.recoverySnapshotNonce = 0; state == nil || state.from != to {
		return
	}
	if state.catchUpNonce == 0 {
		state.catchUpNonce, s.rejoinDeadline = answer.nonce, s.machine.now+rejoinTimeout
	}
	if state.catchUpNonce != answer.nonce {
		return
	}
	answer.flags |= flagRecoverySnapshot
	answer.spans = append(answer.spans, s.log.selectLacking(state.history.spans)...)
	for _, record := range state.history.Records {
		if record.Index >= s.log.floor && !s.log.isSaved(record.Slot) {
			answer.Records = append(answer.Records, record)
		}
	}
}

// findRecoverySnapshotAnswer returns the answer that replaces that of other in the current catch-up, or nil.
func (s *stream) findRecoverySnapshotAnswer(other *peer) *Message {
	if state := s.rejoin; state != nil && state.excluded == other && state.isConfirmed &&
		s.config.Version == state.answer.config.Version+exclusionVersionStep && !s.ambiguous {
		return state.answer
	}
	return nil
}

// mustRecordRejoin reports whether the replica's catch-up can end once it has increased the Config's version.
func (s *stream) mustRecordRejoin() bool {
	state := s.rejoin
	return state != nil && state.excluded.Silent && s.config.Version == state.answer.config.Version && !s.ambiguous
}

// isReadmissionOverdue reports whether the excluded peer is back and the partner does not end the exclusion.
func (s *stream) isReadmissionOverdue() bool {
	state := s.exclusion
	return state != nil && !state.excluded.Silent && (state.partner.Silent || s.machine.now > state.silentAt+state.partner.RoundTrip+readmissionTimeout)
}

// isRejoinExpected reports whether a restarted replica can catch up with a recovery snapshot, unless the stream is sealed or changed first.
func (s *stream) isRejoinExpected() bool {
	return s.mustRecordRejoin() || s.machine.now < s.rejoinDeadline
}

// delaySeal reports whether a request for a seal must wait for a rejoin. The first request shows that
// the registry answers, which the rejoin needs too, so it restarts the rejoinTimeout.
func (s *stream) delaySeal() bool {
	if state := s.recoverySnapshot; state != nil && state.catchUpNonce != 0 && !state.from.Silent && !state.hasDelayedSeal {
		state.hasDelayedSeal, s.rejoinDeadline = true, s.machine.now+rejoinTimeout
	}
	return s.isRejoinExpected()
}

// ConfirmVersion reports that the registry had no later version of the stream when this process started.
func (m *Machine) ConfirmVersion(id StreamID, version uint64) {
	if s := m.streams[id]; s != nil && s.rejoin != nil && s.rejoin.answer.config.Version == version {
		s.rejoin.isConfirmed = true
	}
}

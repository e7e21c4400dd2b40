package replication

import "slices"

// LeaveRecoverySnapshots makes a node that is about to stop exclude each silent peer at once, and not only when
// that peer is lost. It reports whether every partner has the recovery snapshot, with which the next
// process can catch up. Repeat the call until then, with a timeout: a partner that hears the peer never asks for one.
func (m *Machine) LeaveRecoverySnapshots() (isDone bool) {
	isDone = true
	for _, s := range m.order {
		s.isStopping = true
		hasPartner := slices.ContainsFunc(s.peers, func(partner *peer) bool {
			third := s.findThirdPeer(partner)
			return third != nil && third.Silent && !partner.Silent
		})
		if !hasPartner || !s.isVoter() || s.ambiguous {
			continue
		}
		if s.recoverySnapshotNonce == 0 {
			s.requestRecoverySnapshot()
		}
		isDone = isDone && s.exclusion != nil && s.recoverySnapshot != nil
	}
	return isDone
}

// onExclusionStarted follows the first recovery snapshot of an exclusion, and asks for the partner's.
func (s *stream) onExclusionStarted() {
	if s.isStopping {
		// Control messages stay in order, so the next answer shows that the partner has this replica's snapshot.
		s.dropRecoverySnapshot()
	}
	s.requestRecoverySnapshot()
}

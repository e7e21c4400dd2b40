package replication

import "slices"

const (
	// minBacklogGrant fills a record, since most of the cost of a small write is independent of its size.
	minBacklogGrant = 2 * partBytes
	// maxUnsavedBacklogBytes of a stream may wait for a disk, a link or a follower before its host gets no credit.
	maxUnsavedBacklogBytes = 2 << 20
)

// TakeBacklogCredit returns how many of the requestedBytes of its backlog the stream's host
// may send. Hosts share the node's transfer rate, in the order of the calls.
func (m *Machine) TakeBacklogCredit(id StreamID, requestedBytes int) int {
	m.budgetMutex.Lock()
	defer m.budgetMutex.Unlock()
	if m.node.DiskFull || m.backlogCredit <= 0 {
		return 0
	}
	return m.takeCredit(id, requestedBytes, func(Slot) bool { return true })
}

// TakeAudioBacklogCredit is TakeBacklogCredit for audio, which neither unsaved video nor a disk that refuses video delays.
func (m *Machine) TakeAudioBacklogCredit(id StreamID, requestedBytes int) int {
	m.budgetMutex.Lock()
	defer m.budgetMutex.Unlock()
	// Audio may overdraw the transfer rate by more than a grant for video can, and so precedes the video of every host.
	if m.backlogCredit <= -2*minBacklogGrant/partBytes {
		return 0
	}
	return m.takeCredit(id, requestedBytes, Slot.IsAudioBacklog)
}

// takeCredit grants nothing while too many of the slots that match isCounted wait.
func (m *Machine) takeCredit(id StreamID, requestedBytes int, isCounted func(Slot) bool) int {
	s := m.streams[id]
	if s == nil || !s.isLeading() || s.hasUnsavedBacklog(isCounted) {
		return 0
	}
	grantedBytes := min(requestedBytes, max(int(m.backlogCredit*partBytes), minBacklogGrant))
	m.backlogCredit -= float64(grantedBytes) / partBytes
	return grantedBytes
}

// hasUnsavedBacklog reports whether, of the slots that match isCounted, one is deferred or
// the proposals that are sent in the background have reached maxUnsavedBacklogBytes.
func (s *stream) hasUnsavedBacklog(isCounted func(Slot) bool) bool {
	if slices.ContainsFunc(s.origin.deferred, func(record Record) bool { return isCounted(record.Slot) }) {
		return true
	}
	byteCount := 0
	for _, pending := range s.log.pending.all() {
		if isCounted(pending.Slot) && s.isProposal(pending) && (pending.Rank == RankBackground || s.machine.now > pending.writtenAt+liveSaveTimeout) {
			if byteCount += pending.Size; byteCount >= maxUnsavedBacklogBytes {
				return true
			}
		}
	}
	return false
}

package replication

const (
	// minBacklogGrant fills a record, since most of the cost of a small write is independent of its size.
	minBacklogGrant = 2 * partBytes
	// maxUnsavedBacklogBytes of a stream may wait for a disk, a link or a follower before its host gets no credit.
	maxUnsavedBacklogBytes = 2 << 20
)

// TakeBacklogCredit returns how many of the requestedBytes of its backlog the stream's host
// may send. Hosts share the node's transfer rate, in the order of the calls.
func (m *Machine) TakeBacklogCredit(id StreamID, requestedBytes int) int {
	s := m.streams[id]
	if s == nil || !s.isLeading() || m.backlogCredit <= 0 || m.node.DiskFull || len(s.origin.deferred) > 0 || s.hasUnsavedBacklog() {
		return 0
	}
	grantedBytes := min(requestedBytes, max(int(m.backlogCredit*partBytes), minBacklogGrant))
	m.backlogCredit -= float64(grantedBytes) / partBytes
	return grantedBytes
}

// hasUnsavedBacklog reports whether the proposals that are sent in the background have reached maxUnsavedBacklogBytes.
func (s *stream) hasUnsavedBacklog() bool {
	byteCount := 0
	for _, pending := range s.log.pending {
		if s.isProposal(pending) && (pending.Rank == RankBackground || s.machine.now > pending.writtenAt+liveSaveTimeout) {
			if byteCount += pending.Size; byteCount >= maxUnsavedBacklogBytes {
				return true
			}
		}
	}
	return false
}

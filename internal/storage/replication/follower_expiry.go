package replication

import "math"

// A follower with a full disk ignores expiry holds, so its floor can pass a slot that the origin still proposes.

// GetFirstSavableIndex returns the index below which no unsaved slot can be saved, because this replica, or on the origin every follower, has expired it.
func (m *Machine) GetFirstSavableIndex(id StreamID) uint64 {
	s := m.streams[id]
	if s == nil {
		return 0
	}
	return max(s.log.floor, s.findFollowerFloor())
}

// findFollowerFloor returns the lowest floor that the followers have reported, or 0 unless this is their origin.
func (s *stream) findFollowerFloor() uint64 {
	if s.origin == nil || len(s.peers) == 0 {
		return 0
	}
	floor := uint64(math.MaxUint64)
	for _, other := range s.peers {
		floor = min(floor, s.origin.followerFloors[other])
	}
	return floor
}

// noteFollowerFloor drops the proposals that every follower has expired. Their retries would fill the transfer windows.
func (s *stream) noteFollowerFloor(from *peer, floor uint64) {
	s.origin.followerFloors[from] = floor
	floor = s.findFollowerFloor()
	for _, slot := range s.log.listPending(func(pending *pendingRecord) bool {
		return pending.Index < floor && !pending.IsEntry() && s.isProposal(pending)
	}) {
		s.log.pending.delete(slot)
	}
}

package replication

import (
	"iter"
	"math"
	"time"
)

// Status is a snapshot of one stream on one node.
type Status struct {
	// Version is the version of the node's Config, and Member reports whether it has a replica index there.
	Version uint64
	Member  bool
	// CaughtUp reports that the replica votes and accepts.
	CaughtUp bool
	// AwaitsRecoverySnapshot reports that the replica has caught up without a lost peer, and that the other peer cannot yet restart and do the same.
	AwaitsRecoverySnapshot bool
	// HasRecoverySnapshot reports that this replica holds the recovery snapshot of its partner.
	HasRecoverySnapshot bool
	// Repaired reports that the replica again holds everything that its replica index held
	// before its start, except what no other node has.
	Repaired bool
	// Searching reports that the stream's history may be on nodes that its Config does not list.
	Searching bool
	// Ambiguous reports that the stream is sealed here, by Machine.Seal or because two replicas
	// restarted at the same time, after which saved slots may be missing without a trace.
	Ambiguous bool
	// SealAge is the time since this process sealed the stream.
	SealAge time.Duration
	// Fenced reports that so many nodes have sealed the stream that no origin can save another part in this Version.
	Fenced bool
	// QuorumLost reports that fewer than two replicas seem able to vote, and that
	// the others cannot catch up.
	QuorumLost bool
	// HasLostPeer reports that another replica is lost, and has no successor yet.
	HasLostPeer bool

	// Epoch is the replica's promise. Origin owns it, unless it is known to have
	// resigned or is silent: then Origin is empty.
	Epoch  uint64
	Origin string
	// Leading reports that this node is the origin and has recovered the tail.
	Leading bool
	// Idle reports that the origin is released.
	Idle bool
	// RefusalCount counts the times that a live origin told this node that it keeps its role.
	RefusalCount int
	// OriginStartCount counts the times that this process has become the origin.
	OriginStartCount int

	// Top is the last entry saved here, or the zero Record. Every entry below
	// NextIndex is saved or, on the origin, proposed.
	Top       Record
	NextIndex uint64
	// FirstIndex is the first index that retention has not removed here.
	FirstIndex uint64
	// Entries below AgedIndex are past retention, and Machine.ExpireByAge is about to remove them.
	AgedIndex uint64
	// PendingCount is the number of slots that are held and may yet be saved.
	PendingCount int
}

// GetStatus returns the status of a stream, which is zero if the stream is unknown.
func (m *Machine) GetStatus(id StreamID) Status {
	s := m.streams[id]
	if s == nil {
		return Status{}
	}
	status := Status{
		Version: s.config.Version, Member: s.member, CaughtUp: s.isVoter(), Repaired: s.isRepaired(), Searching: s.isSearching(), HasLostPeer: s.hasLostPeer(),
		Ambiguous: s.ambiguous, Fenced: s.isFenced(), QuorumLost: s.hasLostQuorum(), AwaitsRecoverySnapshot: s.awaitsRecoverySnapshot(), HasRecoverySnapshot: s.recoverySnapshot != nil,
		Epoch: s.promised, Origin: s.getLiveOrigin(), Leading: s.isLeading(), RefusalCount: s.refusalCount, OriginStartCount: s.originStartCount,
		Top: s.log.getTop(), NextIndex: s.log.getNextIndex(), FirstIndex: s.log.floor, AgedIndex: s.log.agedIndex, PendingCount: s.log.pending.len(),
	}
	if s.ambiguous {
		status.PendingCount, status.SealAge = s.log.countUndecided(), m.now-s.sealedAt
	}
	if status.Leading {
		status.NextIndex, status.Idle = s.origin.nextIndex, s.origin.idle
	}
	return status
}

// SlotState is what one replica knows about a slot. The values are part of the wire format.
type SlotState uint8

const (
	// SlotUnknown means that the replica may have lost the slot, or has a tentative copy.
	SlotUnknown SlotState = iota
	// SlotAbsent means that the replica never accepted the slot, or that it has
	// expired. The slot is not saved if two replicas with the same Version say so, unless the stream is sealed.
	SlotAbsent
	// SlotSaved means that the store has the slot's saved content.
	SlotSaved
	// SlotLost means that the slot may have been saved, and that the replica has found
	// no copy on any node. The slot is gone if two replicas with the same Version say so.
	SlotLost
)

// GetSlotState returns what this replica knows about slot.
func (m *Machine) GetSlotState(id StreamID, slot Slot) SlotState {
	s := m.streams[id]
	if s == nil {
		return SlotUnknown
	}
	switch pending := s.log.pending.get(slot); {
	case s.log.isSaved(slot), pending != nil && pending.announced:
		return SlotSaved
	case pending == nil && s.knowsHistory(slot) && s.isDiskEmpty && slot.Index >= s.log.floor && slot.Index < s.log.getNextIndex():
		// The peers that described this replica index's history may have lost their disks too.
		return SlotLost
	case pending == nil && s.knowsHistory(slot):
		return SlotAbsent
	case pending == nil && s.isLost(slot), pending != nil && pending.isUndetermined && s.isRepaired():
		return SlotLost
	}
	return SlotUnknown
}

// FindRange returns the first index held here that was created at or after
// unixMilliseconds, and the index after the last saved entry.
func (m *Machine) FindRange(id StreamID, unixMilliseconds int64) (first, next uint64) {
	if s := m.streams[id]; s != nil {
		return s.log.findIndexAt(unixMilliseconds), s.log.getNextIndex()
	}
	return 0, 0
}

// FindUncopiedRange supplements FindRange on a replica that is not repaired. firstMissing is the first entry that its replica index may have
// accepted and that it lacks, or math.MaxUint64. Every entry below olderEnd was created before unixMilliseconds.
func (m *Machine) FindUncopiedRange(id StreamID, unixMilliseconds int64) (firstMissing, olderEnd uint64) {
	s := m.streams[id]
	if firstMissing = math.MaxUint64; s == nil {
		return firstMissing, 0
	}
	for _, source := range s.log.missing {
		if source.first.IsEntry() {
			firstMissing = min(firstMissing, source.first.Index)
		}
	}
	return firstMissing, s.log.findOlderEnd(unixMilliseconds)
}

// HasUndecidedParts reports whether this replica has a part that may yet be saved, and whose entry was created between two Unix milliseconds.
func (m *Machine) HasUndecidedParts(id StreamID, from, to int64) bool {
	if s := m.streams[id]; s != nil && s.member {
		for _, pending := range s.log.pending.all() {
			if !pending.IsEntry() && !pending.Saved && !pending.isUndetermined && pending.Time >= from && pending.Time < to {
				return true
			}
		}
	}
	return false
}

// HasStream reports whether the machine has restored or configured the stream.
func (m *Machine) HasStream(id StreamID) bool { return m.streams[id] != nil }

// ListStreams returns every stream that the machine has restored or configured.
func (m *Machine) ListStreams() (ids []StreamID) {
	for _, s := range m.order {
		ids = append(ids, s.id)
	}
	return ids
}

// Statuses iterates over the status of every stream in which this node has a replica index.
func (m *Machine) Statuses() iter.Seq2[StreamID, Status] {
	return func(yield func(StreamID, Status) bool) {
		for _, s := range m.order {
			if s.member && !yield(s.id, m.GetStatus(s.id)) {
				return
			}
		}
	}
}

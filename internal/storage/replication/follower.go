package replication

import (
	"slices"
	"time"
)

// parkedLimit bounds the proposals that wait for their parent.
const parkedLimit = 64

// followerState is what a replica knows about the origin of stream.promised.
type followerState struct {
	promisedAt, heardAt, probeAt time.Duration
	originResigned               bool
	// savedIndex is the origin's claim that every entry below it is saved.
	savedIndex uint64
	// parked has the proposals whose parent is not known to be saved, in ascending order.
	parked []Record
	// unacknowledged has the accepted slots that are not yet flushed.
	unacknowledged []Slot
	// Entries below forwardBefore are passed on to the other follower.
	forwardBefore uint64
}

// admitOrigin reports whether from may act as the origin of epoch, and tells it if it is fenced.
func (s *stream) admitOrigin(from *peer, epoch uint64) bool {
	if epoch < s.promised {
		s.sendEpoch(from)
		return false
	}
	if s.config.getOwner(epoch) != from.name {
		return false
	}
	s.raisePromise(epoch)
	return true
}

func (s *stream) noteOriginHeard() {
	s.follower.heardAt, s.follower.probeAt = s.machine.now, s.machine.now+probeDelay
}

func (s *stream) handleAccept(from *peer, message *Message) {
	if len(message.Records) != 1 || !s.admitOrigin(from, message.epoch) {
		return
	}
	state, record := &s.follower, message.Records[0]
	s.noteOriginHeard()
	state.savedIndex = max(state.savedIndex, message.index)
	if message.hasFlag(flagForward) {
		state.forwardBefore = max(state.forwardBefore, record.Index+1)
	}
	if !record.IsEntry() && record.Index < s.log.floor {
		s.sendReport(from, record.Slot)
		return
	}
	position, found := slices.BinarySearchFunc(state.parked, record.Slot, func(r Record, slot Slot) int { return compareSlots(r.Slot, slot) })
	if !found {
		// Relays get the part from here whether or not this disk ever takes it.
		s.reportArrival(&record)
		state.parked = slices.Insert(state.parked, position, record)
	}
	s.acceptParked()
}

// acceptParked accepts the proposals whose parent is saved.
func (s *stream) acceptParked() {
	state := &s.follower
	state.parked = slices.DeleteFunc(state.parked, func(record Record) bool { return s.isParentSaved(&record) && s.accept(record) })
	if len(state.parked) > parkedLimit {
		state.parked = slices.Delete(state.parked, parkedLimit, len(state.parked))
	}
}

// isParentSaved reports whether the parent of record is saved by the time that
// record is flushed here. Entries are flushed in order, but apart from other tracks.
func (s *stream) isParentSaved(record *Record) bool {
	if record.IsEntry() {
		if record.Index <= s.follower.savedIndex {
			return true
		}
		return record.PreviousTerm != 0 && s.log.getTerm(record.Index-1) == record.PreviousTerm
	}
	return record.Index < s.follower.savedIndex || s.log.isSaved(Slot{Index: record.Index}) && s.log.getTerm(record.Index) == record.Term
}

// accept stores a proposal as saved, since the origin has flushed it. It returns
// false if the proposal should be tried again.
func (s *stream) accept(record Record) bool {
	if s.log.isSaved(record.Slot) {
		s.sendAcknowledgement(record.Slot)
		return true
	}
	if record.IsEntry() && record.Index > s.log.getNextIndex() && s.log.pending.get(Slot{Index: record.Index - 1}) == nil {
		s.scheduleRepair(0)
	}
	record.Saved = true
	if !s.merge(record) {
		// An entry stays parked so that it is stored before the entries after it.
		return !record.IsEntry()
	}
	if s.log.pending.get(record.Slot) != nil {
		s.follower.unacknowledged = append(s.follower.unacknowledged, record.Slot)
	}
	s.reportSavedElsewhere(record.Slot)
	return true
}

// acknowledge tells the origin about a slot that has been flushed as saved, if it proposed it.
func (s *stream) acknowledge(record *Record) {
	state, slot := &s.follower, record.Slot
	count := len(state.unacknowledged)
	state.unacknowledged = slices.DeleteFunc(state.unacknowledged, func(other Slot) bool { return other == slot })
	if len(state.unacknowledged) < count {
		s.sendAcknowledgement(slot)
		if slot.IsEntry() && slot.Index < state.forwardBefore {
			s.forwardEntry(record)
		}
	}
	if slot.IsEntry() {
		s.acceptParked()
	}
}

func (s *stream) sendAcknowledgement(slot Slot) {
	s.send(s.getOrAddPeer(s.config.getOwner(s.promised)), Message{kind: typeAcknowledge, epoch: s.promised, slot: slot})
}

// sweepParked frees the proposals of an origin that has stopped sending.
func (s *stream) sweepParked() {
	if s.machine.now > s.follower.heardAt+probeDelay {
		s.follower.parked = nil
	}
}

func (s *stream) forwardEntry(record *Record) {
	for _, other := range s.peers {
		if other.name != s.config.getOwner(s.promised) && !other.Silent {
			s.send(other, Message{kind: typeCopy, Priority: PriorityEntry, flags: flagForward, epoch: s.promised, slot: record.Slot, Records: []Record{*record}})
		}
	}
}

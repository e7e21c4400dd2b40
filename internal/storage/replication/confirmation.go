package replication

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// confirmationTimeout is added to the round trip before a replica first asks for a missing typeMarked.
	confirmationTimeout       = 300 * time.Millisecond
	confirmationRetryInterval = 2 * time.Second
)

// confirmationState holds back the slots that only this disk is known to mark as saved. If that
// disk were lost and the stream sealed, nothing would show that the origin's tentative copy was saved.
type confirmationState struct {
	unconfirmed slotMap[*unconfirmedRecord]
	// markedElsewhere has the live slots that a peer has marked before this replica. The value is the
	// hash of the content if two peers have, and otherwise 0.
	markedElsewhere slotMap[uint64]
	// hasConfirmedTop is true once this process has confirmed an entry at the end of the log. A restart forgets which slots were unconfirmed.
	hasConfirmedTop bool
	// confirmedEnd follows the last entry that another disk is known to mark. That mark and the origin's
	// tentative copies restore the entries before it. A restart sets it back to the start of the live window.
	confirmedEnd uint64
	// topRequestAt is when the peers are next asked about a top from before the restart.
	topRequestAt time.Duration
}

type unconfirmedRecord struct {
	Record
	requestAt time.Duration
	// copyRequestCount counts the requests that asked a peer to copy the slot, because the other was silent.
	copyRequestCount int
}

// onMarked tells the peers of a record that has been flushed as saved, and announces it if a peer has marked it too.
func (s *stream) onMarked(record Record) {
	_, isMarkedElsewhere := s.markedElsewhere.find(record.Slot)
	s.markedElsewhere.delete(record.Slot)
	notice := Message{kind: typeMarked, slots: []Slot{record.Slot}}
	if record.Payload = nil; isMarkedElsewhere || record.isMarkedElsewhere {
		notice.nonce = record.Hash
		s.announceConfirmed(record)
	} else {
		s.unconfirmed.set(record.Slot, &unconfirmedRecord{Record: record, requestAt: s.machine.now + s.getQuorumRoundTrip() + confirmationTimeout})
	}
	if record.IsCopy && !s.log.isLive(record.Index) {
		return
	}
	isAcknowledged := slices.Contains(s.follower.unacknowledged, record.Slot)
	for _, other := range s.peers {
		if !other.Silent && (!isAcknowledged || other.name != s.config.getOwner(s.promised)) {
			s.send(other, notice)
		}
	}
}

// confirmEntry notes that the disk of another replica index marks slot, which may be on any track.
func (s *stream) confirmEntry(slot Slot) {
	if slot.IsEntry() {
		s.confirmedEnd = max(s.confirmedEnd, slot.Index+1)
	}
}

func (s *stream) announceConfirmed(record Record) {
	s.confirmEntry(record.Slot)
	s.hasConfirmedTop = s.hasConfirmedTop || record.IsEntry() && record.Index+LiveWindow >= s.log.getNextIndex() && !record.IsCopy
	if s.log.isLive(record.Index) {
		s.machine.effects.OnSaved(s.id, record)
	}
	if s.isLeading() {
		s.machine.effects.OnDurable(s.id, record)
	}
}

func (s *stream) handleMarked(from *peer, message *Message) {
	var marked, absent []Slot
	isSecondMark := s.hasOtherReplicaIndex(from)
	listsMarked, listsAbsent := message.hasFlag(flagIncomplete), message.hasFlag(flagLost) || s.ambiguous
	for _, slot := range message.slots {
		if waiting := s.unconfirmed.get(slot); waiting != nil && isSecondMark {
			s.unconfirmed.delete(slot)
			s.announceConfirmed(waiting.Record)
		}
		if s.log.isSaved(slot) {
			if isSecondMark {
				s.confirmEntry(slot)
			}
			if listsMarked {
				marked = append(marked, slot)
			}
			continue
		}
		if pending := s.log.pending.get(slot); listsAbsent && (pending == nil || !pending.Saved) {
			absent = append(absent, slot)
		}
		if s.log.isLive(slot.Index) && isSecondMark {
			s.markedElsewhere.set(slot, max(s.markedElsewhere.get(slot), message.nonce))
			s.reportSavedElsewhere(slot)
		}
	}
	if len(marked) > 0 {
		s.send(from, Message{kind: typeMarked, slots: marked})
	}
	if (message.hasFlag(flagLost) || s.ambiguous && s.isRepaired()) && len(absent) > 0 {
		s.send(from, Message{kind: typeFetch, slots: absent})
	}
}

// sendRecentEntry answers a request for a second copy if slot is a recent entry. Readers wait for it, so it does not yield to video.
func (s *stream) sendRecentEntry(to *peer, slot Slot) bool {
	position := slices.IndexFunc(s.log.recent, func(record Record) bool { return record.Slot == slot })
	if position < 0 || !s.log.isSaved(slot) {
		return false
	}
	s.send(to, Message{kind: typeCopy, Priority: PriorityEntry, flags: flagForward, slot: slot, Records: []Record{s.log.recent[position]}})
	return true
}

// reportSavedElsewhere reports a slot that both peers have marked while it waits
// for this node's disk, so that a slow disk does not hold up the relays.
func (s *stream) reportSavedElsewhere(slot Slot) {
	if pending := s.log.pending.get(slot); pending != nil && pending.Saved && pending.Hash == s.markedElsewhere.get(slot) {
		s.machine.effects.OnSaved(s.id, pending.Record)
	}
}

// requestTopConfirmation asks the peers to mark a top from before the restart that no catch-up has confirmed.
func (s *stream) requestTopConfirmation() {
	top := Slot{Index: s.log.getNextIndex() - 1}
	if top.Index < s.confirmedEnd || !s.member || s.machine.now < s.topRequestAt || !s.log.isSaved(top) || s.unconfirmed.get(top) != nil || s.isIsolated() {
		return
	}
	delay := s.getQuorumRoundTrip() + confirmationTimeout
	if s.topRequestAt != 0 {
		s.broadcast(Message{kind: typeMarked, flags: flagIncomplete | flagLost, slots: []Slot{top}})
		delay = confirmationRetryInterval
	}
	s.topRequestAt = s.machine.now + delay
}

// requestConfirmations asks the peers about the slots whose typeMarked is overdue.
func (s *stream) requestConfirmations() {
	s.requestTopConfirmation()
	if s.markedElsewhere.len()+s.unconfirmed.len() == 0 {
		return
	}
	for slot := range s.markedElsewhere.all() {
		// The live window of a replica whose disk takes no entries does not advance.
		if !s.log.isLive(slot.Index) || s.markedElsewhere.len() > LiveWindow*media.TrackCount {
			s.markedElsewhere.delete(slot)
		}
	}
	var overdue []Slot
	for slot, waiting := range s.unconfirmed.all() {
		if !s.log.isSaved(slot) {
			s.unconfirmed.delete(slot)
		} else if waiting.requestAt <= s.machine.now {
			overdue = append(overdue, slot)
		}
	}
	if len(overdue) == 0 || s.isIsolated() {
		return
	}
	slices.SortFunc(overdue, compareSlots)
	hasSilentPeer := slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Silent })
	for _, slot := range overdue {
		if s.unconfirmed.get(slot).requestAt = s.machine.now + confirmationRetryInterval; hasSilentPeer {
			s.unconfirmed.get(slot).copyRequestCount++
		}
	}
	s.broadcast(Message{kind: typeMarked, flags: flagIncomplete | selectFlag(hasSilentPeer, flagLost), slots: overdue})
}

// IsUnconfirmed reports whether no second disk is known to mark a saved slot. No host may be told of such a slot.
func (m *Machine) IsUnconfirmed(id StreamID, slot Slot) bool {
	s := m.streams[id]
	return s != nil && s.unconfirmed.get(slot) != nil
}

// IsProvisional reports whether a saved slot may be marked on this disk alone, and so be lost with it.
// After a restart that is any slot until the repair, and the end of the log until the log advances.
func (m *Machine) IsProvisional(id StreamID, slot Slot) bool {
	s := m.streams[id]
	return m.IsUnconfirmed(id, slot) || s != nil && !s.hasConfirmedTop && (s.log.isLive(slot.Index) || !s.isRepaired())
}

// IsWithheld reports whether a reader must wait for the confirmation of a saved slot. A seal discards a tentative
// entry with its parts, so those wait for a second mark of that entry or a later one, however long it takes. The frames of any other
// slot outlast a seal, so its wait ends if no peer answers, or if the one that does has not copied it on request.
func (m *Machine) IsWithheld(id StreamID, slot Slot) bool {
	s := m.streams[id]
	if s == nil {
		return false
	}
	if entry := (Slot{Index: slot.Index}); slot.Index >= s.confirmedEnd && (slot == entry || s.log.isSaved(entry)) {
		return true
	}
	return m.IsUnconfirmed(id, slot) && !s.isIsolated() && s.unconfirmed.get(slot).copyRequestCount < 2
}

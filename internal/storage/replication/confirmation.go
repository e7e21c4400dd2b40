package replication

import (
	"maps"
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
	unconfirmed map[Slot]*unconfirmedRecord
	// markedElsewhere has the live slots that a peer has marked before this replica. The value is the
	// hash of the content if two peers have, and otherwise 0.
	markedElsewhere map[Slot]uint64
	// hasConfirmedTop is true once this process has confirmed an entry at the end of the log. A restart forgets which slots were unconfirmed.
	hasConfirmedTop bool
}

type unconfirmedRecord struct {
	Record
	requestAt time.Duration
	// copyRequestCount counts the requests that asked a peer to copy the slot, because the other was silent.
	copyRequestCount int
}

func newConfirmationState() confirmationState {
	return confirmationState{unconfirmed: map[Slot]*unconfirmedRecord{}, markedElsewhere: map[Slot]uint64{}}
}

// onMarked tells the peers of a record that has been flushed as saved, and announces it if a peer has marked it too.
func (s *stream) onMarked(record Record) {
	_, isMarkedElsewhere := s.markedElsewhere[record.Slot]
	delete(s.markedElsewhere, record.Slot)
	notice := Message{kind: typeMarked, slots: []Slot{record.Slot}}
	if record.Payload = nil; isMarkedElsewhere || record.isMarkedElsewhere {
		notice.nonce = record.Hash
		s.announceConfirmed(record)
	} else {
		s.unconfirmed[record.Slot] = &unconfirmedRecord{Record: record, requestAt: s.machine.now + s.getQuorumRoundTrip() + confirmationTimeout}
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

func (s *stream) announceConfirmed(record Record) {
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
	for _, slot := range message.slots {
		if waiting := s.unconfirmed[slot]; waiting != nil && isSecondMark {
			delete(s.unconfirmed, slot)
			s.announceConfirmed(waiting.Record)
		}
		if s.log.isSaved(slot) {
			marked = append(marked, slot)
			continue
		}
		if pending := s.log.pending[slot]; pending == nil || !pending.Saved {
			absent = append(absent, slot)
		}
		if s.log.isLive(slot.Index) && isSecondMark {
			s.markedElsewhere[slot] = max(s.markedElsewhere[slot], message.nonce)
			s.reportSavedElsewhere(slot)
		}
	}
	if message.hasFlag(flagIncomplete) && len(marked) > 0 {
		s.send(from, Message{kind: typeMarked, slots: marked})
	}
	if (message.hasFlag(flagLost) || s.ambiguous && s.isRepaired()) && len(absent) > 0 {
		s.send(from, Message{kind: typeFetch, slots: absent})
	}
}

// reportSavedElsewhere reports a slot that both peers have marked while it waits
// for this node's disk, so that a slow disk does not hold up the relays.
func (s *stream) reportSavedElsewhere(slot Slot) {
	if pending := s.log.pending[slot]; pending != nil && pending.Saved && pending.Hash == s.markedElsewhere[slot] {
		s.machine.effects.OnSaved(s.id, pending.Record)
	}
}

// requestConfirmations asks the peers about the slots whose typeMarked is overdue.
func (s *stream) requestConfirmations() {
	if len(s.markedElsewhere)+len(s.unconfirmed) == 0 {
		return
	}
	maps.DeleteFunc(s.markedElsewhere, func(slot Slot, _ uint64) bool {
		// The live window of a replica whose disk takes no entries does not advance.
		return !s.log.isLive(slot.Index) || len(s.markedElsewhere) > LiveWindow*media.TrackCount
	})
	var overdue []Slot
	for slot, waiting := range s.unconfirmed {
		if !s.log.isSaved(slot) {
			delete(s.unconfirmed, slot)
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
		if s.unconfirmed[slot].requestAt = s.machine.now + confirmationRetryInterval; hasSilentPeer {
			s.unconfirmed[slot].copyRequestCount++
		}
	}
	s.broadcast(Message{kind: typeMarked, flags: flagIncomplete | selectFlag(hasSilentPeer, flagLost), slots: overdue})
}

// IsUnconfirmed reports whether no second disk is known to mark a saved slot. No host may be told of such a slot.
func (m *Machine) IsUnconfirmed(id StreamID, slot Slot) bool {
	s := m.streams[id]
	return s != nil && s.unconfirmed[slot] != nil
}

// IsProvisional reports whether a saved slot may be marked on this disk alone, and so be lost with it.
// After a restart that is any slot until the repair, and the end of the log until the log advances.
func (m *Machine) IsProvisional(id StreamID, slot Slot) bool {
	s := m.streams[id]
	return m.IsUnconfirmed(id, slot) || s != nil && !s.hasConfirmedTop && (s.log.isLive(slot.Index) || !s.isRepaired())
}

// IsWithheld reports whether a reader must wait for the confirmation of a saved slot. A silent origin may have
// acknowledged its host, so the wait ends if no peer answers, or if the one that does has not copied the slot on request.
func (m *Machine) IsWithheld(id StreamID, slot Slot) bool {
	s := m.streams[id]
	return m.IsUnconfirmed(id, slot) && !s.isIsolated() && s.unconfirmed[slot].copyRequestCount < 2
}

package replication

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// isUncommitted reports whether pending is a tentative part of a sealed stream that belongs to a saved
// entry, and of which no node has a saved copy. Two old disks may have forgotten that the slot was saved,
// so the part can be saved only if its entry allows the slot no other content.
func (s *stream) isUncommitted(pending *pendingRecord) bool {
	return s.ambiguous && !pending.IsEntry() && !pending.Saved && pending.flushed &&
		s.log.isSaved(Slot{Index: pending.Index}) && s.log.getTerm(pending.Index) == pending.Term && s.isRepaired()
}

// noteFlushedCopy records that another replica has the same tentative content on its disk after the seal.
func (s *stream) noteFlushedCopy(from *peer, message *Message) {
	if pending := s.log.pending.get(message.slot); pending != nil && s.ambiguous && slices.Contains(s.peers, from) && message.hasFlag(flagFlushed) && len(message.Records) == 1 {
		pending.isFlushedElsewhere = pending.isFlushedElsewhere || pending.hasSameContent(&message.Records[0])
	}
}

// forgetFlushedCopies undoes noteFlushedCopy when a peer catches up, since it may have lost its disk.
func (s *stream) forgetFlushedCopies() {
	for _, pending := range s.log.pending.all() {
		pending.isFlushedElsewhere = false
	}
}

// saveUncommitted marks an uncommitted part as saved once its content is known to be determined and on two disks.
func (s *stream) saveUncommitted(pending *pendingRecord) {
	if pending.isDetermined && pending.isFlushedElsewhere {
		record := pending.Record
		record.Saved, record.IsCopy = true, false
		s.write(record)
	}
}

// ListUncommitted returns the tentative parts of sealed streams that wait for ResolveUncommitted.
func (m *Machine) ListUncommitted() (keys []media.PartKey) {
	for _, s := range m.order {
		if !s.ambiguous || s.log.pending.len() == 0 {
			continue
		}
		for _, slot := range s.log.listPending(func(pending *pendingRecord) bool {
			return !pending.isDetermined && !pending.isUndetermined && s.isUncommitted(pending)
		}) {
			keys = append(keys, s.id.Key(slot))
		}
	}
	return keys
}

// ResolveUncommitted has a part from ListUncommitted saved if isDetermined, and otherwise keeps it unsaved.
// isDetermined asserts that every origin builds the same part for the saved entry of its index.
func (m *Machine) ResolveUncommitted(key media.PartKey, isDetermined bool) {
	id, slot := SplitKey(key)
	s := m.streams[id]
	if s == nil || s.log.pending.get(slot) == nil || !s.isUncommitted(s.log.pending.get(slot)) {
		return
	}
	maySave := isDetermined && !s.isDiskEmpty
	s.log.pending.get(slot).isDetermined, s.log.pending.get(slot).isUndetermined = maySave, !maySave
}

// HasUnsavedPart reports whether the store has an uncommitted part in a slot that is SlotLost. The part
// has frames of the host, but need not be the content that the slot may have had.
func (m *Machine) HasUnsavedPart(id StreamID, slot Slot) bool {
	return m.GetSlotState(id, slot) == SlotLost && m.streams[id].log.pending.get(slot) != nil
}

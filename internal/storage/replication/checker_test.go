package replication

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

type appendedPart struct {
	parentHash uint64
	at         time.Duration
}

// checker records a simulation's history. Contents are identified by their hash.
type checker struct {
	appended map[uint64]appendedPart
	// flushedBy has a bit for each node that has ever flushed a content.
	flushedBy map[uint64]uint8
	// saved has the announced content of each slot.
	saved map[Slot]uint64
	// confirmed has the slots that relays or the host were told of, and the entries that a reader could get.
	confirmed map[Slot]bool
	// unmarked has the saved slots of which a loss left at most tentative copies.
	unmarked map[Slot]bool
	// hasOverlap reports that a replica was unrepaired after a restart while another had lost data.
	hasOverlap bool
	// hasProgressAfterFaults reports that an entry from after faultPeriod is saved.
	hasProgressAfterFaults bool
	// fencedAt is when a replica first allowed a new generation, or 0.
	fencedAt  time.Duration
	violation error
}

func newChecker() checker {
	return checker{
		appended: map[uint64]appendedPart{}, flushedBy: map[uint64]uint8{}, saved: map[Slot]uint64{}, confirmed: map[Slot]bool{}, unmarked: map[Slot]bool{},
	}
}

func (s *simulation) fail(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("violation at %s: %s", s.now, fmt.Sprintf(format, arguments...))
		s.trace("%v", s.violation)
	}
}

func (s *simulation) noteFlush(node *simulatedNode, record *Record) {
	s.flushedBy[record.Hash] |= 1 << (node.name[0] - 'a')
}

// checkAnnouncement requires one content for each slot, flushed on two nodes, as is its parent.
func (s *simulation) checkAnnouncement(node *simulatedNode, record *Record) {
	s.trace("%s announces %v", node.name, record.Slot)
	if earlier, found := s.saved[record.Slot]; found && earlier != record.Hash {
		s.fail("%s announced a second content for %v", node.name, record.Slot)
	}
	s.saved[record.Slot] = record.Hash
	part := s.appended[record.Hash]
	if bits.OnesCount8(s.flushedBy[record.Hash]) < 2 {
		s.fail("%s announced %v before two nodes had flushed it", node.name, record.Slot)
	}
	if !record.IsEntry() && part.parentHash != 0 && bits.OnesCount8(s.flushedBy[part.parentHash]) < 2 {
		s.fail("%s announced %v before two nodes had flushed its entry", node.name, record.Slot)
	}
	if s.fencedAt != 0 && part.at > s.fencedAt {
		s.fail("%s announced %v, which was appended after a new generation could start", node.name, record.Slot)
	}
	s.hasProgressAfterFaults = s.hasProgressAfterFaults || record.IsEntry() && part.at > faultPeriod+3*time.Second
}

// noteServedEntries counts the recent entries that node would give to a reader as confirmed.
func (s *simulation) noteServedEntries(node *simulatedNode) {
	if node.machine == nil || node.machine.streams[simulatedStream] == nil {
		return
	}
	recent := node.machine.streams[simulatedStream].log.recent
	for _, record := range recent[max(len(recent)-6, 0):] {
		if !s.confirmed[record.Slot] && node.isServing(record.Slot) {
			s.confirmed[record.Slot], s.saved[record.Slot] = true, cmp.Or(s.saved[record.Slot], record.Hash)
		}
	}
}

func (s *simulation) hasSavedCopyOnReplica(slot Slot) bool {
	return slices.ContainsFunc(s.config.Replicas, func(name string) bool { return s.findNode(name).hasSavedCopy(slot) })
}

// noteLoss records the saved slots that no replica's disk shows as saved any more.
func (s *simulation) noteLoss() {
	for slot := range s.saved {
		if !s.hasSavedCopyOnReplica(slot) {
			s.unmarked[slot] = true
		}
	}
}

// noteRestart counts the restart of node as an overlap if an earlier loss has left a slot that is not saved again.
func (s *simulation) noteRestart(node *simulatedNode) {
	for slot := range s.unmarked {
		s.hasOverlap = s.hasOverlap || node != s.lost && !s.hasSavedCopyOnReplica(slot)
	}
}

// mayBeGone reports whether slot has lost every copy that can be trusted. A tentative
// copy is trusted unless a second replica has restarted, since its disk may be old too.
// One loss at a time and any number of crashes lose no confirmed slot.
func (s *simulation) mayBeGone(slot Slot) bool {
	return s.hasOverlap && s.unmarked[slot] && (s.hasManyLosses || !s.confirmed[slot])
}

// checkAbsence requires that no two replicas of one version deny a saved slot,
// and that any replica that claims the slot has the saved content.
func (s *simulation) checkAbsence() {
	for slot, hash := range s.saved {
		var denyingVersions [SlotLost + 1]uint64
		for _, node := range s.nodes {
			if node.machine == nil {
				continue
			}
			switch state := node.machine.GetSlotState(simulatedStream, slot); state {
			case SlotAbsent, SlotLost:
				version := uint64(1) << (node.machine.GetStatus(simulatedStream).Version % 64)
				if denyingVersions[state]&version != 0 && !s.mayBeGone(slot) {
					s.fail("two replicas report the saved slot %v as absent: %s", slot, s.describeSlot(slot))
				}
				denyingVersions[state] |= version
			case SlotSaved:
				if s.now > faultPeriod && node.read(slot).Hash != hash {
					s.fail("%s serves the wrong content for %v", node.name, slot)
				}
			}
		}
	}
}

// checkCopies requires that every saved slot would survive the next loss.
func (s *simulation) checkCopies() {
	holders := append(slices.Clone(s.config.Replicas), s.config.Retiring)
	if s.hasLongOutages {
		// A replica index can then be replaced again before its history is copied.
		holders = append(holders, s.config.listPredecessors()...)
	}
	for slot, hash := range s.saved {
		copyCount := 0
		for _, node := range s.nodes {
			if slices.Contains(holders, node.name) && node.read(slot).Hash == hash {
				copyCount++
			}
		}
		if copyCount < 2 && !s.mayBeGone(slot) {
			s.fail("the saved slot %v has %d copies after repair", slot, copyCount)
		}
	}
}

// checkChain requires that each saved slot was built on the saved content of its parent.
func (s *simulation) checkChain() {
	for slot, hash := range s.saved {
		parent := Slot{Index: slot.Index}
		if slot.IsEntry() {
			parent.Index--
		}
		if media.GenerationOf(parent.Index) != simulatedStream.Generation {
			continue
		}
		if expected := s.appended[hash].parentHash; expected != 0 && s.saved[parent] != expected {
			s.fail("%v was built on other content than the saved %v", slot, parent)
		}
	}
}

// findObstacle returns "" once the stream has advanced again or is sealed, every replica holds
// every saved slot that is not gone, and every read of a slot of a saved entry has an answer.
func (s *simulation) findObstacle() string {
	sealedCount := 0
	for _, name := range s.config.Replicas {
		if machine := s.findNode(name).machine; machine == nil || !machine.GetStatus(simulatedStream).Repaired {
			return name + " is not repaired"
		} else if machine.GetStatus(simulatedStream).Ambiguous {
			sealedCount++
		}
	}
	switch {
	case len(s.config.listPredecessors()) > 0:
		return "a replacement is in progress"
	case sealedCount > 0 && !s.hasConcurrentRestarts && !s.hasOverlap:
		return "the stream is sealed, although one replica failed at a time"
	case sealedCount == 0 && !s.hasProgressAfterFaults:
		return "no entry was saved after the faults"
	}
	for saved := range s.saved {
		for _, slot := range []Slot{saved, {saved.Index, media.TrackVideo0}} {
			var counts [SlotLost + 1]int
			for _, name := range s.config.Replicas {
				counts[s.findNode(name).machine.GetSlotState(simulatedStream, slot)]++
			}
			switch {
			case counts[SlotSaved] == len(s.config.Replicas):
				if !slices.ContainsFunc(s.config.Replicas, func(name string) bool { return s.findNode(name).isServing(slot) }) {
					return fmt.Sprintf("every replica withholds the saved slot %v: %s", slot, s.describeSlot(slot))
				}
			case counts[SlotSaved] > 0 || slot == saved && !s.mayBeGone(slot):
				return fmt.Sprintf("a replica lacks the saved slot %v: %s", slot, s.describeSlot(slot))
			case counts[SlotLost] < 2 && (counts[SlotAbsent] < 2 || counts[SlotUnknown] > 0 && !s.mayBeGone(Slot{Index: slot.Index})):
				return fmt.Sprintf("the slot %v is undecided: %s", slot, s.describeSlot(slot))
			}
		}
	}
	return ""
}

func (s *simulation) describeSlot(slot Slot) string {
	description := fmt.Sprintf("config %v, many losses %t, overlap %t", s.config, s.hasManyLosses, s.hasOverlap)
	for _, node := range s.nodes {
		if description += fmt.Sprintf("; %s has a saved copy %t", node.name, node.hasSavedCopy(slot)); node.machine != nil {
			status := node.machine.GetStatus(simulatedStream)
			description += fmt.Sprintf(", state %d, version %d, sealed %t", node.machine.GetSlotState(simulatedStream, slot), status.Version, status.Ambiguous)
		}
	}
	return description
}

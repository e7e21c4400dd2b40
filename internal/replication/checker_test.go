package replication

import (
	"fmt"
	"math/bits"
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
	// hasProgressAfterFaults reports that an entry from after faultPeriod is saved.
	hasProgressAfterFaults bool
	violation              error
}

func newChecker() checker {
	return checker{appended: map[uint64]appendedPart{}, flushedBy: map[uint64]uint8{}, saved: map[Slot]uint64{}}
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
	s.hasProgressAfterFaults = s.hasProgressAfterFaults || record.IsEntry() && part.at > faultPeriod+3*time.Second
}

// checkAbsence requires that no two replicas of one version deny a saved slot,
// and that any replica that claims the slot has the saved content.
func (s *simulation) checkAbsence() {
	for slot, hash := range s.saved {
		var denyingVersions uint64
		for _, node := range s.nodes {
			if node.machine == nil {
				continue
			}
			switch node.machine.GetSlotState(simulatedStream, slot) {
			case SlotAbsent:
				version := uint64(1) << (node.machine.GetStatus(simulatedStream).Version % 64)
				if denyingVersions&version != 0 {
					s.fail("two replicas report the saved slot %v as absent", slot)
				}
				denyingVersions |= version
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
	for slot, hash := range s.saved {
		copyCount := 0
		for _, name := range s.config.Replicas {
			if s.findNode(name).read(slot).Hash == hash {
				copyCount++
			}
		}
		if copyCount < 2 {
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

// findObstacle returns "" once the stream has advanced again, every replica holds
// every saved slot, and no slot of a saved entry is undecided.
func (s *simulation) findObstacle() string {
	if !s.hasProgressAfterFaults {
		return "no entry was saved after the faults"
	}
	for _, name := range s.config.Replicas {
		machine := s.findNode(name).machine
		if machine == nil || !machine.GetStatus(simulatedStream).Repaired {
			return name + " is not repaired"
		}
		for slot := range s.saved {
			if machine.GetSlotState(simulatedStream, slot) != SlotSaved {
				return fmt.Sprintf("%s lacks the saved slot %v", name, slot)
			}
			if machine.GetSlotState(simulatedStream, Slot{slot.Index, media.TrackVideo0}) == SlotUnknown {
				return name + " has an undecided slot"
			}
		}
	}
	return ""
}

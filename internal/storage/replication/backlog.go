package replication

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// inspectionLimit bounds the inherited slots that an origin recovers at once.
const inspectionLimit = 1024

// inspection is the first phase of Paxos for a media slot of an inherited entry:
// an earlier origin may have saved other content there.
type inspection struct {
	// appended is the content to propose if the quorum has none.
	appended *Record
	// reporters has the peers that have reported all that they ever held in the slot.
	reporters []*peer
	// deficientPeers has the peers that have lost the slot for good.
	deficientPeers []*peer
	sentAt         time.Duration
}

// sweepPending discards the tentative records that can never be saved, and queues
// the others for another attempt.
func (s *stream) sweepPending() {
	if s.log.pending.len() == 0 || len(s.overdue) > 0 {
		return
	}
	slots := s.log.listPending(func(pending *pendingRecord) bool {
		return pending.flushed && !pending.Saved && !pending.isUndetermined &&
			(pending.retryAt <= s.machine.now || s.ambiguous || pending.IsEntry() && !s.isProposal(pending))
	})
	var overdue []Slot
	// Each entry that proves to be saved gives the term of the one before it.
	for _, slot := range slices.Backward(slots) {
		pending := s.log.pending.get(slot)
		switch term := s.log.getTerm(slot.Index); {
		case term == pending.Term && slot.IsEntry():
			record := pending.Record
			record.Saved = true
			s.write(record)
		case s.isUncommitted(pending):
			s.saveUncommitted(pending)
		case term != 0 && term != pending.Term, s.ambiguous && s.isRepaired(), s.isLost(slot) && !s.isProposal(pending),
			term == 0 && s.isLost(Slot{Index: slot.Index}):
			s.log.pending.delete(slot)
		case term != 0 && !s.ambiguous:
			overdue = append(overdue, slot)
		}
	}
	for _, slot := range slices.Backward(overdue) {
		s.queueOverdue(slot)
	}
}

// queueOverdue appends slot to s.overdue, where audio precedes video.
func (s *stream) queueOverdue(slot Slot) {
	position := len(s.overdue)
	if slot.IsAudioBacklog() {
		position = sort.Search(position, func(index int) bool { return !s.overdue[index].IsAudioBacklog() })
	}
	s.overdue = slices.Insert(s.overdue, position, slot)
}

// sendBacklog makes the next attempt for overdue slots, as far as the transfer windows allow.
func (s *stream) sendBacklog() {
	if len(s.overdue) == 0 {
		return
	}
	s.machine.budgetMutex.Lock()
	defer s.machine.budgetMutex.Unlock()
	now := s.machine.now
	for ; len(s.overdue) > 0; s.overdue = s.overdue[1:] {
		pending := s.log.pending.get(s.overdue[0])
		if pending == nil || pending.Saved || !pending.flushed || pending.retryAt > now {
			continue
		}
		target, key := s.selectBacklogPeer(pending), s.id.Key(pending.Slot)
		if target == nil {
			return
		} else if _, isInTransit := target.backlog[key]; isInTransit && target.clock.getTime(now) < now {
			// The next sweep tries the other follower.
			pending.attemptCount++
			continue
		}
		window := target.getTransferWindow()
		if pending.IsAudioBacklog() {
			window += transferWindow
		}
		if len(target.backlog) >= window || s.origin != nil && !target.hasTransferCredit() {
			return
		}
		pending.attemptCount++
		target.transferCredit -= weighPart(pending.Size)
		pending.retryAt = now + transferTimeout + target.RoundTrip
		target.backlog[key] = pending.retryAt
		switch {
		case s.origin == nil:
			s.send(target, Message{kind: typeOffer, Priority: PriorityBackground, slot: pending.Slot})
		case s.isProposal(pending):
			s.send(target, s.buildAccept(pending, PriorityBackground))
		default:
			s.inspect(pending.Slot, nil)
		}
	}
}

// selectBacklogPeer returns the origin, or on the origin the best follower that
// the previous attempt did not use. It returns nil if there is none.
func (s *stream) selectBacklogPeer(pending *pendingRecord) *peer {
	if s.origin == nil {
		return s.findLiveOriginPeer()
	}
	candidates := slices.DeleteFunc(slices.Clone(s.peers), func(other *peer) bool { return other.Silent })
	if len(candidates) == 0 || !s.origin.active {
		return nil
	}
	slices.SortStableFunc(candidates, comparePeers)
	if pending.attemptCount == 0 && !candidates[0].hasTransferCredit() {
		return candidates[len(candidates)-1]
	}
	return candidates[pending.attemptCount%len(candidates)]
}

func (s *stream) handleOffer(from *peer, message *Message) {
	slot := message.slot
	switch pending := s.log.pending.get(slot); {
	case s.log.isSaved(slot):
		s.sendCopy(from, slot, 0)
	case s.isLeading() && !slot.IsEntry() && (pending == nil || !pending.Saved && !s.isProposal(pending)):
		s.inspect(slot, nil)
	}
}

// inspect asks the peers for their copies of slot, and returns false if it cannot.
func (s *stream) inspect(slot Slot, appended *Record) bool {
	origin := s.origin
	state := origin.inspections[slot]
	if state == nil {
		if slot.Index >= origin.firstOwnIndex || len(origin.inspections) >= inspectionLimit {
			return false
		}
		state = &inspection{}
		origin.inspections[slot] = state
	}
	state.appended, state.sentAt = cmp.Or(state.appended, appended), s.machine.now
	s.broadcast(Message{kind: typeInspect, epoch: s.promised, slot: slot})
	return true
}

// sweepInspections repeats the inspections that hold appended content, and drops
// the others, which the holder of the tentative copy repeats.
func (s *stream) sweepInspections() {
	for _, slot := range slices.SortedFunc(maps.Keys(s.origin.inspections), compareSlots) {
		switch state := s.origin.inspections[slot]; {
		case s.getTransferTime() < state.sentAt+transferTimeout:
			s.finishInspection(slot, state)
		case state.appended != nil && slot.Index >= s.log.floor:
			s.inspect(slot, nil)
		default:
			delete(s.origin.inspections, slot)
		}
	}
}

func (s *stream) handleInspect(from *peer, message *Message) {
	if s.admitOrigin(from, message.epoch) {
		s.sendReport(from, message.slot)
	}
}

// sendReport describes slot to the origin of s.promised.
func (s *stream) sendReport(origin *peer, slot Slot) {
	answer := Message{kind: typeReport, epoch: s.promised, slot: slot, Records: s.log.exportSlot(slot)}
	if slot.Index < s.log.floor {
		answer.index = s.log.floor
	}
	answer.flags = selectFlag(!s.knowsHistory(slot) || slot.Index < s.log.floor, flagIncomplete) | selectFlag(s.isLost(slot), flagLost)
	if len(answer.Records) > 0 {
		answer.Priority, answer.Records[0].Rank = PriorityBackground, RankBackground
	}
	s.send(origin, answer)
}

func (s *stream) handleReport(from *peer, message *Message) {
	if s.origin == nil || message.epoch != s.promised || !s.mergeAll(message.Records) || s.origin == nil {
		return
	}
	if message.index > 0 {
		s.noteFollowerFloor(from, message.index)
	}
	if state := s.origin.inspections[message.slot]; state != nil {
		if !message.hasFlag(flagIncomplete) && !slices.Contains(state.reporters, from) {
			state.reporters = append(state.reporters, from)
		}
		if message.hasFlag(flagLost) && !slices.Contains(state.deficientPeers, from) {
			state.deficientPeers = append(state.deficientPeers, from)
		}
		s.finishInspection(message.slot, state)
	}
}

// finishInspection proposes the quorum's copy of the highest epoch, or else the appended content.
func (s *stream) finishInspection(slot Slot, state *inspection) {
	pending, term := s.log.pending.get(slot), s.log.getTerm(slot.Index)
	if s.log.isSaved(slot) || pending != nil && (pending.Saved || s.isProposal(pending)) {
		delete(s.origin.inspections, slot)
		return
	}
	quorumSize := len(state.reporters)
	if s.knowsHistory(slot) {
		quorumSize++
	}
	if len(state.deficientPeers) > 1 || len(state.deficientPeers) > 0 && s.isLost(slot) {
		// The slot may have been saved and is gone. It must stay empty.
		delete(s.origin.inspections, slot)
		s.log.pending.delete(slot)
		return
	} else if quorumSize < 2 {
		return
	}
	content := state.appended
	if pending != nil && term == 0 {
		return
	} else if pending != nil && pending.Term == term {
		content = &pending.Record
	}
	if content != nil && s.propose(*content) {
		delete(s.origin.inspections, slot)
	}
}

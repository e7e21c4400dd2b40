package replication

import (
	"slices"
	"time"
)

const (
	// entryRetryInterval is added to two round trips before entries are sent again.
	entryRetryInterval = 250 * time.Millisecond
	// progressTimeout is how long an origin keeps its role without saving an entry.
	progressTimeout = 2 * time.Second
	// isolationTimeout is how long an origin keeps a show while every follower is
	// silent. They may still hear it, and would then not replace it.
	isolationTimeout = 300 * time.Millisecond
	// liveSaveTimeout is how long a slot may stay unsaved before it joins the backlog.
	liveSaveTimeout = 1500 * time.Millisecond
	// videoSaveBudget is the time in which a save is of use to live viewers.
	videoSaveBudget = 700 * time.Millisecond
	// liveMediaWindow is the number of entries, about 2 s, for which media is sent as live.
	liveMediaWindow = 10
)

// originState is the state of the replica that won the epoch stream.promised.
type originState struct {
	// recovered reports that the inherited entries are proposed, and active that they are saved.
	recovered, active bool
	idle              bool
	electedAt         time.Duration
	moveState
	// successor is the peer that may take over until successorUntil.
	successor      *peer
	successorUntil time.Duration

	// Entries below firstOwnIndex are inherited. last is the entry before nextIndex.
	firstOwnIndex, nextIndex uint64
	last                     Record
	// unsaved has the entries at the end of the log that are not yet saved.
	unsaved []*pendingRecord
	// progressAt is when an entry was last saved or unsaved stopped being empty.
	progressAt, resendAt time.Duration
	// entryRelay is the follower that last forwarded entries to the other one, or nil.
	entryRelay *peer
	// connectedAt is when a follower was last heard, or none was needed.
	connectedAt time.Duration

	inspections map[Slot]*inspection
	// followerFloors has the floor in each follower's latest report of an expired slot.
	followerFloors map[*peer]uint64
	// deferred has the appended parts that could not be proposed yet, oldest first.
	deferred []Record
	// needsResend reports that the host has frames that this origin will not save.
	needsResend bool
	// videoLateSince is the first live proposal of video since one was saved in time, or 0.
	videoLateSince, videoProposedAt time.Duration
}

func (o *originState) getSavedIndex() uint64 { return o.nextIndex - uint64(len(o.unsaved)) }

func (o *originState) isSuccessor(candidate *peer, now time.Duration) bool {
	return candidate == o.successor && now < o.successorUntil
}

// isContradictedBy reports whether a saved record proves that a later epoch exists.
func (o *originState) isContradictedBy(record *Record) bool {
	if !o.recovered || record.Index < o.getSavedIndex() {
		return false
	}
	return record.Index >= o.nextIndex || o.unsaved[record.Index-o.getSavedIndex()].Term != record.Term
}

func (o *originState) getVideoLateness(now time.Duration) time.Duration {
	if o.videoLateSince == 0 || now > o.videoProposedAt+liveSaveTimeout {
		return 0
	}
	return now - o.videoLateSince
}

func (s *stream) isProposal(pending *pendingRecord) bool {
	return s.origin != nil && !pending.Saved && pending.Epoch == s.promised
}

// recoverTail proposes the tentative entries that continue the saved ones. The
// log already holds, for each index, the quorum's record of the highest epoch.
func (s *stream) recoverTail() {
	origin := s.origin
	origin.last, origin.nextIndex = s.log.getTop(), s.log.getNextIndex()
	for {
		pending := s.log.pending.get(Slot{Index: origin.nextIndex})
		if pending == nil || pending.PreviousTerm != origin.last.Term {
			break
		}
		if !pending.Saved {
			s.propose(pending.Record)
		}
		s.extendChain(pending)
	}
	origin.firstOwnIndex, origin.recovered = origin.nextIndex, true
	s.advanceOrigin()
}

func (s *stream) propose(record Record) bool {
	record.Epoch, record.Saved = s.promised, false
	s.reportArrival(&record)
	return s.write(record)
}

func (s *stream) extendChain(entry *pendingRecord) {
	origin := s.origin
	if len(origin.unsaved) == 0 {
		s.noteProgress()
	}
	origin.unsaved, origin.last = append(origin.unsaved, entry), entry.Record
	origin.nextIndex++
}

func (s *stream) noteProgress() {
	s.origin.progressAt, s.origin.resendAt = s.machine.now, s.machine.now+2*s.getQuorumRoundTrip()+entryRetryInterval
}

func (s *stream) appendEntry(record Record) bool {
	origin := s.origin
	if record.Index != origin.nextIndex {
		return false
	}
	record.Term, record.PreviousTerm, record.Time = s.promised, origin.last.Term, max(record.Time, origin.last.Time)
	if !s.propose(record) {
		s.resign()
		return false
	}
	s.extendChain(s.log.pending.get(record.Slot))
	return true
}

// sendProposal sends a proposal that has just been flushed.
func (s *stream) sendProposal(pending *pendingRecord) {
	origin, now := s.origin, s.machine.now
	if pending.IsEntry() {
		s.sendEntry(pending)
		return
	}
	if pending.Rank == RankBackground || pending.Index+liveMediaWindow < origin.nextIndex || pending.IsBacklog() {
		pending.retryAt = now
		s.queueOverdue(pending.Slot)
		return
	}
	if origin.videoLateSince == 0 {
		origin.videoLateSince = now
	}
	origin.videoProposedAt = now
	message := s.buildAccept(pending, PriorityVideo)
	for _, other := range s.peers {
		if !other.Silent {
			s.send(other, message)
		}
	}
}

func (s *stream) buildAccept(pending *pendingRecord, priority Priority) Message {
	record := pending.Record
	if priority == PriorityBackground {
		record.Rank = RankBackground
	}
	return Message{kind: typeAccept, Priority: priority, epoch: s.promised, index: s.origin.getSavedIndex(), Records: []Record{record}}
}

func (s *stream) handleAcknowledge(message *Message) {
	origin := s.origin
	if origin == nil || message.epoch != s.promised {
		return
	}
	// A follower accepts a slot only after its parent, so earlier entries are saved too.
	for _, entry := range origin.unsaved {
		if entry.Index > message.slot.Index {
			break
		}
		s.markSaved(entry)
	}
	if pending := s.log.pending.get(message.slot); pending != nil {
		if pending.Track.IsVideo() && s.machine.now <= pending.writtenAt+videoSaveBudget {
			origin.videoLateSince = 0
		}
		s.markSaved(pending)
	}
	s.advanceOrigin()
}

func (s *stream) markSaved(pending *pendingRecord) {
	if s.isProposal(pending) && pending.flushed {
		record := pending.Record
		record.Saved, record.isMarkedElsewhere = true, true
		s.write(record)
		s.announce(pending)
	}
}

// advanceOrigin drops the saved entries from unsaved, and activates the origin
// once the inherited ones are flushed as saved.
func (s *stream) advanceOrigin() {
	origin := s.origin
	savedCount := 0
	for savedCount < len(origin.unsaved) && origin.unsaved[savedCount].announced {
		savedCount++
	}
	if savedCount > 0 {
		origin.unsaved = slices.Delete(origin.unsaved, 0, savedCount)
		s.noteProgress()
	}
	if origin.recovered && !origin.active && len(origin.unsaved) == 0 && s.log.getNextIndex() == origin.nextIndex {
		origin.active, origin.hasInheritedShow = true, origin.last.Size > 0 && !origin.last.EndsShow
		s.originStartCount++
		s.machine.effects.OnStatusChange(s.id)
	}
}

func (s *stream) tickOrigin() {
	if s.finishHandOver(false); s.origin == nil {
		return
	}
	origin, now := s.origin, s.machine.now
	if len(origin.inspections) > 0 && now >= s.sweepAt {
		s.sweepInspections()
	}
	if !s.isIsolated() || !s.needsOrigin() {
		origin.connectedAt = now
	} else if now >= origin.connectedAt+isolationTimeout+s.machine.getSlack() {
		s.resign()
		return
	}
	if s.isLeading() {
		s.retryDeferred()
		s.tickMove()
	}
	if s.origin == nil || origin.active && len(origin.unsaved) == 0 {
		return
	}
	// A follower's lag delays saves too, and no other origin would save without it.
	slack := max(s.machine.getSlack(), slackFactor*s.getQuorumLag())
	if now >= origin.progressAt+stallTimeout+s.getQuorumRoundTrip()+slack {
		s.stalledUntil = now + stallMemory
	}
	if now >= origin.progressAt+progressTimeout+2*s.getQuorumRoundTrip()+slack {
		s.resign()
		return
	}
	if now >= origin.resendAt {
		origin.resendAt, s.machine.entriesLateUntil = now+max(now-origin.progressAt, entryRetryInterval), now+progressTimeout
		for _, entry := range origin.unsaved[:min(len(origin.unsaved), liveMediaWindow)] {
			if s.isProposal(entry) && entry.flushed {
				s.sendEntry(entry)
			}
		}
	}
}

// sendEntry sends a proposed entry to the followers. Each that answers gets one copy at
// PriorityEntry, and any other copy uses only what live media leaves of its link.
// Links that all shed video probably share a bottleneck, which only one copy crosses.
func (s *stream) sendEntry(entry *pendingRecord) {
	relay := s.selectEntryRelay()
	redundant := s.buildAccept(entry, PriorityRedundantEntry)
	for position, other := range s.peers {
		message := redundant
		if entry.urgentPeers[position] != other && !other.Silent && (relay == nil || other == relay) {
			message.Priority, entry.urgentPeers[position] = PriorityEntry, other
		}
		message.flags = selectFlag(other == relay, flagForward)
		s.send(other, message)
	}
}

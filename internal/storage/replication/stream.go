package replication

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// stream is one node's replica of one stream. At most one of catchUp, campaign
// and origin is set.
type stream struct {
	machine *Machine
	// No tick checks the stream before sleepsUntil.
	sleepsUntil time.Duration
	id          StreamID
	config      Config
	// isConfigAdopted reports that config is from a message, so config.Former is unknown.
	isConfigAdopted bool
	member          bool
	// peers has the other replicas, in replica index order. Other streams share the slice.
	peers []*peer
	log   slotLog

	// promised is the lowest epoch that the replica accepts, and promisedVersion
	// the lowest version of config. Both are on disk unless unflushedPromiseCount > 0.
	promised, promisedVersion uint64
	unflushedPromiseCount     int
	// unansweredCatchUps has each peer's typeCatchUp that waits for that flush.
	unansweredCatchUps []peerRequest
	// ambiguous reports that the stream is sealed.
	ambiguous bool
	sealedAt  time.Duration
	// isDiskEmpty reports that the replica started without data of the stream, and isDiskOutdated that
	// its data was from before a replacement. A catch-up clears both, unless the stream is sealed.
	isDiskEmpty, isDiskOutdated bool
	// sealedPeers has the nodes that have confirmed the seal. The others are asked at sealRequestAt.
	sealedPeers   []*peer
	sealRequestAt time.Duration
	transfer      *replicaIndexTransfer

	catchUp  *catchUp
	campaign *campaign
	origin   *originState
	electionState
	stallState
	confirmationState
	exclusionState
	follower followerState
	repair   repairState
	// counts has the parts since the last tick.
	counts partCounts

	// overdue queues the tentative slots that need another attempt.
	overdue []Slot
	sweepAt time.Duration
}

func (s *stream) isVoter() bool   { return s.member && s.catchUp == nil }
func (s *stream) isLeading() bool { return s.origin != nil && s.origin.active }

func (s *stream) send(to *peer, message Message) {
	if s.isExcluded(to) && (message.kind == typeAccept || message.kind == typePrepare) {
		return
	}
	message.Stream, message.config.Version = s.id, s.config.Version
	message.flags |= flagUpgraded | selectFlag(slices.ContainsFunc(message.Records, func(record Record) bool { return !s.log.isSaved(record.Slot) }), flagUnmarked)
	if message.hasTransferRate() {
		message.index = uint64(s.machine.GetTransferRate())
	}
	if message.NeedsPayload() {
		s.counts.countPart(message.Records[0].Size, true)
	}
	s.machine.effects.Send(to.name, message)
}

func (s *stream) broadcast(message Message) {
	for _, other := range s.peers {
		s.send(other, message)
	}
}

func (s *stream) wake() { s.sleepsUntil = 0 }

// isIdle reports whether the stream has no show, no host and no fault, so that only its next repair pass is timed.
func (s *stream) isIdle() bool {
	if s.needsOrigin() || !s.isRepaired() || s.ambiguous || s.origin != nil && (!s.origin.idle || !s.origin.active || s.origin.successor != nil) {
		return false
	}
	isElecting := s.campaign != nil || s.unansweredPrepare != nil || s.machine.now < max(s.hostWaitsUntil, s.handOverUntil)
	isRepairing := s.repair.round != nil || len(s.repair.sources) > 0 || s.repair.dueAt < s.machine.now+idleTimerInterval
	return !isElecting && !isRepairing && s.exclusion == nil && s.unconfirmed.len() == 0 && s.config.Joining == "" &&
		!slices.ContainsFunc(s.peers, func(other *peer) bool { return other.Silent })
}

func (s *stream) tick() {
	s.requestConfirmations()
	if !s.member {
		s.offerBacklog()
		return
	}
	s.requestSeals()
	s.tickExclusion()
	switch {
	case s.catchUp != nil:
		if s.tickCatchUp(); s.hasLostPeer() {
			s.tickRepair()
		}
		return
	case s.origin != nil:
		s.tickOrigin()
	case !s.ambiguous:
		if s.isFlushingVote() {
			s.waitForCandidate(s.unansweredPrepare.from)
		}
		s.relieveOrigin()
		s.tickElection()
	}
	if s.machine.now >= s.sweepAt {
		s.sweepAt = s.machine.now + sweepInterval
		s.sweepPending()
		s.sweepParked()
		s.announceConfig()
	}
	s.sendBacklog()
	s.tickRepair()
}

func (s *stream) receive(from *peer, message *Message) {
	for index := range message.Records {
		message.Records[index].isMarkedElsewhere = !message.hasFlag(flagUnmarked) && s.hasOtherReplicaIndex(from)
	}
	from.observeMessage(message)
	switch message.kind {
	case typeMarked:
		s.handleMarked(from, message)
	case typeCatchUp:
		s.handleCatchUp(from, message)
	case typeState:
		s.handleState(from, message)
	case typeSync:
		s.handleSync(from, message)
	case typeFetch:
		s.handleFetch(from, message)
	case typeFetchRange:
		s.handleFetchRange(from, message)
	case typeRange:
		s.handleRange(from, message)
	case typeInventory:
		s.handleInventory(message)
	case typeCopy:
		s.handleCopy(from, message)
	case typeBacklogOffer:
		s.handleBacklogOffer(from, message)
	case typeReadmit:
		s.handleReadmit(from, message)
	case typeReadmitted:
		s.handleReadmitted(message)
	default:
		// Two nodes that are members of versions at most one replacement apart have kept their replica indexes.
		// Across a larger distance, either may have left and returned without knowing.
		distance := countReplacements(message.config.Version, s.config.Version)
		if s.member && slices.Contains(s.peers, from) && distance <= 1 {
			s.receiveFromReplica(from, message)
		}
	}
}

func (s *stream) receiveFromReplica(from *peer, message *Message) {
	if message.hasFlag(flagAmbiguous) {
		s.seal()
	}
	if s.isExcluded(from) {
		return
	}
	if s.catchUp != nil || s.ambiguous {
		if message.kind == typePrepare {
			s.send(from, Message{kind: typeEpoch, flags: selectFlag(s.catchUp != nil, flagRecovering) | selectFlag(s.ambiguous, flagAmbiguous)})
		} else if state := s.catchUp; state != nil && message.kind == typeAccept {
			state.keepProposal(peerRequest{from: from, message: *message, receivedAt: s.machine.now})
		}
		return
	}
	switch message.kind {
	case typeAccept:
		s.handleAccept(from, message)
	case typeAcknowledge:
		s.handleAcknowledge(message)
	case typePrepare:
		s.handlePrepare(from, message)
	case typePromise:
		s.handlePromise(message)
	case typeEpoch:
		s.handleEpoch(from, message)
	case typeResign:
		s.handleResign(message)
	case typeHandOver:
		s.handleHandOver(message)
	case typeInspect:
		s.handleInspect(from, message)
	case typeReport:
		s.handleReport(from, message)
	case typeOffer:
		s.handleOffer(from, message)
	case typeExclude:
		s.handleExclude(from, message)
	case typeRecoverySnapshot:
		s.handleRecoverySnapshot(from, message)
	}
}

// raisePromise fences every epoch below epoch.
func (s *stream) raisePromise(epoch uint64) {
	if epoch <= s.promised {
		return
	}
	s.stepDown()
	s.promised, s.campaign, s.unansweredPrepare, s.handOverUntil = epoch, nil, nil, 0
	s.follower = followerState{promisedAt: s.machine.now, heardAt: s.machine.now, probeAt: s.machine.now + probeDelay}
	s.scheduleRepair(activeRepairInterval)
	s.writePromise()
	s.machine.effects.OnStatusChange(s.id)
}

func (s *stream) writePromise() {
	s.unflushedPromiseCount++
	record := Record{Slot: Slot{Index: s.log.firstIndex}, Epoch: s.promised, Term: s.promisedVersion}
	if s.ambiguous && s.isDiskEmpty {
		record.PreviousTerm = emptyDiskMarker
	}
	if s.isDiskOutdated {
		record.PreviousTerm |= outdatedDiskMarker
	}
	s.machine.effects.Write(Write{Kind: WritePromise, Stream: s.id, Record: record})
}

// merge stores record unless the replica's copy is saved or from a later epoch.
// It returns false if the store refused the record.
func (s *stream) merge(record Record) bool {
	isNewTop := record.IsEntry() && record.Index >= s.log.getNextIndex()
	if record.Index < s.log.floor && !isNewTop || s.log.isSaved(record.Slot) {
		return true
	}
	if current := s.log.pending.get(record.Slot); current != nil && (current.Saved || !record.Saved && current.Epoch >= record.Epoch) {
		return true
	}
	// Repair can bring a later origin's record, also a tentative one, which replaces this origin's own.
	if record.Epoch > s.promised {
		s.stepDown()
	}
	return s.write(record)
}

func (s *stream) mergeAll(records []Record) bool {
	return !slices.ContainsFunc(records, func(record Record) bool {
		s.reportArrival(&record)
		record.IsCopy = true
		return !s.merge(record)
	})
}

// write replaces the replica's copy of a slot, and returns false if the store refused it.
func (s *stream) write(record Record) bool {
	pending, kind := s.log.pending.get(record.Slot), WritePart
	if pending != nil && pending.hasSameContent(&record) {
		kind, record.Epoch, record.Rank = WriteMark, max(record.Epoch, pending.Epoch), 0
	}
	if !s.machine.effects.Write(Write{Kind: kind, Stream: s.id, Record: record}) {
		return false
	}
	if record.Saved {
		s.log.setTerms(&record)
		if s.origin != nil && s.origin.isContradictedBy(&record) {
			s.stepDown()
		}
	}
	if pending == nil {
		pending = &pendingRecord{}
		s.log.pending.set(record.Slot, pending)
	}
	if kind == WritePart {
		pending.isFlushedElsewhere, pending.isDetermined = false, false
		s.counts.countWrite(&record)
	}
	now := s.machine.now
	pending.isUndetermined = false
	pending.Record, pending.flushed, pending.writtenAt, pending.retryAt = record, false, now, now+liveSaveTimeout
	clear(pending.urgentPeers[:])
	return true
}

// reportArrival reports a live record whose content is new here, before it is written.
func (s *stream) reportArrival(record *Record) {
	if pending := s.log.pending.get(record.Slot); s.log.isLive(record.Index) && !s.log.isSaved(record.Slot) && (pending == nil || !pending.hasSameContent(record)) {
		s.machine.effects.OnHeld(s.id, *record)
	}
}

func (s *stream) onFlushed(write *Write) {
	if write.Kind == WritePromise {
		s.unflushedPromiseCount--
		s.onPromiseFlushed()
		return
	}
	pending := s.log.pending.get(write.Slot)
	if pending == nil || pending.Saved != write.Saved || pending.Epoch != write.Epoch || !pending.hasSameContent(&write.Record) {
		return // A later write replaced this one.
	}
	pending.flushed = true
	if pending.Saved {
		s.onSavedRecordFlushed(pending)
	} else if s.isProposal(pending) {
		s.sendProposal(pending)
	}
	if !pending.IsEntry() {
		pending.Payload = nil
	}
	s.onCopyFlushed(write.Slot)
	if s.catchUp != nil {
		s.tickCatchUp()
	}
}

func (s *stream) onSavedRecordFlushed(pending *pendingRecord) {
	if pending.IsEntry() && pending.Index >= s.log.getNextIndex() {
		s.advancedAt = s.machine.now
	}
	s.log.setSaved(pending.Record)
	s.scheduleRepair(2 * activeRepairInterval)
	s.announce(pending)
	s.onMarked(pending.Record)
	if s.origin == nil {
		s.acknowledge(&pending.Record)
		return
	}
	delete(s.origin.inspections, pending.Slot)
	s.advanceOrigin()
	s.finishHandOver(pending.Index+1 == s.origin.nextIndex)
}

// announce notes, once, that two replicas have flushed pending.
func (s *stream) announce(pending *pendingRecord) {
	if pending.announced {
		return
	}
	pending.announced = true
	if pending.attemptCount > 0 {
		s.machine.budgetMutex.Lock()
		for _, other := range s.peers {
			delete(other.backlog, s.id.Key(pending.Slot))
		}
		s.machine.budgetMutex.Unlock()
		s.sendBacklog()
	}
}

func (s *stream) restore(write Write) {
	s.promised = max(s.promised, write.Epoch)
	pending := s.log.pending.get(write.Slot)
	switch {
	case write.Kind == WritePromise:
		s.promisedVersion = max(s.promisedVersion, write.Term)
		s.isDiskEmpty = s.isDiskEmpty || write.PreviousTerm&emptyDiskMarker != 0
		s.isDiskOutdated = write.PreviousTerm&outdatedDiskMarker != 0
	case write.Kind == WriteMark && (pending == nil || !pending.hasSameContent(&write.Record)):
		// The payload was lost.
	case write.Saved:
		s.log.setTerms(&write.Record)
		s.log.setSaved(write.Record)
	default:
		if s.log.isSaved(write.Slot) {
			s.log.setDamaged(write.Slot) // Only a damaged copy is ever replaced.
		}
		s.log.pending.set(write.Slot, &pendingRecord{Record: write.Record, flushed: true})
	}
}

func (s *stream) loadTail(load func(media.PartKey) []byte) {
	isLoaded := func(record *Record) bool {
		record.Payload = load(s.id.Key(record.Slot))
		isIntact := media.HashPayload(record.Payload) == record.Hash
		if !isIntact {
			s.log.setDamaged(record.Slot)
		}
		return isIntact
	}
	for _, slot := range s.log.listPending(func(pending *pendingRecord) bool { return pending.IsEntry() }) {
		isLoaded(&s.log.pending.get(slot).Record)
	}
	restored := s.log.recent
	s.confirmedEnd = max(s.log.getNextIndex(), LiveWindow) - LiveWindow
	s.log.setRecent(nil)
	for _, record := range restored {
		if isLoaded(&record) {
			s.log.setRecent(append(s.log.recent, record))
		}
	}
}

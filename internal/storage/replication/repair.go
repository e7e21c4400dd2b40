package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// A replica compares its slots with each peer's at these intervals, and soon
	// after a gap, an election, or a peer's failure or return.
	activeRepairInterval = 15 * time.Second
	idleRepairInterval   = 2 * time.Minute
	// minRepairInterval separates two passes.
	minRepairInterval = time.Second
	// fetchBatchSize is the largest number of slots in one typeFetch.
	fetchBatchSize = 32
)

// repairState drives the passes in which a replica copies what it lacks from each source in turn.
type repairState struct {
	// unsynced has the nodes that may have a copy of a missing slot.
	unsynced         []*peer
	dueAt, notBefore time.Duration
	// sources has the rest of the current pass.
	sources []*peer
	round   *repairRound
	// searched has the nodes without a replica index, and the repaired peers, that the replica of a sealed stream has copied from.
	searched []*peer
	// processes has the last known process of each peer of a sealed stream.
	processes map[*peer]uint64
	// offerAt is when a node without a replica index next offers its backlog.
	offerAt time.Duration
	// copiedOffers has the nonce of each typeBacklogOffer whose records this replica has copied.
	copiedOffers []uint64
	// extensions has the further time that a round waits for each slow source. See isRoundOverdue.
	extensions map[*peer]time.Duration
}

// repairRound copies from one source.
type repairRound struct {
	source *peer
	nonce  uint64
	// exhaustive rounds also copy tentative slots and the live end of the stream.
	exhaustive bool
	// offer is the nonce of the typeBacklogOffer that started the round, or 0.
	offer uint64
	// The round fails at deadline unless it makes progress.
	deadline time.Duration
	listed   bool
	// isSourceRepaired is the flagRepaired of the inventory.
	isSourceRepaired bool
	// blocks and tentative are the source's inventory. The round examines blocks twice, newest
	// index first: for entries, which a new origin needs, and then for the other tracks.
	blocks        []blockSummary
	examinedCount int
	tentative     []Slot
	// fetching has the slots that are requested singly, until they are flushed: true until the copy arrives.
	fetching map[Slot]bool
	// hasProgress reports that one of them has been flushed since repeatFetches.
	hasProgress bool
	rangeRound
}

func (r *repairRound) isExamined() bool { return r.examinedCount == 2*len(r.blocks)*blockSize }

// isCopied reports whether each saved slot of the inventory is flushed here, or left to typeFetch.
func (r *repairRound) isCopied() bool { return r.isExamined() && len(r.ranges)+len(r.omitted) == 0 }

func (s *stream) isRepaired() bool {
	return s.isVoter() && len(s.repair.unsynced) == 0 && !s.isSearching() && (!s.isConfigAdopted || s.hasWholeHistory())
}

// hasWholeHistory reports whether the replica has no slot to search for.
func (s *stream) hasWholeHistory() bool {
	return s.isVoter() && !s.ambiguous && len(s.log.missing) == 0
}

func (s *stream) isUnsynced(source *peer) bool { return slices.Contains(s.repair.unsynced, source) }

func (s *stream) setSynced(source *peer) {
	s.repair.unsynced = slices.DeleteFunc(s.repair.unsynced, func(other *peer) bool { return other == source })
}

// knowsHistory reports whether the replica still holds everything that its replica index ever accepted in slot.
// In a sealed stream, the answers to the catch-up may have omitted what only a retiring node holds.
func (s *stream) knowsHistory(slot Slot) bool {
	return s.isVoter() && !s.log.isMissing(slot, 0) && (!s.ambiguous || s.isRepaired())
}

// isLost reports whether slot is missing here, and no other node had a copy of it.
func (s *stream) isLost(slot Slot) bool { return s.isRepaired() && s.log.isMissing(slot, 0) }

// listSources returns the nodes that may hold the stream's history, predecessors first.
func (s *stream) listSources() []*peer {
	sources := slices.Clone(s.peers)
	if s.machine.random.IntN(2) == 0 {
		slices.Reverse(sources)
	}
	for _, name := range s.config.listPredecessors() {
		sources = slices.Insert(sources, 0, s.machine.getOrAddPeer(name))
	}
	return sources
}

// restartRepair makes the replica search every source for its missing slots.
func (s *stream) restartRepair() {
	s.repair.unsynced, s.repair.sources, s.repair.round = s.listSources(), nil, nil
}

// resumeRepair continues with the sources of a new Config.
func (s *stream) resumeRepair() {
	if len(s.repair.unsynced) > 0 {
		s.restartRepair()
	}
	s.scheduleRepair(0)
}

// checkRepaired ends the search once no slot is missing. A predecessor that answers is still copied, for its backlog.
func (s *stream) checkRepaired() {
	if s.log.pruneMissing(); s.hasWholeHistory() {
		s.repair.unsynced = slices.DeleteFunc(s.repair.unsynced, func(source *peer) bool { return source.Silent || !s.isOwnPredecessor(source) })
	}
}

func (s *stream) scheduleRepair(delay time.Duration) {
	s.repair.dueAt = min(s.repair.dueAt, s.machine.now+delay)
}

func (s *stream) tickRepair() {
	state, now := &s.repair, s.machine.now
	if round := state.round; round != nil {
		if round.source.Silent || s.isRoundOverdue(round, round.deadline) && !s.repeatFetches(round) || !s.expireRanges(round) {
			s.abortOverdueRound()
		} else if round.listed {
			s.fetchMissing()
		}
		return
	}
	if len(state.sources) == 0 {
		if now < state.notBefore || now < state.dueAt && len(state.unsynced) == 0 && !s.isSearching() {
			return
		}
		s.startPass()
	}
	source := state.sources[0]
	state.sources = state.sources[1:]
	switch isPredecessor := !slices.Contains(s.peers, source); {
	case isPredecessor && source.Removed, s.isVoter() && source.Removed:
		s.setSynced(source)
	// What a peer holds during a catch-up says nothing about the slots that will be missing after it.
	case !source.Silent && (s.isVoter() || isPredecessor):
		s.startRound(source, 0)
	}
}

// offerBacklog asks the replicas to copy the unsaved media of a node that was replaced while it was silent.
func (s *stream) offerBacklog() {
	if s.machine.now < s.repair.offerAt || len(s.peers) == 0 {
		return
	}
	s.repair.offerAt = s.machine.now + s.machine.drawDelay(activeRepairInterval)
	if len(s.log.listPending(func(pending *pendingRecord) bool { return !pending.IsEntry() })) > 0 {
		// The records can change only with a restart or another replica index.
		s.broadcast(Message{kind: typeBacklogOffer, Priority: PriorityBackground, nonce: (s.machine.process + 2*s.config.Version) | 1})
	}
}

func (s *stream) handleBacklogOffer(from *peer, message *Message) {
	if s.isVoter() && !s.ambiguous && s.repair.round == nil && !slices.Contains(s.repair.copiedOffers, message.nonce) {
		s.startRound(from, message.nonce)
	}
}

func (s *stream) startPass() {
	state, interval := &s.repair, idleRepairInterval
	if s.needsOrigin() {
		interval = activeRepairInterval
	}
	state.notBefore = s.machine.now + minRepairInterval
	state.dueAt = s.machine.now + interval/2 + s.machine.drawDelay(interval)
	state.sources = append(s.listSources(), s.listUnsearched()...)
}

func (s *stream) startRound(source *peer, offer uint64) {
	// In a sealed stream, an uncommitted part waits for the source's tentative copy, and the source may stand in for a predecessor.
	isExhaustive := offer != 0 || s.isUnsynced(source) || slices.Contains(s.listUnsearched(), source) || s.isSearching() ||
		s.ambiguous && s.log.countUndecided()+len(s.repair.unsynced) > 0
	round := &repairRound{
		source: source, nonce: s.machine.random.Uint64() | 1, exhaustive: isExhaustive, offer: offer,
		deadline: s.machine.now + transferTimeout + source.RoundTrip,
	}
	s.repair.round = round
	request := Message{kind: typeSync, Priority: PriorityBackground, nonce: round.nonce}
	if round.exhaustive {
		// A retiring node stops accepting before it lists what it has.
		request.flags, request.config = flagIncomplete|selectFlag(s.ambiguous, flagAmbiguous), s.config
	}
	for _, held := range s.log.blocks {
		request.blocks = append(request.blocks, blockSummary{number: held.number, digest: xxhash.Sum64(held.saved[:])})
	}
	s.send(source, request)
}

func (s *stream) abortRound() {
	if !slices.Contains(s.listUnsearched(), s.repair.round.source) {
		s.scheduleRepair(minRepairInterval)
	}
	s.repair.round = nil
}

func (s *stream) handleSync(from *peer, message *Message) {
	s.adoptConfig(message.config)
	// In a sealed stream, a slot that became saved after the answer would count as lost.
	if message.hasFlag(flagAmbiguous) && len(s.log.listPending(func(pending *pendingRecord) bool { return pending.Saved && !pending.announced })) > 0 {
		return
	}
	digests := make(map[uint64]uint64, len(message.blocks))
	for _, summary := range message.blocks {
		digests[summary.number] = summary.digest
	}
	answer := Message{kind: typeInventory, Priority: PriorityBackground, nonce: message.nonce, flags: selectFlag(s.ambiguous && s.isRepaired(), flagRepaired)}
	answer.process, answer.index = s.machine.process, s.machine.getRangeVersion()
	for _, held := range s.log.blocks {
		if digests[held.number] != xxhash.Sum64(held.saved[:]) {
			answer.blocks = append(answer.blocks, blockSummary{number: held.number, saved: slices.Clone(held.saved[:])})
		}
	}
	if message.hasFlag(flagIncomplete) {
		answer.slots = s.log.listPending(func(*pendingRecord) bool { return true })
	}
	s.send(from, answer)
}

func (s *stream) handleInventory(message *Message) {
	if round := s.repair.round; round != nil && round.nonce == message.nonce && !round.listed {
		round.listed, round.blocks, round.tentative, round.fetching = true, message.blocks, message.slots, map[Slot]bool{}
		round.isSourceRepaired = message.hasFlag(flagRepaired)
		if min(message.index, s.machine.getRangeVersion()) > 0 {
			round.suppliers, round.flushing = []*peer{round.source}, map[Slot]*rangeFetch{}
		}
		s.noteProcess(round.source, message.process)
		s.fetchMissing()
	}
}

// noteProcess repeats the search of a sealed stream if source has restarted before it was copied. It may
// have passed a slot to a node that this replica had already searched, and then lost its disk.
func (s *stream) noteProcess(source *peer, process uint64) {
	state := &s.repair
	if !s.ambiguous || process == 0 {
		return
	}
	if previous := state.processes[source]; previous != 0 && previous != process && s.isUnsynced(source) {
		state.unsynced = s.listSources()
	}
	state.processes[source] = process
}

// requestMissing requests the next slots of round as far as the windows allow.
func (s *stream) requestMissing(round *repairRound) {
	s.machine.budgetMutex.Lock()
	defer s.machine.budgetMutex.Unlock()
	now := s.machine.now
	if len(round.fetching) == 0 {
		round.deadline = now + transferTimeout + round.source.RoundTrip
	}
	s.fetchRanges(round)
	for len(round.source.fetches)+fetchBatchSize <= round.source.getTransferWindow() && s.machine.transferCredit > 0 && round.source.hasTransferCredit() {
		slots := s.takeMissing(round, s.getFetchSize(round.source))
		if len(slots) == 0 {
			break
		}
		s.machine.transferCredit -= float64(len(slots))
		round.source.transferCredit -= float64(len(slots))
		for _, slot := range slots {
			round.fetching[slot], round.source.fetches[s.id.Key(slot)] = true, now+transferTimeout
		}
		s.send(round.source, Message{kind: typeFetch, Priority: PriorityBackground, nonce: round.nonce, slots: slots})
	}
}

// fetchMissing requests the next slots, and ends the round when all are flushed.
func (s *stream) fetchMissing() {
	round := s.repair.round
	if s.requestMissing(round); len(round.fetching)+len(round.singles)+len(round.tentative) == 0 && round.isCopied() {
		delete(s.repair.extensions, round.source)
		if s.repair.round = nil; round.exhaustive {
			s.setSynced(round.source)
			if round.isSourceRepaired && s.ambiguous {
				// A sealed stream does not grow, so the source has all that a silent node had.
				s.repair.unsynced = slices.DeleteFunc(s.repair.unsynced, func(other *peer) bool { return other.Silent })
			}
			s.noteSearched(round)
			// Tentative copies may be decided soon.
			s.scheduleRepair(activeRepairInterval)
		}
		if round.offer != 0 {
			s.repair.copiedOffers = append(s.repair.copiedOffers, round.offer)
		}
		s.checkRepaired()
	}
}

// getFetchSize returns the number of slots in one typeFetch: at most a second of either node's transfer rate.
func (s *stream) getFetchSize(source *peer) int {
	rate := min(s.machine.GetTransferRate(), float64(cmp.Or(source.transferRate.Load(), fetchBatchSize)))
	return min(max(int(rate), media.TrackCount), fetchBatchSize)
}

// examineIndex appends to slots what this replica lacks of the next index in the round's inventory.
func (s *stream) examineIndex(round *repairRound, slots []Slot) []Slot {
	indexCount := len(round.blocks) * blockSize
	position, isEntryPass := indexCount-1-round.examinedCount%indexCount, round.examinedCount < indexCount
	round.examinedCount++
	summary, offset := &round.blocks[position/blockSize], position%blockSize
	if offset >= len(summary.saved) {
		return slots
	}
	index := summary.number*blockSize + uint64(offset)
	for track := range media.TrackSet(summary.saved[offset] &^ s.log.getBlock(index).saved[offset]).All() {
		slot := Slot{index, track}
		switch {
		case slot.IsEntry() != isEntryPass || index < s.log.floor:
		case round.exhaustive || !s.mayArriveLive(slot):
			slots = append(slots, slot)
		default:
			s.scheduleRepair(2 * activeRepairInterval)
		}
	}
	return slots
}

// takeMissing removes from the round up to maxCount slots that this replica lacks and that no range brings.
func (s *stream) takeMissing(round *repairRound, maxCount int) (slots []Slot) {
	count := min(len(round.singles), maxCount)
	slots, round.singles = slices.Clone(round.singles[:count]), round.singles[count:]
	for len(round.suppliers) == 0 && !round.isExamined() && len(slots) <= maxCount-media.TrackCount {
		slots = s.examineIndex(round, slots)
	}
	for ; len(round.tentative) > 0 && len(slots) < maxCount; round.tentative = round.tentative[1:] {
		slot := round.tentative[0]
		if pending := s.log.pending.get(slot); !s.log.isSaved(slot) && (pending == nil || !pending.isUndetermined) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// mayArriveLive reports whether the origin's own messages will probably save slot here.
func (s *stream) mayArriveLive(slot Slot) bool {
	if pending := s.log.pending.get(slot); pending != nil {
		return pending.Saved || s.isProposal(pending)
	}
	if s.origin != nil || s.machine.now > s.follower.heardAt+liveSaveTimeout {
		return false
	}
	if slot.IsEntry() {
		return slot.Index >= s.log.getNextIndex()
	}
	return slot.Index+liveMediaWindow >= s.log.getNextIndex()
}

func (s *stream) handleFetch(from *peer, message *Message) {
	for _, slot := range message.slots[:min(len(message.slots), fetchBatchSize)] {
		if message.nonce != 0 || !s.sendRecentEntry(from, slot) {
			s.sendCopy(from, slot, message.nonce)
		}
	}
}

func (s *stream) sendCopy(to *peer, slot Slot, nonce uint64) {
	pending := s.log.pending.get(slot)
	flags := selectFlag(pending != nil && pending.flushed && !s.isDiskEmpty, flagFlushed)
	s.send(to, Message{kind: typeCopy, Priority: PriorityBackground, flags: flags, nonce: nonce, slot: slot, Records: s.log.exportSlot(slot)})
}

func (s *stream) handleCopy(from *peer, message *Message) {
	slot, round := message.slot, s.repair.round
	isRequested := round != nil && round.nonce == message.nonce && round.fetching[slot]
	if !s.member || !isRequested && (len(message.Records) == 0 || !message.Records[0].Saved) {
		s.releaseFetch(from, slot)
		return
	}
	if !message.hasFlag(flagForward) && len(message.Records) > 0 {
		// The fetch has paid for one part.
		excess := weighPart(message.Records[0].Size) - 1
		s.machine.budgetMutex.Lock()
		s.machine.transferCredit, from.transferCredit = s.machine.transferCredit-excess, from.transferCredit-excess
		s.machine.budgetMutex.Unlock()
		message.Records[0].Rank = RankBackground
	} else if message.hasFlag(flagForward) && message.epoch == s.promised {
		s.noteOriginHeard()
	}
	isStored := s.mergeAll(message.Records)
	s.noteFlushedCopy(from, message)
	switch pending := s.log.pending.get(slot); {
	case !isRequested:
		s.releaseFetch(from, slot)
	case !isStored:
		s.abortRound()
	case pending == nil || pending.flushed:
		s.finishFetch(slot)
	default:
		round.fetching[slot] = false
	}
}

// onCopyFlushed finishes the fetch of slot if its copy has arrived.
func (s *stream) onCopyFlushed(slot Slot) {
	if round := s.repair.round; round != nil {
		if awaitsCopy, found := round.fetching[slot]; found && !awaitsCopy {
			s.finishFetch(slot)
		}
	}
	if round := s.repair.round; round != nil {
		s.onRangeRecordFlushed(round, slot)
	}
}

// releaseFetch frees the room of slot in the transfer window of source.
func (s *stream) releaseFetch(source *peer, slot Slot) {
	s.machine.budgetMutex.Lock()
	defer s.machine.budgetMutex.Unlock()
	delete(source.fetches, s.id.Key(slot))
}

func (s *stream) finishFetch(slot Slot) {
	round := s.repair.round
	delete(round.fetching, slot)
	s.releaseFetch(round.source, slot)
	round.hasProgress, round.deadline = true, s.machine.now+transferTimeout+round.source.RoundTrip
	s.fetchMissing()
}

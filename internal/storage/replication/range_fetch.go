package replication

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// minRangeCost and maxRangeCost bound one range. Within them, a window has rangesPerWindow ranges.
	minRangeCost, maxRangeCost = 64 << 10, 1 << 20
	rangesPerWindow            = 16
	// minRangeWindow and maxRangeWindow bound the cost of the ranges from one peer that are requested and not flushed.
	minRangeWindow, maxRangeWindow = 256 << 10, 64 << 20
	// rangeQueueTime is how long a range waits in the queue of the slowest stage: the source, the link or this node's disk.
	rangeQueueTime = 200 * time.Millisecond
)

// defaultPartSizes is the estimate of each track's payloads until a range has arrived.
var defaultPartSizes = [media.TrackCount]int{2 << 10, 32 << 10, 512 << 10, 64 << 10, 32 << 10, 16 << 10, 16 << 10, 16 << 10}

// rangeFetch is one typeFetchRange, from the request until its records are flushed.
type rangeFetch struct {
	round  *repairRound
	source *peer
	nonce  uint64
	slots  []Slot
	// cost is an estimate until isAnswered.
	cost           int
	isAnswered     bool
	deadline       time.Duration
	unflushedCount int
}

// rangeRound is the part of a repairRound that copies ranges. A saved record has one content
// on every node, so any node can supply it. Only a typeCopy from the round's source shows that it has none.
type rangeRound struct {
	// suppliers has the source, if it serves ranges, and then the other nodes that have answered the probe.
	suppliers []*peer
	// probed has the nodes that were sent the probe and have not answered it.
	probed   []*peer
	isProbed bool
	ranges   []*rangeFetch
	// flushing has the range of each slot that has arrived and is not flushed.
	flushing map[Slot]*rangeFetch
	// omitted has the slots that a range lacked, for another range from the source. Those of an empty one become singles.
	omitted, singles []Slot
}

// rangeWindow limits the ranges in flight from one peer, so that their queue is rangeQueueTime long.
type rangeWindow struct {
	fetches []*rangeFetch
	// throughput is the cost that is flushed a second, and latency the duration of a fetch without queues.
	throughput rateMeter
	latency    time.Duration
}

func (w *rangeWindow) getSize() int {
	return min(max(int(w.throughput.rate*(w.latency+rangeQueueTime).Seconds()), minRangeWindow), maxRangeWindow)
}

func (w *rangeWindow) hasRoom() bool {
	cost := 0
	for _, fetch := range w.fetches {
		cost += fetch.cost
	}
	return cost < w.getSize()
}

// update frees the room of the overdue fetches, also of those whose round or stream has ended.
func (w *rangeWindow) update(now, elapsed, latency time.Duration) {
	w.latency = latency
	w.throughput.update(elapsed)
	w.fetches = slices.DeleteFunc(w.fetches, func(fetch *rangeFetch) bool { return fetch.deadline <= fetch.source.clock.getTime(now) })
}

// fetchRanges requests ranges from each supplier, as far as its window and the node's repair rate allow.
func (s *stream) fetchRanges(round *repairRound) {
	for hasSent := true; hasSent; {
		hasSent = false
		for _, supplier := range round.suppliers {
			hasSent = !supplier.Silent && s.machine.hasRepairCredit() && supplier.ranges.hasRoom() && s.fetchRange(round, supplier) || hasSent
		}
	}
	if len(round.suppliers) > 0 && !round.isProbed && !round.isExamined() && round.exhaustive {
		round.isProbed = true
		for _, other := range s.listSources() {
			if other != round.source && !other.Silent {
				round.probed = append(round.probed, other)
				s.send(other, Message{kind: typeFetchRange, Priority: PriorityBackground, nonce: round.nonce})
			}
		}
	}
}

// fetchRange returns false if the round has no slot left for supplier.
func (s *stream) fetchRange(round *repairRound, supplier *peer) bool {
	m := s.machine
	limit := min(max(min(supplier.ranges.getSize(), int(m.GetRepairRate()))/rangesPerWindow, minRangeCost), maxRangeCost)
	fetch := &rangeFetch{round: round, source: supplier, deadline: m.now + transferTimeout + supplier.RoundTrip}
	for fetch.cost < limit {
		count := len(fetch.slots)
		if supplier == round.source && len(round.omitted) > 0 {
			if !s.log.isSaved(round.omitted[0]) {
				fetch.slots = append(fetch.slots, round.omitted[0])
			}
			round.omitted = round.omitted[1:]
		} else if round.isExamined() {
			break
		} else {
			fetch.slots = s.examineIndex(round, fetch.slots)
		}
		for _, slot := range fetch.slots[count:] {
			fetch.cost += WeighRange(1, m.partSizes[slot.Track])
		}
	}
	if len(fetch.slots) == 0 {
		return false
	}
	fetch.nonce = m.random.Uint64() | 1
	round.ranges, supplier.ranges.fetches = append(round.ranges, fetch), append(supplier.ranges.fetches, fetch)
	m.spendRepairCredit(fetch.cost)
	s.send(supplier, Message{kind: typeFetchRange, Priority: PriorityBackground, nonce: fetch.nonce, index: uint64(2 * limit), slots: fetch.slots})
	return true
}

// expireRanges passes the slots of overdue ranges to the source. It returns false if one is the source's own, or waits for the disk.
func (s *stream) expireRanges(round *repairRound) bool {
	for _, fetch := range slices.Clone(round.ranges) {
		switch isOverdue := s.machine.now >= fetch.deadline; {
		case isOverdue && fetch.isAnswered, fetch.source == round.source && s.isRoundOverdue(round, fetch.deadline):
			return false
		case fetch.source != round.source && (isOverdue || fetch.source.Silent && !fetch.isAnswered):
			round.omitted = append(round.omitted, fetch.slots...)
			round.removeSupplier(fetch.source)
			// The fetch stays in the supplier's window, so that an answer that is in transit is stored.
			round.ranges, fetch.round = slices.DeleteFunc(round.ranges, func(other *rangeFetch) bool { return other == fetch }), &repairRound{}
		}
	}
	return true
}

func (r *repairRound) removeSupplier(supplier *peer) {
	r.suppliers = slices.DeleteFunc(r.suppliers, func(other *peer) bool { return other == supplier })
}

func (s *stream) removeRange(f *rangeFetch) {
	s.machine.budgetMutex.Lock()
	defer s.machine.budgetMutex.Unlock()
	isFetch := func(other *rangeFetch) bool { return other == f }
	f.round.ranges, f.source.ranges.fetches = slices.DeleteFunc(f.round.ranges, isFetch), slices.DeleteFunc(f.source.ranges.fetches, isFetch)
}

func (s *stream) findUnansweredRange(source *peer, nonce uint64) *rangeFetch {
	s.machine.budgetMutex.Lock()
	defer s.machine.budgetMutex.Unlock()
	for _, fetch := range source.ranges.fetches {
		if fetch.nonce == nonce && !fetch.isAnswered {
			return fetch
		}
	}
	return nil
}

func (s *stream) handleRange(from *peer, message *Message) {
	round := s.repair.round
	if round != nil && round.nonce == message.nonce && slices.Contains(round.probed, from) {
		round.probed = slices.DeleteFunc(round.probed, func(other *peer) bool { return other == from })
		round.suppliers = append(round.suppliers, from)
		s.fetchMissing()
		return
	}
	fetch := s.findUnansweredRange(from, message.nonce)
	if fetch == nil {
		return
	}
	// The records of a round that has ended are stored too, so that a slow source still makes progress.
	isStored := s.member && s.storeRange(fetch, message.Records)
	if fetch.round != round || !isStored {
		if s.removeRange(fetch); fetch.round == round {
			s.abortRound()
		}
		return
	}
	var omitted []Slot
	for _, slot := range fetch.slots {
		if pending := s.log.pending.get(slot); pending != nil && pending.Saved && round.flushing[slot] == nil {
			round.flushing[slot] = fetch
			fetch.unflushedCount++
		} else if !s.log.isSaved(slot) && slot.Index >= s.log.floor {
			omitted = append(omitted, slot)
		}
	}
	switch {
	case len(message.Records) == 0 && from == round.source:
		round.singles = append(round.singles, omitted...)
	case len(message.Records) == 0:
		round.removeSupplier(from)
		fallthrough
	default:
		round.omitted = append(round.omitted, omitted...)
	}
	if fetch.unflushedCount == 0 {
		s.removeRange(fetch)
	}
	s.fetchMissing()
}

// storeRange writes records, and replaces the estimate of fetch by their cost. It returns false if the store refused one.
func (s *stream) storeRange(fetch *rangeFetch, records []Record) bool {
	m := s.machine
	var sizes, counts [media.TrackCount]int
	cost := 0
	for position := range records {
		record := &records[position]
		if record.Rank = RankBackground; record.IsEntry() && s.log.isLive(record.Index) {
			// The log keeps this payload, which must not retain the whole message.
			record.Payload = slices.Clone(record.Payload)
		}
		sizes[record.Track], counts[record.Track], cost = sizes[record.Track]+record.Size, counts[record.Track]+1, cost+WeighRange(1, record.Size)
	}
	// countRepairCost replaces the count of each write, which is that of a part with its own message.
	backgroundCount := s.counts.backgroundCount
	isStored := s.mergeAll(records)
	s.counts.backgroundCount = backgroundCount
	m.budgetMutex.Lock()
	defer m.budgetMutex.Unlock()
	for track, count := range counts {
		if count > 0 {
			m.partSizes[track] = (m.partSizes[track] + sizes[track]/count) / 2
		}
	}
	m.spendRepairCredit(cost - fetch.cost)
	fetch.cost, fetch.isAnswered, fetch.deadline = cost, true, m.now+transferTimeout
	m.countRepairCost(cost)
	return isStored
}

// onRangeRecordFlushed finishes the range of slot after its last record.
func (s *stream) onRangeRecordFlushed(round *repairRound, slot Slot) {
	fetch := round.flushing[slot]
	if fetch == nil {
		return
	}
	delete(round.flushing, slot)
	if fetch.unflushedCount--; fetch.unflushedCount == 0 {
		s.machine.budgetMutex.Lock()
		fetch.source.ranges.throughput.add(fetch.cost)
		s.machine.budgetMutex.Unlock()
		s.removeRange(fetch)
		s.fetchMissing()
	}
}

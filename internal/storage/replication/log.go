package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// blockSize is the number of indexes that share one digest during repair.
	blockSize = 256
	// LiveWindow is the number of entries, about 8 s, in which a part is still of use to viewers.
	LiveWindow = 40
	// ResendWindow is the number of entries, about 5 minutes, whose frames a host may send again.
	ResendWindow = 1500
)

// block describes the saved slots of blockSize consecutive indexes.
type block struct {
	number uint64
	// saved has a media.TrackSet for each index.
	saved [blockSize]byte
	// terms has the term of each saved entry, or 0 if it is unknown.
	terms [blockSize]uint32
	// times has Record.Time of each index that has a saved slot.
	times [blockSize]int64
}

// pendingRecord is a record that is tentative, or saved but not yet flushed as such.
type pendingRecord struct {
	Record
	// flushed reports that the last write of the slot is on disk.
	flushed bool
	// announced reports that two replicas have flushed the content.
	announced bool
	// isFlushedElsewhere and isDetermined are the two conditions for saving an uncommitted part.
	isFlushedElsewhere, isDetermined bool
	// isUndetermined marks an uncommitted part that is never saved, because its slot may have had other content.
	isUndetermined bool
	// writtenAt and retryAt time the first and the next attempt to get the slot saved.
	writtenAt, retryAt time.Duration
	attemptCount       int
	// urgentPeers has the peers that were sent this entry at PriorityEntry.
	urgentPeers [MaxReplicas - 1]*peer
}

// export returns the record as peers may know it.
func (p *pendingRecord) export() Record {
	record := p.Record
	record.Saved, record.Rank = p.announced, 0
	return record
}

// slotLog is a replica's knowledge of one stream's slots. It holds the payloads
// of pending and recent entries, and of other records until they are flushed.
type slotLog struct {
	firstIndex uint64
	// floor is the first index that retention has not removed.
	floor   uint64
	blocks  []*block // ascending
	pending slotMap[*pendingRecord]
	// recent has the saved entries in the live window, ascending. Its last
	// element, the top, outlives retention, because the stream continues from it.
	recent []Record
	// nextIndex follows the top, and hasShow is true if that does not end a show. lastBlock is the last of blocks, or nil,
	// and lastBlockNumber its number. These copies save cache misses.
	nextIndex, lastBlockNumber uint64
	hasShow                    bool
	lastBlock                  *block
	// missing has what the replica's replica index may have accepted before its catch-up, and the
	// damaged slots. It may still list slots that have been copied since.
	missing []span
	// checkpoints are ascending, and agedIndex is the nextIndex of the last that is older than retention.
	checkpoints []ageCheckpoint
	agedIndex   uint64
}

func newSlotLog(generation uint32) slotLog {
	firstIndex := media.FirstIndex(generation)
	return slotLog{firstIndex: firstIndex, floor: firstIndex, nextIndex: firstIndex}
}

// getTop returns the last saved entry, or the zero Record.
func (l *slotLog) getTop() Record {
	if len(l.recent) == 0 {
		return Record{}
	}
	return l.recent[len(l.recent)-1]
}

// getNextIndex returns the index after the last saved entry.
func (l *slotLog) getNextIndex() uint64 { return l.nextIndex }

// setRecent replaces l.recent, and what follows from its top.
func (l *slotLog) setRecent(recent []Record) {
	if l.recent, l.nextIndex, l.hasShow = recent, l.firstIndex, false; len(recent) > 0 {
		top := &recent[len(recent)-1]
		l.nextIndex, l.hasShow = top.Index+1, !top.EndsShow
	}
}

func (l *slotLog) setBlocks(blocks []*block) {
	if l.blocks, l.lastBlock = blocks, nil; len(blocks) > 0 {
		l.lastBlock = blocks[len(blocks)-1]
		l.lastBlockNumber = l.lastBlock.number
	}
}

func (l *slotLog) isLive(index uint64) bool { return index+LiveWindow >= l.getNextIndex() }

func (l *slotLog) searchBlock(index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(l.blocks, index/blockSize, func(b *block, number uint64) int { return cmp.Compare(b.number, number) })
}

// emptyBlock stands for every block without a saved slot. It is never modified.
var emptyBlock block

func (l *slotLog) getBlock(index uint64) *block {
	if l.lastBlock != nil && l.lastBlockNumber == index/blockSize {
		return l.lastBlock
	} else if position, found := l.searchBlock(index); found {
		return l.blocks[position]
	}
	return &emptyBlock
}

func (l *slotLog) getOrAddBlock(index uint64) *block {
	if known := l.getBlock(index); known != &emptyBlock {
		return known
	}
	position, _ := l.searchBlock(index)
	l.setBlocks(slices.Insert(l.blocks, position, &block{number: index / blockSize}))
	return l.blocks[position]
}

// isSaved reports whether the slot is flushed here as saved.
func (l *slotLog) isSaved(slot Slot) bool {
	return media.TrackSet(l.getBlock(slot.Index).saved[slot.Index%blockSize]).Contains(slot.Track)
}

// getTerm returns the term of the saved entry at index, or 0 if it is unknown.
func (l *slotLog) getTerm(index uint64) uint64 {
	if len(l.recent) > 0 && index+1 == l.nextIndex {
		return l.recent[len(l.recent)-1].Term
	}
	return uint64(l.getBlock(index).terms[index%blockSize])
}

// setTerms records what a saved record proves about the entries up to it.
func (l *slotLog) setTerms(record *Record) {
	target := l.getOrAddBlock(record.Index)
	target.terms[record.Index%blockSize], target.times[record.Index%blockSize] = uint32(record.Term), record.Time
	if record.IsEntry() && record.Index > l.floor {
		l.getOrAddBlock(record.Index - 1).terms[(record.Index-1)%blockSize] = uint32(record.PreviousTerm)
	}
}

// setSaved moves a slot from pending to saved.
func (l *slotLog) setSaved(record Record) {
	l.pending.delete(record.Slot)
	l.getOrAddBlock(record.Index).saved[record.Index%blockSize] |= 1 << record.Track
	if !record.IsEntry() || !l.isLive(record.Index) {
		return
	}
	position, found := len(l.recent), false
	if record.Index < l.nextIndex {
		position, found = slices.BinarySearchFunc(l.recent, record.Index, func(r Record, index uint64) int { return cmp.Compare(r.Index, index) })
	}
	if record.Rank = 0; !found {
		l.setRecent(slices.Insert(l.recent, position, record))
	}
	for !l.isLive(l.recent[0].Index) {
		l.recent[0] = Record{}
		l.recent = l.recent[1:]
	}
}

// exportSlot returns this replica's copy of slot, if it has one.
func (l *slotLog) exportSlot(slot Slot) []Record {
	if l.isSaved(slot) {
		return []Record{{Slot: slot, Saved: true}}
	}
	if pending := l.pending.get(slot); pending != nil {
		return []Record{pending.export()}
	}
	return nil
}

// exportTail returns the top, every pending entry, and the recent entries that are in gaps or from fromIndex on.
func (l *slotLog) exportTail(gaps []Slot, fromIndex uint64) []Record {
	var records []Record
	for position, record := range l.recent {
		if record.Index >= fromIndex || position == len(l.recent)-1 || slices.Contains(gaps, record.Slot) {
			records = append(records, record)
		}
	}
	for _, slot := range l.listPending(func(pending *pendingRecord) bool { return pending.IsEntry() }) {
		records = append(records, l.pending.get(slot).export())
	}
	return records
}

// listPending returns the pending slots that match, in ascending order.
func (l *slotLog) listPending(matches func(*pendingRecord) bool) []Slot {
	var slots []Slot
	for slot, pending := range l.pending.all() {
		if matches(pending) {
			slots = append(slots, slot)
		}
	}
	slices.SortFunc(slots, compareSlots)
	return slots
}

// countUndecided returns the number of pending slots that may yet be saved.
func (l *slotLog) countUndecided() (count int) {
	for _, pending := range l.pending.all() {
		if !pending.isUndetermined {
			count++
		}
	}
	return count
}

// listGaps returns those of the last count entries that are not saved here.
func (l *slotLog) listGaps(count uint64) (gaps []Slot) {
	for index := max(l.getNextIndex(), l.floor+count) - count; index < l.getNextIndex(); index++ {
		if slot := (Slot{Index: index}); !l.isSaved(slot) {
			gaps = append(gaps, slot)
		}
	}
	return gaps
}

// findIndexAt returns the first index that has a saved slot created at or after
// unixMilliseconds, or the next index.
func (l *slotLog) findIndexAt(unixMilliseconds int64) uint64 {
	for _, candidate := range l.blocks {
		for offset, created := range candidate.times[:] {
			if created != 0 && created >= unixMilliseconds {
				return candidate.number*blockSize + uint64(offset)
			}
		}
	}
	return l.getNextIndex()
}

// findOlderEnd returns the index after the last saved slot from floor on that was created before unixMilliseconds, or 0.
func (l *slotLog) findOlderEnd(unixMilliseconds int64) uint64 {
	for index := l.findIndexAt(unixMilliseconds); len(l.blocks) > 0 && index > max(l.floor, l.blocks[0].number*blockSize); index-- {
		if l.getBlock(index - 1).times[(index-1)%blockSize] != 0 {
			return index
		}
	}
	return 0
}

// expire forgets the slots that were created before cutoff.
func (l *slotLog) expire(cutoff int64) {
	// The floor stops at the last expired slot, since repair may yet fill the gap after it.
	l.floor = max(l.floor, l.findOlderEnd(cutoff))
	l.forgetBelowFloor()
	for slot, pending := range l.pending.all() {
		if (pending.Time < cutoff || slot.Index < l.floor) && l.mayExpire(pending) {
			l.pending.delete(slot)
		}
	}
}

func (l *slotLog) mayExpire(pending *pendingRecord) bool {
	return !pending.Saved && (!pending.IsEntry() || pending.Index < l.getNextIndex())
}

// raiseFloor forgets the saved slots below index. The next call of expire forgets the pending ones.
func (l *slotLog) raiseFloor(index uint64) {
	if index > l.floor {
		l.floor = index
		l.forgetBelowFloor()
	}
}

func (l *slotLog) forgetBelowFloor() {
	for len(l.blocks) > 0 && l.blocks[0].number < l.floor/blockSize {
		l.blocks[0] = nil
		l.setBlocks(l.blocks[1:])
	}
	if position, found := l.searchBlock(l.floor); found {
		clear(l.blocks[position].saved[:l.floor%blockSize])
		clear(l.blocks[position].times[:l.floor%blockSize])
	}
	for len(l.recent) > 1 && l.recent[0].Index < l.floor {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	l.missing = slices.DeleteFunc(l.missing, func(source span) bool { return source.getEnd() <= l.floor })
}

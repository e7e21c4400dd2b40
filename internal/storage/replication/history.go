package replication

import (
	"cmp"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// savedEpoch is the epoch of a span of saved slots. Only a saved copy replaces those.
const savedEpoch = math.MaxUint64

// span describes the copies in count consecutive slots of one track, without their content.
type span struct {
	first Slot
	count uint64
	// epoch and term are those of the records, or savedEpoch and 0.
	epoch, term uint64
}

// describeRecord returns the span of one record.
func describeRecord(record *Record) span {
	if record.Saved {
		return span{first: record.Slot, count: 1, epoch: savedEpoch}
	}
	return span{first: record.Slot, count: 1, epoch: record.Epoch, term: record.Term}
}

func (s *span) getEnd() uint64 { return s.first.Index + s.count }

func (s *span) contains(slot Slot) bool {
	return slot.Track == s.first.Track && slot.Index >= s.first.Index && slot.Index < s.getEnd()
}

// mergeSpans sorts spans and joins those that touch and differ only in their indexes.
func mergeSpans(spans []span) []span {
	compareKinds := func(a, b *span) int {
		return cmp.Or(cmp.Compare(a.first.Track, b.first.Track), cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.term, b.term))
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(compareKinds(&a, &b), cmp.Compare(a.first.Index, b.first.Index)) })
	merged := spans[:0]
	for _, next := range spans {
		if last := len(merged) - 1; last >= 0 && compareKinds(&merged[last], &next) == 0 && next.first.Index <= merged[last].getEnd() {
			merged[last].count = max(merged[last].getEnd(), next.getEnd()) - merged[last].first.Index
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// describeHistory returns every slot that the replica holds or is missing, except
// the tentative entries, which exportTail has.
func (l *slotLog) describeHistory() []span {
	spans := slices.Clone(l.missing)
	for _, held := range l.blocks {
		for start, end := 0, 0; start < blockSize; start = end {
			for end < blockSize && held.saved[end] == held.saved[start] {
				end++
			}
			for track := range media.TrackSet(held.saved[start]).All() {
				spans = append(spans, span{first: Slot{held.number*blockSize + uint64(start), track}, count: uint64(end - start), epoch: savedEpoch})
			}
		}
	}
	for _, pending := range l.pending.all() {
		if record := pending.export(); record.Saved || !record.IsEntry() {
			spans = append(spans, describeRecord(&record))
		}
	}
	return mergeSpans(spans)
}

// lacks reports whether the replica has no copy of slot that replaces the one in source.
func (l *slotLog) lacks(source *span, slot Slot) bool {
	if slot.Index < l.floor || l.isSaved(slot) {
		return false
	}
	if pending := l.pending.get(slot); pending != nil && pending.flushed && (pending.Saved || pending.Epoch >= source.epoch) {
		return false
	}
	// A tentative copy under another entry than the saved one was never saved.
	return source.epoch == savedEpoch || l.getTerm(slot.Index) == 0 || l.getTerm(slot.Index) == source.term
}

// isMissing reports whether the replica's replica index may have accepted a record in slot,
// in minEpoch or later, of which the replica has no copy.
func (l *slotLog) isMissing(slot Slot, minEpoch uint64) bool {
	return slices.ContainsFunc(l.missing, func(source span) bool {
		return source.contains(slot) && source.epoch >= minEpoch && l.lacks(&source, slot)
	})
}

// pruneMissing removes the slots that have been copied or have expired from l.missing.
func (l *slotLog) pruneMissing() { l.missing = l.selectLacking(l.missing) }

// selectLacking returns the slots of spans that the replica lacks.
func (l *slotLog) selectLacking(spans []span) (remaining []span) {
	for _, source := range spans {
		rest := source
		rest.count = 0
		for slot := (Slot{max(source.first.Index, l.floor), source.first.Track}); slot.Index <= source.getEnd(); slot.Index++ {
			if slot.Index < source.getEnd() && l.lacks(&source, slot) {
				rest.count++
			} else if rest.count > 0 {
				rest.first.Index = slot.Index - rest.count
				remaining, rest.count = append(remaining, rest), 0
			}
		}
	}
	return remaining
}

// setDamaged forgets the copy of slot, which is then missing.
func (l *slotLog) setDamaged(slot Slot) {
	lost := Record{Slot: slot, Saved: true}
	if l.isSaved(slot) {
		l.getBlock(slot.Index).saved[slot.Index%blockSize] &^= 1 << slot.Track
	} else if pending := l.pending.get(slot); pending != nil {
		lost = pending.export()
	}
	l.pending.delete(slot)
	l.missing = mergeSpans(append(l.missing, describeRecord(&lost)))
}

// requireSavedCopies makes the slots that no origin will decide missing until a saved copy is found:
// the tentative entries before the top, and in a sealed stream every tentative or missing slot.
func (l *slotLog) requireSavedCopies(isSealed bool) {
	for slot := range l.pending.all() {
		if isSealed || slot.IsEntry() && slot.Index < l.getNextIndex() {
			l.missing = append(l.missing, span{first: slot, count: 1, epoch: savedEpoch})
		}
	}
	for position := 0; isSealed && position < len(l.missing); position++ {
		l.missing[position].epoch, l.missing[position].term = savedEpoch, 0
	}
	l.missing = mergeSpans(l.missing)
}

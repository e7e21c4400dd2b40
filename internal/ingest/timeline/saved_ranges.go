package timeline

import (
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// savedRange is a saved frameRange. A track keeps hundreds, so it has no pointer for the garbage collector to follow.
type savedRange struct {
	first, index, hash uint64
	// savedAt is in microseconds since 1970.
	savedAt int64
	count   uint32
	track   media.Track
}

// savedRanges are in the order of their first frames.
type savedRanges []savedRange

func (r savedRanges) countUpTo(number uint64) int {
	if len(r) == 0 || r[len(r)-1].first <= number {
		return len(r)
	}
	return sort.Search(len(r), func(index int) bool { return r[index].first > number })
}

func (r *savedRanges) add(added *frameRange) {
	*r = slices.Insert(*r, r.countUpTo(added.first), savedRange{
		first: added.first, count: uint32(added.count), track: added.slot.track, index: added.slot.index, hash: added.hash, savedAt: added.changedAt.UnixMicro(),
	})
}

// removeBefore forgets the ranges that were saved before end.
func (r *savedRanges) removeBefore(end time.Time) {
	*r = slices.DeleteFunc(*r, func(saved savedRange) bool { return saved.savedAt < end.UnixMicro() })
}

// expand returns r, which is of owner, as a frameRange.
func (r savedRange) expand(owner *input) *frameRange {
	return &frameRange{input: owner, slot: slot{r.track, r.index}, first: r.first, count: int(r.count), isSaved: true, hash: r.hash}
}

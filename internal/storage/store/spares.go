package store

import "slices"

// A write into blocks that a file already has needs no allocation, and its flush no commit of the file system's journal.

// maxSpareCount covers the segments that a log fills between two expiries.
const maxSpareCount = 3

// keepSpares adds expired to l.spares, and returns the segments to delete instead: all, unless the log is being written. It requires l.mutex.
func (l *partLog) keepSpares(expired []*segment) (surplus []*segment) {
	candidates := slices.Concat(l.spares, expired)
	surplusCount := len(candidates)
	for _, stored := range l.segments {
		if stored.isActive.Load() {
			surplusCount = max(len(candidates)-maxSpareCount, 0)
		}
	}
	l.spares = candidates[surplusCount:]
	return candidates[:surplusCount]
}

// takeSpare returns nil if there is none.
func (l *partLog) takeSpare() (spare *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spares) > 0 {
		spare, l.spares = l.spares[0], l.spares[1:]
	}
	return spare
}

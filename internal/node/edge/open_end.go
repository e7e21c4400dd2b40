package edge

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
)

// findUnknownEnd returns the sequence before which only a silent replica may have further
// events from fromSequence on, or 0. entries are from ingest.ListEventEntries.
func findUnknownEnd(entries []media.IndexEntry, fromSequence uint64) (end uint64) {
	for position := range entries {
		if entry := &entries[position]; ingest.IsOpenEnd(entry) && entry.Index >= fromSequence && (end == 0 || entry.Index < end) {
			end = entry.Index + 1
		}
	}
	return end
}

// splitAtOpenEnd returns the result of findUnknownEnd, and the entries before it.
func splitAtOpenEnd(entries []media.IndexEntry, fromSequence uint64) (_ []media.IndexEntry, unknownEnd uint64) {
	if unknownEnd = findUnknownEnd(entries, fromSequence); unknownEnd == 0 {
		return entries, 0
	}
	return slices.DeleteFunc(entries, func(entry media.IndexEntry) bool { return entry.Index >= unknownEnd }), unknownEnd
}

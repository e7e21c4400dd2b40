package replica

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A generation has an open end while too few of its replicas know their history: a silent one may have further
// entries. A scan can still read up to the last entry of the others, since it fails at any slot that they cannot decide.

type openEndsKey struct{}

// AllowOpenEnds returns a context in which ScanIndex passes over the open end of a generation that has
// a successor, and a function that lists those generations. Use the context for one scan at a time.
func AllowOpenEnds(ctx context.Context) (_ context.Context, listGenerations func() []uint32) {
	generations := new([]uint32)
	return context.WithValue(ctx, openEndsKey{}, generations), func() []uint32 { return *generations }
}

// hasEntryAfter reports whether an answer has an entry at which a scan until to ends. A zero to is no limit.
func hasEntryAfter(answers []*indexRange, to time.Time) bool {
	return !to.IsZero() && slices.ContainsFunc(answers, func(answer *indexRange) bool { return answer.TopCaptureTime.Sub(to) >= maxCaptureReordering })
}

// findFirstUnproven returns the first index of generation that no answer shows to be before the requested range.
func findFirstUnproven(answers []*indexRange, generation uint32) uint64 {
	first := media.FirstIndex(generation)
	for _, answer := range answers {
		first = max(first, answer.OlderEnd, answer.ExpiredEnd)
	}
	return first
}

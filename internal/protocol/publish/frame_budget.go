package publish

import (
	"fmt"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/media"
)

// MaxIncompleteBytes fits the largest frame of every rendition of a host and of its successor.
const MaxIncompleteBytes = 2 * media.MaxRenditions * MaxVideoFrameSize

// FrameBudget limits the sizes of the incomplete frames of several Readers to MaxIncompleteBytes. The zero value is ready to use.
type FrameBudget struct{ reservedBytes atomic.Int64 }

// ShareBudget makes a read fail that starts a frame beyond budget. The caller calls release after the last read.
func (r *Reader) ShareBudget(budget *FrameBudget) (release func()) {
	r.budget = budget
	return func() {
		for track := range r.reservedBytes {
			_ = r.reserveFrame(media.Track(track), 0) // A size of 0 always fits.
		}
	}
}

// reserveFrame replaces the size of the incomplete frame of track.
func (r *Reader) reserveFrame(track media.Track, size int) error {
	change := size - r.reservedBytes[track]
	if r.budget == nil || change == 0 {
		return nil
	}
	r.reservedBytes[track] = size
	if total := r.budget.reservedBytes.Add(int64(change)); change > 0 && total > MaxIncompleteBytes {
		return fmt.Errorf("the channel's incomplete frames would take %d bytes, expected at most %d", total, MaxIncompleteBytes)
	}
	return nil
}

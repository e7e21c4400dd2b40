package timeline

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// Entries and audio have their own log and priority, so they can be saved while no video is, as when both followers' disks are full.

// maxUnsavedVideoEntries, which take 3 s, may be saved after the append of a video part while neither it nor a later one is.
const maxUnsavedVideoEntries = 15

// unsavedVideo detects that state. It counts saved entries and not time, so the loss of a quorum is no such state.
type unsavedVideo struct {
	// parts has those that were appended after the newest saved one. It omits all but one of the overdue ones.
	parts           []appendedPart
	savedEntryCount int
	hasSavedPart    bool
}

type appendedPart struct {
	index           uint64
	savedEntryCount int
}

func (v *unsavedVideo) noteAppended(index uint64) {
	for v.isPartOverdue(1) {
		v.parts = v.parts[1:]
	}
	v.parts = append(v.parts, appendedPart{index, v.savedEntryCount})
}

func (v *unsavedVideo) noteSaved(notice media.SaveNotice) {
	if notice.Track == media.TrackIndex {
		v.savedEntryCount++
	} else if notice.Track.IsVideo() {
		count := len(v.parts)
		v.parts = slices.DeleteFunc(v.parts, func(part appendedPart) bool { return part.index <= notice.Index })
		v.hasSavedPart = v.hasSavedPart || len(v.parts) < count
	}
}

func (v *unsavedVideo) isPartOverdue(position int) bool {
	return position < len(v.parts) && v.savedEntryCount-v.parts[position].savedEntryCount > maxUnsavedVideoEntries
}

// isStalled takes the latest entry, which may be nil. A new origin keeps the state of that entry until it can tell.
func (v *unsavedVideo) isStalled(last *media.IndexEntry) bool {
	return v.isPartOverdue(0) || last != nil && last.IsShed && !v.hasSavedPart && v.savedEntryCount <= 2*maxUnsavedVideoEntries
}

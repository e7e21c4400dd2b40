package hls

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// partHoldBack is how far from the end a player that reads parts may start.
	partHoldBack = 650 * time.Millisecond
	// minStartPart is the first part of a segment from which video.js does not go
	// back to the keyframe. It repeats the initialization section after its first
	// part, which discards the pictures up to the next keyframe. If it has shown
	// one by then, it stalls for 3 s.
	minStartPart = 2
)

// StartsDependentSegment reports whether entry starts a segment without a
// keyframe in the highest rendition that is present.
func StartsDependentSegment(entry *media.IndexEntry) bool {
	position := slices.IndexFunc(entry.Tracks, func(track media.TrackEntry) bool { return track.Track.IsVideo() && track.Present })
	return entry.PartInSegment == 0 && position >= 0 && !entry.Tracks[position].Keyframe
}

// findStartOffset returns the TIME-OFFSET of EXT-X-START: the latest time that
// is partHoldBack from the end of window and in a segment that starts with a
// keyframe. Players look for a keyframe only in the segment in which they start.
func findStartOffset(window []*media.IndexEntry) (offset time.Duration, found bool) {
	last := window[len(window)-1]
	if last.EndOfShow || listTracks(last).Without(media.TrackAudio) == 0 {
		return 0, false
	}
	isDependent := false
	for _, entry := range window {
		if entry.PartInSegment == 0 {
			isDependent = StartsDependentSegment(entry)
		}
		if middle := entry.Start + entry.Duration/2; !isDependent && entry.PartInSegment >= minStartPart && middle <= last.End()-partHoldBack {
			offset, found = middle-window[0].Start, true
		}
	}
	return offset, found
}

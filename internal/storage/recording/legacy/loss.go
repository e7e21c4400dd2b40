package legacy

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// findLosses returns the indexes of the records in scanned before which the host's media is missing from the log.
func findLosses(scanned []*media.IndexRecord) map[uint64]bool {
	followsLoss := map[uint64]bool{}
	for index := 1; index < len(scanned); index++ {
		if previous, next := scanned[index-1], scanned[index]; lacksEntries(previous, next) || truncatesSession(previous, next) {
			followsLoss[next.Entry.Index] = true
		}
	}
	return followsLoss
}

// truncatesSession reports whether the generation of previous ends while its host is sending, and next, which is
// later, does not continue that session. Nothing then records when the host stopped.
func truncatesSession(previous, next *media.IndexRecord) bool {
	last := &previous.Entry
	return media.GenerationOf(last.Index) != media.GenerationOf(next.Entry.Index) && !last.EndOfShow &&
		next.Entry.CaptureTime.After(getEndTime(last)) && findSession(previous) != findSession(next) &&
		slices.ContainsFunc(last.Tracks, func(track media.TrackEntry) bool { return findFrameEnd(previous, track.Track) > 0 })
}

// lacksEntries reports whether the log lacks entries or frames from just before next, which follows previous in
// a scan. At the end of a generation, a loss leaves no hole in the indexes, so the host's frame numbers show it.
func lacksEntries(previous, next *media.IndexRecord) bool {
	distance := next.Entry.CaptureTime.Sub(getEndTime(&previous.Entry))
	if next.Entry.Index > media.FirstIndex(media.GenerationOf(next.Entry.Index)) {
		// After a backward step of the capture clock, a scan's range can also leave out indexes.
		return next.Entry.Index > previous.Entry.Index+1 && distance > 0
	}
	// The audio decides if next has any, because a host discards video first.
	for _, track := range next.Entry.Tracks {
		var counted partFrames
		if findSession(previous) == findSession(next) {
			counted = findPartFrames(previous, track.Track)
		}
		if frames := findPartFrames(next, track.Track); frames.count > 0 {
			return distance >= minOutage && frames.first > counted.first+uint64(counted.count)
		}
	}
	return false
}

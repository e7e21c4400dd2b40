package recording

import (
	"slices"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// findLosses returns the indexes of the records in scanned before which the host's media is missing from the log.
func findLosses(scanned []*media.IndexRecord) map[uint64]bool {
	followsLoss := map[uint64]bool{}
	for index := 1; index < len(scanned); index++ {
		if previous, next := scanned[index-1], scanned[index]; replica.FollowsLoss(previous, next) || truncatesSession(previous, next) {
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
		next.Entry.CaptureTime.After(getEndTime(last)) && timeline.FindSession(previous) != timeline.FindSession(next) &&
		slices.ContainsFunc(last.Tracks, func(track media.TrackEntry) bool { return timeline.FindFrameEnd(previous, track.Track) > 0 })
}

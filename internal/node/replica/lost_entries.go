package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// minLostDuration exceeds the time by which an audio frame can outlast its entry.
const minLostDuration = 100 * time.Millisecond

// FollowsLoss reports whether the log lacks entries or frames from just before next, which follows previous in
// a scan. At the end of a generation, a loss leaves no hole in the indexes, so the host's frame numbers show it.
func FollowsLoss(previous, next *media.IndexRecord) bool {
	distance := next.Entry.CaptureTime.Sub(previous.Entry.CaptureTime) - previous.Entry.Duration
	if next.Entry.Index > media.FirstIndex(media.GenerationOf(next.Entry.Index)) {
		// After a backward step of the capture clock, a scan's range can also leave out indexes.
		return next.Entry.Index > previous.Entry.Index+1 && distance > 0
	}
	// Frames from before the end of previous can be in late parts, which the index does not number.
	return distance >= minLostDuration && SkipsFrames(previous, next)
}

// SkipsFrames reports whether the session of next has earlier frames that previous, which may be nil, does not count.
// The audio decides if next has any, because a host discards video first.
func SkipsFrames(previous, next *media.IndexRecord) bool {
	for _, track := range next.Entry.Tracks {
		var counted timeline.PartFrames
		if previous != nil && timeline.FindSession(previous) == timeline.FindSession(next) {
			counted = timeline.FindPartFrames(previous, track.Track)
		}
		if frames := timeline.FindPartFrames(next, track.Track); frames.Count > 0 {
			return frames.First > counted.First+uint64(counted.Count)
		}
	}
	return false
}

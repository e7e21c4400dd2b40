package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// minLostDuration exceeds the time by which an audio frame can outlast its entry.
	minLostDuration = 100 * time.Millisecond
	// MinOverflowDelay is just below the age at which a host discards unacknowledged frames.
	MinOverflowDelay = 5*time.Minute - 10*time.Second
)

// FollowsLoss reports whether the log lacks entries or frames from just before next, which follows previous in
// a scan. At the end of a generation, a loss leaves no hole in the indexes, so the host's frame numbers show it.
func FollowsLoss(previous, next *media.IndexRecord) bool {
	distance := next.Entry.CaptureTime.Sub(previous.Entry.CaptureTime) - previous.Entry.Duration
	if next.Entry.Index > media.FirstIndex(media.GenerationOf(next.Entry.Index)) {
		// After a backward step of the capture clock, a scan's range can also leave out indexes.
		return next.Entry.Index > previous.Entry.Index+1 && distance > 0
	}
	// Frames from before the end of previous can be in late parts, which the index does not number.
	return distance >= minLostDuration && SkipsFrames(previous, next) && !followsOverflow(previous, next)
}

// followsOverflow reports whether the host's oldest frame at next, which starts a generation, was
// about to expire. The host has then discarded the missing frames before an origin could save them.
func followsOverflow(previous, next *media.IndexRecord) bool {
	track := next.Entry.Tracks[0]
	resumed, counted := timeline.FindPartFrames(next, track.Track), findCountedFrames(previous, next, track.Track)
	frameDuration, start := media.TicksToDuration(media.AudioFrameSamples, track.Timescale), media.GetSessionStart(next.FindSession())
	if track.Track.IsVideo() {
		frameDuration = previous.Entry.Duration / time.Duration(max(counted.Count, 1))
	}
	if previous.FindSession() == next.FindSession() {
		start = previous.Entry.CaptureTime.Add(previous.Entry.Duration)
	}
	skippedCount := int64(resumed.FirstUnacknowledged - counted.First - uint64(counted.Count))
	return skippedCount > 0 && next.Entry.CaptureTime.Sub(start)-time.Duration(skippedCount)*frameDuration >= MinOverflowDelay
}

func findCountedFrames(previous, next *media.IndexRecord, track media.Track) timeline.PartFrames {
	if previous == nil || previous.FindSession() != next.FindSession() {
		return timeline.PartFrames{}
	}
	return timeline.FindPartFrames(previous, track)
}

// SkipsFrames reports whether the session of next has earlier frames that previous, which may be nil, does not count.
// The audio decides if next has any, because a host discards video first.
func SkipsFrames(previous, next *media.IndexRecord) bool {
	_, err := next.DecodeOriginState()
	// The host sends the frames before a generation's first entry later, as far as they are unacknowledged.
	statesUnacknowledged := err == nil && next.Entry.Index == media.FirstIndex(media.GenerationOf(next.Entry.Index))
	for _, track := range next.Entry.Tracks {
		frames, counted := timeline.FindPartFrames(next, track.Track), findCountedFrames(previous, next, track.Track)
		if statesUnacknowledged {
			return frames.FirstUnacknowledged > counted.First+uint64(counted.Count)
		} else if frames.Count > 0 {
			return frames.First > counted.First+uint64(counted.Count)
		}
	}
	return false
}

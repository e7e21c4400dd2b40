package recording

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/timeline"
)

// A host resends to a new generation every frame that is not acknowledged, and
// the previous generation may have saved some of them. The file overlays the two
// timelines by the host's decode times. Each track has the previous generation up
// to its last saved part, and the new one from there.

const (
	// edgeTolerance covers the difference between the edges of an entry and of its audio.
	edgeTolerance = 25 * time.Millisecond
	// maxCaptureError is how far decode times and capture times may disagree
	// across a change of generation, unless the host's timestamps have jumped.
	maxCaptureError = 1500 * time.Millisecond
	// frameTolerance covers the rounding of timestamps.
	frameTolerance = 3 * time.Millisecond
)

// overlap is a track's state around a change of generation.
type overlap struct {
	// deferred are the latest records, which have no saved part and which the next generation covers.
	deferred []*media.IndexRecord
	// isRepeating is set while the parts of a new generation start before the end of the track.
	isRepeating bool
}

// findResentPosition returns the position of next on the timeline of previous,
// if next starts a generation and resumes the same session without a gap.
func findResentPosition(previous, next *media.IndexRecord) (position time.Duration, found bool) {
	if media.GenerationOf(previous.Entry.Index) == media.GenerationOf(next.Entry.Index) {
		return 0, false
	}
	previousSession, previousTime := timeline.FindHostTime(previous)
	nextSession, nextTime := timeline.FindHostTime(next)
	distance := nextTime - previousTime
	return previous.Entry.Start + distance, nextSession != 0 && nextSession == previousSession &&
		distance < previous.Entry.Duration+edgeTolerance && (next.Entry.CaptureTime.Sub(previous.Entry.CaptureTime)-distance).Abs() < maxCaptureError
}

// findResentRanges returns fileWriter.resentFrom for records.
func findResentRanges(records []*media.IndexRecord) map[uint32]time.Duration {
	resentFrom := map[uint32]time.Duration{}
	for index, next := range records[1:] {
		if position, found := findResentPosition(records[index], next); found {
			resentFrom[media.GenerationOf(records[index].Entry.Index)] = position
		}
	}
	return resentFrom
}

// appendOrDeferPart writes filler for a range that the next generation covers
// only if this generation has a later part.
func (w *fileWriter) appendOrDeferPart(record *media.IndexRecord, track *trackWriter, payload []byte) error {
	entry := &record.Entry
	if from, found := w.resentFrom[media.GenerationOf(entry.Index)]; found && len(payload) == 0 && entry.Start+edgeTolerance > from {
		track.deferred = append(track.deferred, record)
		return nil
	}
	for _, deferred := range track.deferred {
		if err := w.appendOrHoldPart(deferred, track, nil); err != nil {
			return err
		}
	}
	track.deferred = nil
	return w.appendOrHoldPart(record, track, payload)
}

// dropRepeatedFrames returns the frames of record that the track does not have. It
// clears t.isRepeating if there are any, or if record's filler starts after the track's end.
func (t *trackWriter) dropRepeatedFrames(record *media.IndexRecord, frames []media.Frame, shiftTicks int64) []media.Frame {
	endTicks, tolerance := t.endTicks-shiftTicks, media.DurationToTicks(frameTolerance, t.timescale)
	if len(frames) == 0 {
		t.isRepeating = media.DurationToTicks(record.Entry.Start+edgeTolerance, t.timescale) < endTicks
		return nil
	}
	if frameEnd := timeline.FindFrameEnd(record, t.config.Track); frameEnd != 0 && t.frameEnd != 0 {
		newCount := int(max(frameEnd, t.frameEnd) - t.frameEnd)
		t.isDecodable = t.isDecodable && newCount <= len(frames)
		frames = frames[max(0, len(frames)-newCount):]
	} else {
		// Without frame numbers, the first frame that is kept may depend on one that is not.
		frames, t.isDecodable = slices.DeleteFunc(frames, func(frame media.Frame) bool { return frame.DecodeTime < endTicks-tolerance }), false
	}
	if t.isRepeating = len(frames) == 0; !t.isRepeating && t.config.Track.IsVideo() {
		// The origin has moved a part's first frame to the start of the part.
		excess := min(max(endTicks-frames[0].DecodeTime, 0), frames[0].Duration-1)
		frames[0].DecodeTime, frames[0].Duration = frames[0].DecodeTime+excess, frames[0].Duration-excess
		frames[0].CompositionOffset -= excess
	}
	return frames
}

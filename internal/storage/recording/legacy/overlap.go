package legacy

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// A host resends to a new generation every frame that is not acknowledged, and
// the previous generation may have saved any of them. The file overlays the two
// timelines by the host's decode times, and takes each frame from the latest
// generation that has it.

const (
	// edgeTolerance covers the difference between the edges of an entry and of its audio.
	edgeTolerance = 25 * time.Millisecond
	// maxCaptureError is how far decode times and capture times may disagree
	// across a change of generation, unless the host's timestamps have jumped.
	maxCaptureError = 1500 * time.Millisecond
	// maxCaptureCorrection is how far the capture times of entries with one mapping may be from it.
	maxCaptureCorrection = 100 * time.Millisecond
	// maxDiscontinuitySkew bounds the time that a deferred discontinuity adds to the timeline, which is the rest of an entry.
	maxDiscontinuitySkew = media.MaxPartDuration + maxCaptureCorrection
	// maxTrackLag is the longest constant lag of a track for which the origin waited.
	maxTrackLag = 3 * time.Second
	// frameTolerance covers the rounding of timestamps.
	frameTolerance = 3 * time.Millisecond
)

// findResentPosition returns the position of next on the timeline of previous,
// if next starts a generation and resumes the same session without a gap.
func findResentPosition(previous, next *media.IndexRecord) (position time.Duration, found bool) {
	if media.GenerationOf(previous.Entry.Index) == media.GenerationOf(next.Entry.Index) {
		return 0, false
	}
	previousSession, previousTime := findHostTime(previous)
	nextSession, nextTime := findHostTime(next)
	distance := nextTime - previousTime
	hasGap := distance >= previous.Entry.Duration+edgeTolerance && slices.ContainsFunc(next.Entry.Tracks, func(track media.TrackEntry) bool {
		last := findPartFrames(previous, track.Track)
		return findPartFrames(next, track.Track).first > last.first+uint64(last.count)
	})
	// A later capture time means a pause. An earlier one means a jump of the timestamps, or a host that is faster than real time.
	captureError := next.Entry.CaptureTime.Sub(previous.Entry.CaptureTime) - distance
	hasDiscontinuity := captureError >= maxCaptureError || captureError <= -maxCaptureError && !startsWithin(previous, next, distance)
	return previous.Entry.Start + distance, nextSession != 0 && nextSession == previousSession && !hasGap && !hasDiscontinuity
}

// startsWithin reports whether next starts within previous or at its end, both by distance and by the frame numbers of a track.
func startsWithin(previous, next *media.IndexRecord, distance time.Duration) bool {
	return distance.Abs() < previous.Entry.Duration+edgeTolerance && slices.ContainsFunc(next.Entry.Tracks, func(track media.TrackEntry) bool {
		earlier, later := findPartFrames(previous, track.Track), findPartFrames(next, track.Track)
		return earlier.count > 0 && later.count > 0 && later.first >= earlier.first && later.first <= earlier.first+uint64(earlier.count)
	})
}

// findResentStart returns the start in the file of next, which begins a generation or follows a discontinuity, if
// it continues the host's frames of one of earlier. A resend can span discontinuities, so that need not be the last one.
func findResentStart(earlier []fileRecord, next *media.IndexRecord, scanned []*media.IndexRecord) (start time.Duration, found bool) {
	var minError time.Duration
	for index, candidate := range slices.Backward(earlier) {
		distance := next.Entry.CaptureTime.Sub(candidate.Entry.CaptureTime)
		if distance > maxCaptureError && index < len(earlier)-1 {
			break
		}
		// After a small jump of the timestamps, several mappings are plausible, and the capture times decide.
		position, isResent := findResentPosition(candidate.IndexRecord, next)
		if mappingError := (position - candidate.Entry.Start - distance).Abs(); isResent && (!found || mappingError < minError-maxCaptureCorrection) {
			start, found, minError = position+candidate.shift, true, mappingError
		}
	}
	if !found {
		return findStartInBacklog(earlier, next, scanned)
	}
	return start, true
}

// findStartInBacklog returns the start in the file of next, if it was captured during a hold entry of its
// session in earlier. That origin has saved the frames after a jump of the timestamps at their capture times.
func findStartInBacklog(earlier []fileRecord, next *media.IndexRecord, scanned []*media.IndexRecord) (start time.Duration, found bool) {
	session, _ := findHostTime(next)
	for _, hold := range slices.Backward(earlier) {
		if distance := next.Entry.CaptureTime.Sub(hold.Entry.CaptureTime); distance >= 0 {
			return hold.getStart() + distance, hold.Entry.Hold && distance < hold.Entry.Duration+edgeTolerance && session != 0 && len(next.Entry.Tracks) > 0 &&
				findSession(hold.IndexRecord) == session && isCapturedInRealTime(scanned, hold.IndexRecord, next)
		}
	}
	return 0, false
}

// isCapturedInRealTime reports whether the session's frames from previous to next fit between their capture times.
// It does not after a burst or a backward step of the clock, where equal capture times are different frames.
func isCapturedInRealTime(scanned []*media.IndexRecord, previous, next *media.IndexRecord) bool {
	// The first track with frames from next on is the audio, if the host sends any.
	position := slices.IndexFunc(next.Entry.Tracks, func(track media.TrackEntry) bool {
		return slices.ContainsFunc(scanned, func(record *media.IndexRecord) bool {
			return record.Entry.Index >= next.Entry.Index && findSession(record) == findSession(next) && findFrameEnd(record, track.Track) > 0
		})
	})
	track := next.Entry.Tracks[max(position, 0)]
	var first *media.IndexRecord
	for _, record := range scanned {
		frames := findPartFrames(record, track.Track)
		switch {
		case findSession(record) != findSession(next):
		case record.Entry.Index <= previous.Entry.Index && (first == nil || frames.count > 0):
			first = record
		case record.Entry.Index >= next.Entry.Index && first != nil && frames.count > 0:
			minInterval := record.Entry.Duration / time.Duration(frames.count+1)
			if track.Track == media.TrackAudio {
				minInterval = media.TicksToDuration(media.AudioFrameSamples, track.Timescale)
			}
			frameCount := int64(frames.first) - int64(findPartFrames(first, track.Track).first)
			return frameCount >= 0 && time.Duration(frameCount)*minInterval < record.Entry.CaptureTime.Sub(first.Entry.CaptureTime)+maxCaptureError
		}
	}
	return false
}

// getOverlapWindow returns the greatest distance between the starts of r and of a record with the same
// frame, which can be in the part before or after that of its decode time, or later by its track's lag or its delay.
func (r fileRecord) getOverlapWindow() time.Duration {
	return max(maxTrackLag, r.videoDelay) + 3*media.MaxPartDuration
}

// measureVideoDelays sets videoDelay, which the index does not state. It reads the video
// from the start of each overlap to the first part whose pictures no other generation can have.
func (e *Export) measureVideoDelays(ctx context.Context) error {
	for index := 0; index < len(e.records) && e.selection.Rendition.IsVideo(); index++ {
		if len(listOverlapping(e.records, index)) == 0 {
			continue
		}
		for parts, err := range e.readVideoParts(ctx, listIndexRecords(e.records[index:])) {
			if errors.Is(err, source.ErrRemoved) {
				break
			} else if err != nil {
				return err
			}
			run := frameRun{record: e.records[index], timescale: media.VideoTimescale}
			if run.frames, err = media.DecodeFrames(nil, parts[0].Payload); err != nil {
				return err
			}
			if len(run.frames) > 0 && !findPartFrames(run.record.IndexRecord, e.selection.Rendition).isRepeat {
				if raiseVideoDelay(e.records[:index+1], run.record.getStart()-run.getStart()); len(listOverlapping(e.records, index)) == 0 {
					break
				}
			}
			index++
		}
	}
	return nil
}

// raiseVideoDelay applies delay to the last of records, and to those in its overlap window.
func raiseVideoDelay(records []fileRecord, delay time.Duration) {
	last := &records[len(records)-1]
	for index := len(records) - 1; index >= 0 && last.getStart()-records[index].getStart() <= last.getOverlapWindow(); index-- {
		records[index].videoDelay = max(records[index].videoDelay, delay)
	}
}

// listOverlapping returns the indexes of the records of other generations that may share frames with records[index].
func listOverlapping(records []fileRecord, index int) (indexes []int) {
	for _, step := range []int{-1, 1} {
		for other := index + step; other >= 0 && other < len(records); other += step {
			distance := (records[other].getStart() - records[index].getStart()).Abs()
			if distance > records[index].getOverlapWindow() || !records[max(other, other-step)].offAirSince.IsZero() {
				break
			} else if records[other].getGeneration() != records[index].getGeneration() && distance <= records[other].getOverlapWindow() {
				indexes = append(indexes, other)
			}
		}
	}
	return indexes
}

// subtractRuns returns the ranges of r that none of others supersedes. All are whole parts.
func (r *frameRun) subtractRuns(others []*frameRun) (remaining []*frameRun) {
	start := 0
	for end := 0; end <= len(r.frames); end++ {
		if end < len(r.frames) && !slices.ContainsFunc(others, func(other *frameRun) bool { return other.supersedesFrame(r, end) }) {
			continue
		}
		if start < end {
			run := *r
			run.frames, run.firstNumber, run.startsPart = r.frames[start:end], r.firstNumber+uint64(start), start == 0
			remaining = append(remaining, &run)
		}
		start = end + 1
	}
	return remaining
}

// measureSkew returns how much later in the file r has a frame than other has the same one. It is 0 unless one is in an entry from before
// a deferred discontinuity: the later generation is laid out by the entries after that discontinuity, and the discontinuity has moved those relative to capture time.
func (r *frameRun) measureSkew(other *frameRun) time.Duration {
	if r.record.getGeneration() < other.record.getGeneration() {
		return -other.measureSkew(r)
	}
	_, hostTime := findHostTime(r.record.IndexRecord)
	_, otherHostTime := findHostTime(other.record.IndexRecord)
	distance := r.record.getStart() - other.record.getStart()
	skew := distance - r.record.Entry.CaptureTime.Sub(other.record.Entry.CaptureTime)
	hasSameMapping := (hostTime - otherHostTime - distance).Abs() < frameTolerance
	if r.session != other.session || hasSameMapping || skew.Abs() < frameTolerance || skew.Abs() > maxDiscontinuitySkew {
		return 0
	}
	return skew
}

// supersedesFrame reports whether the file takes r in place of frame index of other.
func (r *frameRun) supersedesFrame(other *frameRun, index int) bool {
	frame, isLater := other.frames[index], r.record.getGeneration() > other.record.getGeneration()
	// A skew follows from capture times, which are too inexact to identify a frame without its data.
	skew := r.measureSkew(other)
	if r.silentFrame == nil {
		return isLater && slices.ContainsFunc(r.frames, func(candidate media.Frame) bool {
			// Around a discontinuity, the two origins may put a frame at different positions.
			return skew == 0 && (r.getPresentationTime(candidate)-other.getPresentationTime(frame)).Abs() < frameTolerance ||
				r.getCaptureTime(candidate).Sub(other.getCaptureTime(frame)).Abs() < edgeTolerance && bytes.Equal(candidate.Data, frame.Data)
		})
	}
	// Each origin aligns audio to its own grid, and pads its parts with silence.
	start, duration := other.getPresentationTime(frame)+skew, media.TicksToDuration(frame.Duration, other.timescale)
	isWithin := func(frames []media.Frame, margin time.Duration) bool {
		return len(frames) > 0 && start >= r.getPresentationTime(frames[0])-margin && start < r.getPresentationTime(frames[len(frames)-1])+margin
	}
	first, end := r.findUnpaddedRange()
	if otherFirst, otherEnd := other.findUnpaddedRange(); index < otherFirst || index >= otherEnd {
		return isWithin(r.frames[first:end], duration/2) || isLater && isWithin(r.frames, duration/2)
	}
	maxDistance := 2 * duration
	if skew != 0 || bitstream.HasADTSHeader(frame.Data) {
		// The frame is in a hold entry, and the later generation may be laid out by a mapping from after the hold.
		maxDistance += maxCaptureCorrection
	}
	return isLater && (skew == 0 && isWithin(r.frames[first:end], -duration/2) || slices.ContainsFunc(r.frames[first:end], func(candidate media.Frame) bool {
		return (r.getPresentationTime(candidate)-start).Abs() < maxDistance && isSameAudio(candidate.Data, frame.Data)
	}))
}

// isSameAudio ignores the ADTS header of a frame whose entry does not state its format.
func isSameAudio(a, b []byte) bool {
	trimHeader := func(data []byte) []byte {
		if bitstream.HasADTSHeader(data) {
			return data[bitstream.ADTSHeaderSize:]
		}
		return data
	}
	return bytes.Equal(trimHeader(a), trimHeader(b))
}

// findUnpaddedRange returns the range of r.frames without the silence at either end.
func (r *frameRun) findUnpaddedRange() (first, end int) {
	for end = len(r.frames); end > 0 && isSameAudio(r.frames[end-1].Data, r.silentFrame); {
		end--
	}
	for first < end && isSameAudio(r.frames[first].Data, r.silentFrame) {
		first++
	}
	return first, end
}

package recording

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

const (
	// fragmentDuration is the length at which a fragment of filler or late frames ends. A part is one fragment.
	fragmentDuration = 200 * time.Millisecond
	// A picture lasts until the next one for up to three times the previous frame interval, within these limits. A longer wait is a gap.
	minStillDuration = time.Second
	maxStillDuration = 10 * time.Second
	// defaultFrameInterval is the duration of a picture that has no neighbour.
	defaultFrameInterval = time.Second / 30
)

// trackWriter turns one track's frames into fragments, and covers the time between them.
type trackWriter struct {
	*mp4file.Track
	timeline *timelineWriter
	frames   cursor[*source.Frame]
	// last is the latest frame, and lastPosition its position.
	last         *source.Frame
	lastPosition time.Duration
	// minTicks is after the decode time of the latest picture.
	minTicks int64
	// isDecodable reports that the track ends with last, and isInGap that it ends with reported filler.
	isDecodable, isInGap bool
	// fragment has the samples that are not written yet, in ticks of timescale. They end at endTicks.
	fragment   []media.Frame
	isFiller   bool
	timescale  uint32
	endTicks   int64
	slateCount uint64
	// precedesLoss is true if frames are lost between the track's last one in the range and its next one.
	precedesLoss bool
	// finalPause is the time between those two frames.
	finalPause time.Duration
	// startsInGap is true if the range starts long after the track's previous frame.
	startsInGap bool
	// isDerived is true if a transcoder has made all frames of the track.
	isDerived bool
	// isComplete is true once the track needs no more filler.
	isComplete bool
}

func (t *trackWriter) toTicks(position time.Duration) int64 {
	return media.DurationToTicks(position, t.timescale)
}

func (t *trackWriter) toDuration(ticks int64) time.Duration {
	return media.TicksToDuration(ticks, t.timescale)
}

func (t *trackWriter) getEnd() time.Duration { return t.toDuration(t.endTicks) }

// getMinPosition returns the earliest position of a frame that continues the track.
func (t *trackWriter) getMinPosition() time.Duration {
	if t.Audio != nil {
		return t.toDuration(t.endTicks - 2*media.AudioFrameSamples)
	} else if t.last == nil {
		return 0
	}
	// An origin of an earlier release has moved the first picture of each part to the part's start.
	return t.lastPosition - media.MaxPartDuration
}

// getRestartPosition returns the earliest position of the next frame if it is on another clock. Presentation times must also rise.
func (t *trackWriter) getRestartPosition() time.Duration {
	if t.flush(); t.Audio == nil && t.endTicks > 0 && t.frames.next.Keyframe {
		return max(t.getEnd(), t.toDuration(t.MaxPresentationTicks)+defaultFrameInterval/2-t.frames.next.CompositionOffset)
	}
	return t.getEnd()
}

// restart continues the track after another writer has appended to it.
func (t *trackWriter) restart() {
	*t = trackWriter{Track: t.Track, timeline: t.timeline, timescale: t.Timescale}
	if t.Audio != nil {
		t.timescale = uint32(t.Audio.Format.SampleRate)
	}
	t.endTicks = t.toTicks(t.End())
}

// appendFrame appends frame at position, or filler if it is missing or undecodable. t.frames has advanced past it.
func (t *trackWriter) appendFrame(frame *source.Frame, position time.Duration) {
	for _, run := range append(frame.Duplicates, frame.Run) {
		if (t.last == nil || t.last.Run != run) && !run.IsBacklog && run.Part.IsSaved {
			offset := position + run.Entry.CaptureTime.Sub(frame.CaptureTime)
			if run != frame.Run && t.last != nil && t.last.Session == run.Session {
				// A duplicate repeats earlier frames, and the file may leave out time between those and frame.
				offset = t.lastPosition + run.Entry.CaptureTime.Sub(t.last.CaptureTime)
			}
			t.timeline.keepError(t.timeline.file.ListPart(t.Config.Track, run.Entry, max(offset, 0), run.Part.Payload))
		}
	}
	if next := t.frames.next; next == nil || next.Run != frame.Run {
		defer t.flush()
	}
	isContinuous := t.last != nil && t.last.Session == frame.Session && !frame.FollowsLoss
	presentationTicks, startTicks := t.toTicks(position)+t.toTicks(frame.CompositionOffset), max(t.toTicks(position), t.minTicks)
	t.last, t.lastPosition, t.minTicks = frame, position, startTicks+1
	if t.Audio != nil {
		t.appendAudio(frame, position)
		return
	}
	endTicks := max(t.toTicks(position+t.measurePicture(frame)), startTicks+1)
	switch {
	case frame.IsMissing:
		t.appendSlate(endTicks, CauseNotSaved)
	case !frame.Keyframe && (!t.isDecodable || !isContinuous):
		t.appendSlate(endTicks, CauseNoKeyframe)
	default:
		t.isDecodable = true
		t.appendSample(media.Frame{DecodeTime: startTicks, Duration: endTicks - startTicks, CompositionOffset: presentationTicks - startTicks, Keyframe: frame.Keyframe, Data: frame.Data}, false)
	}
}

// measurePicture returns the duration of frame, which is the time until the next one unless a gap follows.
func (t *trackWriter) measurePicture(frame *source.Frame) time.Duration {
	duration := min(cmp.Or(frame.Interval, defaultFrameInterval), fragmentDuration)
	next := t.frames.next
	if !hasSameClock(frame, next) || next.DecodeTime <= frame.DecodeTime {
		return duration
	}
	distance, limit := next.DecodeTime-frame.DecodeTime, getStillLimit(frame)
	if next.FollowsLoss {
		return min(duration, distance/2)
	} else if next.Discontinuity != frame.Discontinuity && next.Keyframe {
		limit = duration + minOutage
	}
	if distance < limit {
		return distance
	}
	return duration
}

// getStillLimit returns the time until the next picture from which frame is followed by a gap.
func getStillLimit(frame *source.Frame) time.Duration {
	return min(max(3*cmp.Or(frame.Interval, maxStillDuration), minStillDuration), maxStillDuration)
}

// appendAudio puts frame on the track's grid, at most half a frame from position.
func (t *trackWriter) appendAudio(frame *source.Frame, position time.Duration) {
	if frame.IsMissing {
		t.appendSilence(1, CauseNotSaved)
		return
	}
	// After time that the file leaves out, the track may still end before position.
	t.appendSilence(t.countSilentFrames(position), "")
	if t.endTicks == 0 {
		t.endTicks = t.toTicks(position)
	}
	if frame.Config.Data != nil && frame.Config.Version() != t.Audio.Config.Version() {
		end := t.getEnd()
		t.flush()
		t.timeline.keepError(t.Audio.SetConfig(frame.Config))
		t.timescale = cmp.Or(uint32(t.Audio.Format.SampleRate), t.timescale)
		t.endTicks = t.toTicks(end)
	}
	t.appendSample(media.Frame{DecodeTime: t.endTicks, Duration: media.AudioFrameSamples, Keyframe: true, Data: frame.Data}, false)
}

// countSilentFrames returns the number of audio frames between the end of the track and position. A file's first audio needs none for a short offset.
func (t *trackWriter) countSilentFrames(position time.Duration) int64 {
	if t.endTicks == 0 && position < minOutage {
		return 0
	}
	return media.FindAudioFrameIndex(position, t.endTicks, t.timescale)
}

// fill covers the time until limit, but not that of the track's next frame. isOutage is true if no track has frames in it.
func (t *trackWriter) fill(limit time.Duration, isOutage bool) {
	timeline, next := t.timeline, t.frames.next
	// Tracks start and stop at different instants, so a short wait is a gap only between two frames.
	end, minDuration, cause := limit, minStillDuration, t.explainPause(isOutage)
	hasNext := next != nil && timeline.reference != nil && next.Session == timeline.reference.Session
	if hasNext {
		if end = next.DecodeTime + timeline.shift; !timeline.isMapped(t) {
			end = timeline.getPosition(next.CaptureTime)
		}
		if limit = min(limit, end); next.FollowsLoss {
			minDuration, cause = 0, CauseNotSaved
		} else if t.Audio != nil || t.last == nil && t.startsInGap {
			minDuration = minOutage
		}
	} else if next == nil && t.precedesLoss {
		cause = CauseNotSaved
	}
	if t.isComplete || !isOutage && !t.isInGap && end-t.getEnd() < minDuration || t.toTicks(limit) <= t.endTicks {
		return
	}
	switch {
	case t.Audio != nil:
		t.appendSilence(media.FindAudioFrameIndex(limit, t.endTicks, t.timescale), cause)
	case hasNext && t.isDecodable && !next.FollowsLoss && next.Session == t.last.Session && (!next.Keyframe || next.Discontinuity == t.last.Discontinuity):
		// The last picture stays, since a slate would make the frames that depend on it undecodable.
		t.flush()
		t.reportGap(t.toTicks(limit), cause)
		t.endTicks = t.toTicks(limit)
	case limit == end || limit-t.getEnd() >= fragmentDuration:
		t.appendSlate(t.toTicks(limit), cause)
	}
}

// explainPause returns the cause of a gap in which no frame is lost. isOutage is true if no track has frames in it.
func (t *trackWriter) explainPause(isOutage bool) string {
	if t.isDerived && !isOutage {
		return CauseNotTranscoded
	}
	return CauseHostOutage
}

// reportFinalPause reports the start of a gap that is too short in the range to get filler. The range thus stays a prefix of the whole recording.
func (t *trackWriter) reportFinalPause(end time.Duration) {
	isGap := t.finalPause >= minStillDuration && (t.Audio != nil || t.last == nil || t.finalPause >= getStillLimit(t.last))
	if !isGap || t.isInGap || end-t.getEnd() < minOutage {
		return
	}
	cause := t.explainPause(false)
	if t.precedesLoss {
		cause = CauseNotSaved
	}
	t.reportGap(t.toTicks(end), cause)
}

// reportGap adds the time from the end of the track until endTicks to the manifest's gaps.
func (t *trackWriter) reportGap(endTicks int64, cause string) {
	if !t.isInGap {
		// Writing the host's frames ends the previous gap.
		t.flush()
	}
	t.isInGap = true
	from, to := t.timeline.getCaptureTime(t.getEnd()), t.timeline.getCaptureTime(t.toDuration(endTicks))
	reference, next := t.timeline.reference, t.frames.next
	if reference != nil && t.last != nil && t.last.Session < reference.Session {
		// Where two hosts overlap, the successor's clock maps the end of the track to a time before its last frame.
		lastEnd := t.last.CaptureTime.Add(min(cmp.Or(t.last.Interval, defaultFrameInterval), fragmentDuration))
		from, to = getLater(from, lastEnd), getLater(to, lastEnd)
	}
	if hasSameClock(reference, next) || reference != nil && next != nil && next.Session > reference.Session {
		// After a short jump of the host's timestamps, or where two hosts overlap, less capture time has passed than the file has.
		from, to = getEarlier(from, next.CaptureTime), getEarlier(to, next.CaptureTime)
	}
	t.timeline.file.ExtendGap(t.Track, from, to, t.getEnd(), cause)
}

// appendSilence reports a gap unless cause is empty.
func (t *trackWriter) appendSilence(frameCount int64, cause string) {
	if frameCount > 0 && cause != "" {
		t.reportGap(t.endTicks+frameCount*media.AudioFrameSamples, cause)
	}
	for range frameCount {
		t.appendSample(media.Frame{DecodeTime: t.endTicks, Duration: media.AudioFrameSamples, Keyframe: true, Data: filler.SilentFrame(t.Audio.Config)}, cause != "")
	}
}

func (t *trackWriter) appendSlate(endTicks int64, cause string) {
	if t.isDecodable = false; endTicks <= t.endTicks {
		return
	}
	t.reportGap(endTicks, cause)
	t.slateCount++
	entry := &media.IndexEntry{Index: t.slateCount, Tracks: []media.TrackEntry{{Track: t.Config.Track, StartTicks: t.endTicks, DurationTicks: endTicks - t.endTicks}}}
	frames, err := media.DecodeFrames(nil, filler.SlatePayload(entry, t.Config.Track))
	t.timeline.keepError(err)
	for _, frame := range frames {
		frame.CompositionOffset = t.ReorderTicks
		t.appendSample(frame, true)
	}
}

func (t *trackWriter) appendSample(sample media.Frame, isFiller bool) {
	startsFragment := sample.DecodeTime != t.endTicks || isFiller != t.isFiller || t.Audio == nil && sample.Keyframe && !isFiller
	if startsFragment {
		t.flush()
	}
	t.fragment, t.isFiller, t.endTicks = append(t.fragment, sample), isFiller, sample.DecodeTime+sample.Duration
	if t.isInGap = t.isInGap && isFiller; (isFiller || t.last == nil || t.last.IsBacklog) && t.toDuration(t.endTicks-t.fragment[0].DecodeTime) >= fragmentDuration {
		t.flush()
	}
}

// flush writes the samples of t.fragment.
func (t *trackWriter) flush() {
	if len(t.fragment) == 0 {
		return
	}
	file := t.timeline.file
	if t.Audio != nil {
		t.timeline.keepError(file.ConvertAudio(t.Track, t.fragment, t.timeline.getCaptureTime(t.toDuration(t.fragment[0].DecodeTime))))
	}
	if t.isFiller {
		file.AppendFiller(t.Track, t.fragment, 0)
	} else {
		file.AppendFrames(t.Track, t.fragment, 0)
	}
	clear(t.fragment)
	t.fragment = t.fragment[:0]
}

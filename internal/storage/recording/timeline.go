package recording

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// minOutage is the shortest time without audio, or without any frame, that is a gap although no frame is lost.
const minOutage = 100 * time.Millisecond

// timelineWriter interleaves the tracks and the events of a file. A frame's position is its decode time plus a
// shift, which all tracks share. The shift changes only with the publisher's clock, and where the file leaves out time.
type timelineWriter struct {
	file        *mp4file.Writer
	tracks      []*trackWriter
	offAirSpans []offAirSpan
	events      cursor[*timedEvent]
	eras        map[uint64]int
	// reference is the latest frame, or nil between sections. shift applies to the frames on its clock.
	reference *source.Frame
	shift     time.Duration
	// captureTime is at position in the file. It is zero before the first section.
	captureTime time.Time
	position    time.Duration
	// earlierSessionsEnd is the latest capture time at which a session before that of reference ends.
	earlierSessionsEnd time.Time
	// minEventPosition is where the shift last changed.
	minEventPosition time.Duration
	// err is the first error. The writer stops at the next frame.
	err error
}

// cursor is an iterator with its next element, which is nil at the end.
type cursor[T any] struct {
	next T
	pull func() (T, error, bool)
}

func (c *cursor[T]) open(elements iter.Seq2[T, error]) (stop func(), err error) {
	c.pull, stop = iter.Pull2(elements)
	return stop, c.advance()
}

func (c *cursor[T]) advance() (err error) {
	c.next, err, _ = c.pull()
	return err
}

func newTimelineWriter(file *mp4file.Writer, offAirSpans []offAirSpan) *timelineWriter {
	writer := &timelineWriter{file: file, offAirSpans: offAirSpans}
	for _, track := range file.Tracks {
		writer.tracks = append(writer.tracks, &trackWriter{Track: track, timeline: writer, timescale: track.Timescale})
	}
	return writer
}

func (w *timelineWriter) keepError(err error) { w.err = cmp.Or(w.err, err) }

func (w *timelineWriter) getCaptureTime(position time.Duration) time.Time {
	return w.captureTime.Add(position - w.position)
}

func (w *timelineWriter) getPosition(captureTime time.Time) time.Duration {
	return w.position + captureTime.Sub(w.captureTime)
}

func (w *timelineWriter) getEnd() (end time.Duration) {
	for _, track := range w.tracks {
		end = max(end, track.getEnd())
	}
	return end
}

func (w *timelineWriter) getEndTime() time.Time { return w.getCaptureTime(w.getEnd()) }

// writeSection appends the frames and the events of summary.
func (w *timelineWriter) writeSection(ctx context.Context, summary *indexSummary) error {
	summary.followsOutput = w.getEnd() > 0
	stop, err := w.events.open(summary.scanEvents(ctx))
	defer stop()
	w.keepError(err)
	w.eras = summary.eras
	var startTimes []time.Time
	for _, track := range w.tracks {
		planned := summary.findTrack(track.Config.Track)
		track.precedesLoss, track.finalPause = planned.precedesLoss(), planned.measurePause()
		track.startsInGap, track.isDerived = planned.precedingRun != nil, planned.latestRun != nil && !planned.hasHostFrames
		stop, err := track.frames.open(planned.mergeFrames(ctx))
		defer stop()
		w.keepError(err)
	}
	if first := w.selectTrack(); first != nil {
		startTimes = append(startTimes, first.frames.next.CaptureTime)
	}
	if w.events.next != nil {
		startTimes = append(startTimes, w.events.next.time)
	}
	if !summary.firstHoldTime.IsZero() || len(startTimes) == 0 {
		startTimes = append(startTimes, getLater(summary.firstHoldTime, summary.startTime))
	}
	w.startRange(summary, slices.MinFunc(startTimes, time.Time.Compare))
	for track := w.selectTrack(); track != nil && w.err == nil; track = w.selectTrack() {
		w.writeFrame(track)
		w.keepError(w.file.FlushIfFull())
	}
	w.coverEvents(w.findOffAirSpan(maxTime).from.Add(media.MaxPartDuration))
	w.coverRangeEnd(summary)
	for _, track := range w.tracks {
		track.reportFinalPause(w.getEnd())
	}
	w.writeEvents(maxTime, w.getEnd())
	w.endSection()
	return w.err
}

// maxTime is after every capture time.
var maxTime = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

func (w *timelineWriter) writeLegacySection(ctx context.Context, export *legacy.Export) error {
	if !w.startFile(export.StartTime()) {
		w.position, w.captureTime = w.coverInterval(max(w.getPosition(export.StartTime()), w.getEnd()), export.StartTime(), true, false), export.StartTime()
		w.endSection()
	}
	endTime, err := export.Write(ctx, w.file, w.getEnd())
	for _, track := range w.tracks {
		track.restart()
	}
	w.captureTime, w.position = endTime, w.getEnd()
	return cmp.Or(w.err, err)
}

// startFile makes captureTime the start of the file, and reports whether the file had none.
func (w *timelineWriter) startFile(captureTime time.Time) bool {
	if !w.captureTime.IsZero() {
		return false
	}
	w.captureTime, w.file.Manifest.From = captureTime, captureTime.UTC()
	return true
}

func (w *timelineWriter) endSection() {
	w.reference = nil
	for _, track := range w.tracks {
		track.flush()
	}
}

// hasSameClock reports whether the decode times of two frames are comparable. The publisher's
// clock continues across a discontinuity, but the clock of a host of an earlier release jumps.
func hasSameClock(a, b *source.Frame) bool {
	if a == nil || b == nil || a.Session != b.Session {
		return false
	}
	// Within a discontinuity number, the capture offset drifts while a host sends faster than real time.
	drift := (a.GetCaptureOffset() - b.GetCaptureOffset()).Abs()
	return drift <= publish.MaxContinuousStep || drift <= maxOutage && a.Discontinuity == b.Discontinuity && !a.IsLegacy && !b.IsLegacy
}

// isMapped reports whether the current shift applies to the next frame of track.
func (w *timelineWriter) isMapped(track *trackWriter) bool {
	next := track.frames.next
	return hasSameClock(next, w.reference) && next.DecodeTime+w.shift >= track.getMinPosition()
}

// selectTrack returns the track whose next frame comes first, or nil.
func (w *timelineWriter) selectTrack() (first *trackWriter) {
	for _, track := range w.tracks {
		if track.frames.next != nil && (first == nil || w.compareNextFrames(track, first) < 0) {
			first = track
		}
	}
	return first
}

func (w *timelineWriter) compareNextFrames(first, second *trackWriter) int {
	a, b := first.frames.next, second.frames.next
	switch {
	case a.Session != b.Session:
		return compareKeys(frameKey{era: w.eras[a.Session], session: a.Session}, frameKey{era: w.eras[b.Session], session: b.Session})
	case !hasSameClock(a, b) && !a.IsLegacy && !b.IsLegacy && a.Discontinuity != b.Discontinuity && media.GenerationOf(a.Entry.Index) == media.GenerationOf(b.Entry.Index):
		// For a host of an earlier release, each generation numbers from 0.
		return cmp.Compare(a.Discontinuity, b.Discontinuity)
	case w.endsClockBefore(first, second):
		return -1
	case w.endsClockBefore(second, first):
		return 1
	case hasSameClock(a, b):
		return cmp.Compare(a.DecodeTime, b.DecodeTime)
	}
	return a.CaptureTime.Compare(b.CaptureTime)
}

// endsClockBefore reports whether other has left the current clock, and track has yet to reach the position at which it did.
func (w *timelineWriter) endsClockBefore(track, other *trackWriter) bool {
	return w.isMapped(track) && !w.isMapped(other) && track.frames.next.DecodeTime+w.shift < other.getEnd()
}

// writeFrame appends the next frame of track, after the filler and the events that precede it.
func (w *timelineWriter) writeFrame(track *trackWriter) {
	frame := track.frames.next
	startsSession := w.reference == nil && w.getEnd() > 0 || w.reference != nil && w.reference.Session != frame.Session
	if !w.isMapped(track) {
		w.mapClock(frame)
	}
	w.reference = frame
	position := w.coverInterval(frame.DecodeTime+w.shift, frame.CaptureTime, startsSession, frame.FollowsLoss)
	w.shift, w.position, w.captureTime = position-frame.DecodeTime, position, frame.CaptureTime
	w.writeEvents(frame.CaptureTime, position)
	w.keepError(track.frames.advance())
	track.appendFrame(frame, position)
}

// mapClock sets the shift for the clock of frame. The file advances by the capture time
// since the last frame, or further if a track would otherwise overlap itself.
func (w *timelineWriter) mapClock(frame *source.Frame) {
	end := w.getEnd()
	w.writeEvents(w.getEndTime(), end)
	for w.events.next != nil && w.events.next.precedesClockStep(frame) {
		w.writeNextEvent(end)
	}
	w.shift = max(w.getPosition(frame.CaptureTime), w.position) - frame.DecodeTime
	for _, track := range w.tracks {
		if next := track.frames.next; hasSameClock(next, frame) {
			w.shift = max(w.shift, track.getRestartPosition()-next.DecodeTime)
		}
	}
	w.minEventPosition = min(end, frame.DecodeTime+w.shift)
}

// coverInterval fills the tracks up to position, which is that of captureTime, and
// returns position. If the file leaves out time before it, the result is the end of the file.
func (w *timelineWriter) coverInterval(position time.Duration, captureTime time.Time, startsSession, followsLoss bool) time.Duration {
	if startsSession {
		w.earlierSessionsEnd = getLater(w.earlierSessionsEnd, w.getEndTime())
	}
	isOutage := position-w.getEnd() >= minOutage
	if isOutage || startsSession {
		if span := w.findOffAirSpan(getLater(captureTime, w.getEndTime())); span.cause != "" {
			if w.coverEvents(getEarlier(span.from.Add(media.MaxPartDuration), captureTime)); followsLoss {
				span.cause = CauseNotSaved
			}
			w.omitTime(getLater(w.getEndTime(), captureTime), span.cause)
			return w.getEnd()
		}
	}
	w.fillTracks(position, isOutage)
	return position
}

// omitTime reports the time until to as left out. It starts after the frames of a replaced host that captured for longer than its successor.
func (w *timelineWriter) omitTime(to time.Time, cause string) {
	from := w.getEndTime()
	if !w.earlierSessionsEnd.After(to) {
		from = getLater(from, w.earlierSessionsEnd)
	}
	w.minEventPosition = w.getEnd()
	w.file.OmitTime(from, to, w.getEnd(), cause)
}

// findOffAirSpan returns the first span that overlaps the time from the latest frame until limit. If there is none, the result has no cause and starts at limit.
func (w *timelineWriter) findOffAirSpan(limit time.Time) offAirSpan {
	return findOffAirSpan(w.offAirSpans, w.captureTime, limit)
}

func findOffAirSpan(spans []offAirSpan, from, limit time.Time) offAirSpan {
	for _, span := range spans {
		if span.to.After(from) && !span.from.After(limit) {
			return span
		}
	}
	return offAirSpan{from: limit}
}

// fillTracks gives each track filler up to position, or up to its next frame. isOutage is true if no track has frames.
func (w *timelineWriter) fillTracks(position time.Duration, isOutage bool) {
	for step := min(w.getEnd(), position); w.err == nil; w.keepError(w.file.FlushIfFull()) {
		step = min(step+fragmentDuration, position)
		for _, track := range w.tracks {
			track.fill(step, isOutage)
		}
		if step == position {
			return
		}
	}
}

// coverEvents extends the file over the events before limit, which happened while the show waited for its host.
func (w *timelineWriter) coverEvents(limit time.Time) {
	for event := w.events.next; event != nil && event.isBefore(limit, w.reference); event = w.events.next {
		if position := w.getPosition(event.time); position-w.getEnd() >= minOutage {
			w.fillTracks(position+minOutage, true)
		}
		w.writeNextEvent(w.getEnd())
	}
}

// writeEvents appends the events before limit, none of them after maxPosition.
func (w *timelineWriter) writeEvents(limit time.Time, maxPosition time.Duration) {
	for w.events.next != nil && (limit.Equal(maxTime) || w.events.next.isBefore(limit, w.reference)) {
		w.writeNextEvent(maxPosition)
	}
}

func (w *timelineWriter) writeNextEvent(maxPosition time.Duration) {
	event := w.events.next
	w.keepError(w.file.AppendEvent(event.Event, event.time, max(min(w.getPosition(event.time), maxPosition), w.minEventPosition)))
	w.keepError(w.events.advance())
}

package legacy

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
)

// The time between two consecutive pictures of the host is a gap from maxStillDuration on. Before
// a keyframe, and while the origin heard nothing from the host, it is from maxKeyframeDistance on.
const (
	maxStillDuration    = 10 * time.Second
	maxKeyframeDistance = time.Second
)

// addOffAirGaps reports the time that the file leaves out before record.
func (w *fileWriter) addOffAirGaps(record fileRecord) {
	// A second publisher's first frames may have been captured before the first one's last.
	resumedAt := slices.MaxFunc([]time.Time{record.offAirSince, record.Entry.CaptureTime}, time.Time.Compare)
	cause := mp4file.CauseOffAir
	if record.followsLoss {
		cause = mp4file.CauseNotSaved
	}
	w.file.OmitTime(record.offAirSince, resumedAt, record.getStart(), cause)
}

// extendGap reports that track lacks the host's media during record.
func (w *fileWriter) extendGap(record fileRecord, track *trackWriter, cause string) {
	w.file.ExtendGap(track.Track, record.Entry.CaptureTime, getEndTime(&record.Entry), record.getStart(), cause)
}

// fillEmptyPart covers w.records[index], from which track takes no frame. The previous picture
// stays on screen if the next one depends on it, since a slate would make that one undecodable.
func (w *fileWriter) fillEmptyPart(index int, track *trackWriter) error {
	record, isUncovered := w.findUncoveredRange(index, track)
	described := findPartFrames(w.records[index].IndexRecord, track.Config.Track)
	if !isUncovered || described.isRepeat {
		return nil
	}
	cause := mp4file.CauseNotSaved
	if record.Entry.Hold {
		cause = mp4file.CauseHostOutage
	}
	if track.Audio != nil || !track.isDecodable {
		return w.appendFiller(record, track, cause)
	}
	// The host's tracks never end at the same instant, so one empty part before it stops is no gap.
	isFinal := index+1 == len(w.records) || w.records[index+1].Entry.Hold || !w.records[index+1].offAirSince.IsZero()
	if track.emptyCount++; isFinal && track.emptyCount == 1 && !record.Entry.Hold && described.count == 0 && described.first > 0 && described.first <= track.lastRun.getEndNumber() {
		return nil
	}
	for len(track.runs) == 0 && track.queuedCount < len(w.records) && !w.hasExclusiveFrames(track.queuedCount-1, track) {
		if err := w.queueNextPart(track); err != nil {
			return err
		}
	}
	if len(track.runs) == 0 || !track.isContinuedBy(track.runs[0]) {
		return w.appendFiller(record, track, cause)
	}
	switch distance := track.runs[0].getStart() - track.End(); {
	case distance < maxKeyframeDistance:
	case track.runs[0].frames[0].Keyframe:
		return w.appendFiller(record, track, cause)
	case record.Entry.Hold || distance >= maxStillDuration:
		w.extendGap(record, track, cause)
	}
	return nil
}

// hasExclusiveFrames reports whether w.records[index] names frames of track that no other record can have.
func (w *fileWriter) hasExclusiveFrames(index int, track *trackWriter) bool {
	return findFrameEnd(w.records[index].IndexRecord, track.Config.Track) != 0 && len(listOverlapping(w.records, index)) == 0
}

// findUncoveredRange returns w.records[index] without the time in which track has another generation's media.
func (w *fileWriter) findUncoveredRange(index int, track *trackWriter) (uncovered fileRecord, found bool) {
	record := w.records[index]
	if len(listOverlapping(w.records, index)) == 0 {
		return record, true
	}
	start, end := max(record.getStart(), track.End(), w.start), record.getEnd()
	if len(track.runs) > 0 {
		end = min(end, track.runs[0].getStart())
	}
	return fileRecord{shift: record.shift, IndexRecord: &media.IndexRecord{Entry: media.IndexEntry{
		Index: record.Entry.Index, Start: start - record.shift, Duration: end - start,
		CaptureTime: record.Entry.CaptureTime.Add(start - record.getStart()), Hold: record.Entry.Hold,
	}}}, end-start > track.getTolerance()
}

// getTolerance returns the longest time between the media of two generations that needs no filler.
func (t *trackWriter) getTolerance() time.Duration {
	return max(edgeTolerance, media.TicksToDuration(media.AudioFrameSamples*3/2, t.Timescale))
}

// isContinuedBy reports whether the host has sent no video frame between t.lastRun and next.
func (t *trackWriter) isContinuedBy(next *frameRun) bool {
	last := t.lastRun
	switch {
	case next.session != last.session:
		// The backlog of a session can be in the hold entries of the one before it.
		return (last.isLateHold() || next.isLateHold()) && isNextPicture(t.lastKeyframe, last.frames[len(last.frames)-1].Data, next.frames[0].Data)
	case next.isNumbered && next.firstNumber == last.getEndNumber():
		return true
	case last.isNumbered && (next.isNumbered || next.firstNumber > last.getEndNumber()):
		return false
	case next.record.Entry.Index == last.record.Entry.Index+1 && next.startsPart:
		return true
	case !next.frames[0].Keyframe:
		// The index does not number the frames of late parts.
		return isNextPicture(t.lastKeyframe, last.frames[len(last.frames)-1].Data, next.frames[0].Data)
	}
	// Nothing depends on the frames before a keyframe, so the frame rate decides.
	frameInterval := (t.End() - min(last.record.getStart(), last.getStart())) / time.Duration(len(last.frames))
	return next.getPresentationTime(next.frames[0])-t.End() < frameInterval || len(last.frames) == 1 && !next.isNumbered
}

// restoreDecodeTimes moves frames that missed their own part back to their
// presentation times, but not before minTicks. Some players shift the whole
// track by its most negative composition offset.
func restoreDecodeTimes(frames []media.Frame, minTicks int64) {
	endTicks := frames[len(frames)-1].DecodeTime + frames[len(frames)-1].Duration
	for index := range frames {
		frame := &frames[index]
		if advance := min(-frame.CompositionOffset, frame.DecodeTime-minTicks); advance > 0 {
			frame.DecodeTime, frame.CompositionOffset = frame.DecodeTime-advance, frame.CompositionOffset+advance
		}
		if frame.Duration = endTicks - frame.DecodeTime; index > 0 {
			frames[index-1].Duration = frame.DecodeTime - frames[index-1].DecodeTime
		}
		minTicks = frame.DecodeTime + 1
	}
}

package recording

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// Between minOutage and maxOutage, the capture time that a show's timeline leaves out becomes filler.
	minOutage = 100 * time.Millisecond
	maxOutage = time.Minute
	// A picture stays on screen for up to maxStillDuration if the host's next
	// frame depends on it, and for maxKeyframeDistance if that is a keyframe.
	maxStillDuration    = 10 * time.Second
	maxKeyframeDistance = time.Second
)

// joinRecords makes the file continue with next.
func (w *fileWriter) joinRecords(previous, next *media.IndexRecord) error {
	outage := next.Entry.CaptureTime.Sub(getEndTime(&previous.Entry))
	isContinuous := next.Entry.Index == previous.Entry.Index+1 && !previous.Entry.EndOfShow
	if isContinuous && (next.Entry.DiscontinuitySequence == previous.Entry.DiscontinuitySequence || outage < minOutage) {
		return nil
	}
	if err := w.fillEmptyParts(); err != nil {
		return err
	}
	if isContinuous && outage <= maxOutage {
		return w.appendOutage(&previous.Entry, &next.Entry, outage)
	}
	w.joinTimelines(previous, next)
	return nil
}

// appendOutage restores the time in which a host reconnected and the origin wrote no hold entry.
func (w *fileWriter) appendOutage(previous, next *media.IndexEntry, outage time.Duration) error {
	count := outage/media.MaxPartDuration + 1
	for index := range count {
		start, end := outage*index/count, outage*(index+1)/count
		hold := &media.IndexRecord{Entry: media.IndexEntry{
			Index: previous.Index + uint64(index) + 1, Start: previous.End() + start, Duration: end - start, CaptureTime: getEndTime(previous).Add(start), Hold: true,
		}}
		for _, track := range w.tracks {
			if following, _ := next.FindTrack(track.config.Track); following.Present && !following.Keyframe {
				// A slate would make the following frames undecodable.
				continue
			}
			if err := w.appendPart(hold, track, nil); err != nil {
				return err
			}
		}
	}
	w.shift += outage
	return nil
}

// joinTimelines makes the file continue with next, which does not follow previous on one timeline.
func (w *fileWriter) joinTimelines(previous, next *media.IndexRecord) {
	if position, found := findResentPosition(previous, next); found {
		w.shift += position - next.Entry.Start
		for _, track := range w.tracks {
			track.overlap = overlap{isRepeating: true}
		}
		return
	}
	w.shift += previous.Entry.End() - next.Entry.Start
	endedAt := getEndTime(&previous.Entry)
	// A second publisher's first frames may have been captured before the first one's last.
	resumedAt := slices.MaxFunc([]time.Time{endedAt, next.Entry.CaptureTime}, time.Time.Compare)
	for _, track := range w.tracks {
		track.isDecodable, track.openGap, track.overlap = false, 0, overlap{}
		w.manifest.Gaps = append(w.manifest.Gaps, Gap{
			Track: track.config.Track, From: endedAt.UTC(), To: resumedAt.UTC(), Offset: (next.Entry.Start + w.shift).Seconds(), Cause: CauseOffAir,
		})
	}
}

// appendOrHoldPart writes a part, except for a video part in which the host has
// no picture, as at a low frame rate. The previous picture then stays on screen.
func (w *fileWriter) appendOrHoldPart(record *media.IndexRecord, track *trackWriter, payload []byte) error {
	entry, described := &record.Entry, timeline.FindPartFrames(record, track.config.Track)
	if described.IsRepeat {
		return nil
	}
	// isNext is true if the host has sent no frame between the file's last one and this part.
	isNext := track.config.Track.IsVideo() && track.isDecodable && !entry.Hold && track.nextFrame != 0 &&
		(described.First == track.nextFrame || described.Count == 0 && described.First < track.nextFrame && described.First > 0)
	var distance time.Duration
	if len(track.emptyParts) > 0 {
		distance = entry.Start - track.emptyParts[0].Entry.Start
	}
	if isNext && len(payload) == 0 && described.Count == 0 && distance < maxStillDuration {
		track.emptyParts = append(track.emptyParts, record)
		return nil
	}
	frames, err := media.DecodeFrames(nil, payload)
	if err != nil {
		return err
	}
	if isNext && len(frames) > 0 && (!frames[0].Keyframe || distance < maxKeyframeDistance) {
		track.emptyParts = nil
	} else if entry.Hold {
		track.dropFinalPart()
	}
	if err := w.fillTrack(track); err != nil {
		return err
	}
	if described.Count > 0 {
		track.nextFrame = described.First
	}
	track.nextFrame += uint64(len(frames))
	return w.appendPart(record, track, frames)
}

// fillEmptyParts writes filler for the parts that were waiting for a next picture.
func (w *fileWriter) fillEmptyParts() error {
	for _, track := range w.tracks {
		track.dropFinalPart()
		if err := w.fillTrack(track); err != nil {
			return err
		}
	}
	return nil
}

// dropFinalPart leaves out a single empty part before the host stops: its tracks never end at the same instant.
func (t *trackWriter) dropFinalPart() {
	if len(t.emptyParts) == 1 {
		t.emptyParts = nil
	}
}

func (w *fileWriter) fillTrack(track *trackWriter) error {
	for ; len(track.emptyParts) > 0; track.emptyParts = track.emptyParts[1:] {
		if err := w.appendPart(track.emptyParts[0], track, nil); err != nil {
			return err
		}
	}
	return nil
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

package recording

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A range is a slice of the whole recording, so what lies just outside it decides its first frames and its first and last gap.

// usualWriteDelay exceeds the time from an entry's capture until it is written, except after an outage. A longer delay costs another scan.
const usualWriteDelay = 4 * time.Second

// scanFirst is the first scan of the index. It moves scanTo forward by the BacklogDelay of the last entry before it.
func (s *indexSummary) scanFirst(ctx context.Context) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		var last *media.IndexEntry
		for records := s.scanWithinReach(ctx); ; {
			for record, err := range records {
				if err == nil && last != nil && record.Entry.Index <= last.Index {
					continue
				} else if !yield(record, err) || err != nil {
					return
				}
				last = &record.Entry
			}
			if last == nil || s.scanTo.IsZero() || last.BacklogDelay <= s.backlogDelay {
				return
			}
			from := s.scanTo
			s.scanTo, s.backlogDelay = from.Add(last.BacklogDelay-s.backlogDelay), last.BacklogDelay
			records = s.store.ScanIndex(ctx, s.selection.Channel, from, s.scanTo)
		}
	}
}

// scanWithinReach scans up to scanTo. An entry can have the late frames of any time until it was
// written, so the scan moves entriesFrom back to the last entry that was written before scanFrom.
func (s *indexSummary) scanWithinReach(ctx context.Context) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		hasStarted := s.scanFrom.IsZero()
		for record, err := range s.store.ScanIndex(ctx, s.selection.Channel, s.entriesFrom, s.scanTo) {
			if hasStarted = hasStarted || err != nil || !getWriteTime(&record.Entry).After(s.scanFrom); !hasStarted {
				break
			} else if !yield(record, err) {
				return
			}
		}
		if hasStarted {
			return
		}
		isFirst := true
		for record, err := range s.store.ScanIndex(ctx, s.selection.Channel, s.scanFrom.Add(-media.BacklogReach), s.entriesFrom) {
			if err != nil {
				yield(nil, err)
				return
			} else if isFirst || !getWriteTime(&record.Entry).After(s.scanFrom) {
				s.entriesFrom, isFirst = record.Entry.CaptureTime, false
			}
		}
		s.store.ScanIndex(ctx, s.selection.Channel, s.entriesFrom, s.scanTo)(yield)
	}
}

func getFirstKey(run *Run) frameKey { return frameKey{session: run.Session, number: run.First} }

// selectLaterRun returns the run that ends later. known may be nil.
func selectLaterRun(known, run *Run) *Run {
	getEndKey := func(run *Run) frameKey { return frameKey{session: run.Session, number: run.First + uint64(run.Count)} }
	if known == nil || compareKeys(getEndKey(run), getEndKey(known)) > 0 {
		return run
	}
	return known
}

// hasComparableNumbers reports whether a jump in the numbers of the track's frames is a loss.
func (t *trackSummary) hasComparableNumbers() bool {
	return !t.index.formats.HasLegacy && len(t.index.phaseStarts[t.config.Track]) == 0
}

// findPrecedingRun looks further back if the range starts in a gap that is older than the scan. Only the number of the frame before it tells its cause.
func (t *trackSummary) findPrecedingRun(ctx context.Context) error {
	summary, earliest := t.index, t.earliestRun
	if !summary.hasEarlierEntry || !t.hasComparableNumbers() || earliest != nil && !earliest.GetStartTime().After(summary.selection.From) {
		t.precedingRun = nil
		return nil
	} else if t.precedingRun != nil || earliest == nil || earliest.First == 0 {
		return nil
	}
	for end := summary.entriesFrom; ; {
		start := end.Add(-media.BacklogReach)
		if hasEntries, err := t.scanPrecedingRuns(ctx, start, end); err != nil {
			return fmt.Errorf("read the index of channel %s before the range: %w", summary.selection.Channel, err)
		} else if end = start; t.precedingRun != nil || !hasEntries || start.Before(media.GetSessionStart(earliest.Session)) {
			t.lastRun = cmp.Or(t.lastRun, t.precedingRun)
			return nil
		}
	}
}

// scanPrecedingRuns updates precedingRun with the entries that were captured from from until to.
func (t *trackSummary) scanPrecedingRuns(ctx context.Context, from, to time.Time) (hasEntries bool, _ error) {
	for record, err := range t.index.store.ScanIndex(ctx, t.index.selection.Channel, from, to) {
		var runs []Run
		if err == nil {
			runs, err = ListRuns(record)
		}
		if hasEntries = true; err != nil {
			return false, err
		}
		for position, run := range runs {
			if run.Track == t.config.Track && run.Count > 0 && !run.isDerived() && run.state != nil {
				t.precedingRun = selectLaterRun(t.precedingRun, &runs[position])
			}
		}
	}
	return hasEntries, nil
}

// addBoundaryRuns updates the runs of t. Runs overlap where a host has resent frames.
func (t *trackSummary) addBoundaryRuns(runs []Run) {
	for position := range runs {
		run := &runs[position]
		if run.Track != t.config.Track || run.Count == 0 {
			continue
		}
		if run.getCaptureTime(run.LastDecodeTime).Before(t.index.scanFrom) {
			t.precedingRun = selectLaterRun(t.precedingRun, run)
		} else if t.earliestRun == nil || compareKeys(getFirstKey(run), getFirstKey(t.earliestRun)) < 0 {
			t.earliestRun = run
		}
		switch t.latestRun = selectLaterRun(t.latestRun, run); {
		case t.index.isBeforeEnd((&frameRange{Run: *run}).findStart()):
			t.lastRun = selectLaterRun(t.lastRun, run)
		case t.followingRun == nil || compareKeys(getFirstKey(run), getFirstKey(t.followingRun)) < 0:
			t.followingRun = run
		}
	}
}

// precedesLoss reports whether the host has numbered frames between lastRun and followingRun.
func (t *trackSummary) precedesLoss() bool {
	switch last, following := t.lastRun, t.followingRun; {
	case last == nil || following == nil || !t.hasComparableNumbers():
		return false
	case last.Session != following.Session:
		return following.First > 0
	default:
		return following.First > last.First+uint64(last.Count)
	}
}

// measurePause returns the time between the track's frames on both sides of the range's end, or 0 unless one session has them.
// If the track has no later frame, the pause lasts as long as the other track. The index does not name the late frames of an earlier release.
func (t *trackSummary) measurePause() time.Duration {
	switch {
	case t.index.formats.HasLegacy:
		return 0
	case t.followingRun == nil:
		start, end := t.index.scanFrom, time.Time{}
		if t.lastRun != nil {
			start = t.lastRun.getCaptureTime(t.lastRun.LastDecodeTime)
		}
		for _, track := range t.index.tracks {
			if track.followingRun != nil && (t.lastRun == nil && t.index.hasEarlierEntry || t.lastRun != nil && track.latestRun.Session == t.lastRun.Session) {
				end = track.latestRun.getCaptureTime(track.latestRun.LastDecodeTime)
			}
		}
		return max(end.Sub(start), 0)
	case t.lastRun == nil || t.lastRun.Session != t.followingRun.Session:
		return 0
	}
	return t.findResumeTime().Sub(t.lastRun.getCaptureTime(t.lastRun.LastDecodeTime))
}

// findResumeTime returns the capture time of the track's first frame after the range, or maxTime.
func (t *trackSummary) findResumeTime() time.Time {
	switch {
	case t.lastRun != nil && !t.index.isBeforeEnd(t.lastRun.getCaptureTime(t.lastRun.LastDecodeTime)):
		return t.index.selection.To
	case t.followingRun != nil:
		return t.followingRun.GetStartTime()
	}
	return maxTime
}

func (s *indexSummary) findTrack(track media.Track) *trackSummary {
	return s.tracks[slices.IndexFunc(s.tracks, func(candidate *trackSummary) bool { return candidate.config.Track == track })]
}

// findResumeTime returns the capture time of the first frame of any track after the range, or maxTime.
func (s *indexSummary) findResumeTime() time.Time {
	resumeTime := maxTime
	for _, track := range s.tracks {
		resumeTime = getEarlier(resumeTime, track.findResumeTime())
	}
	return resumeTime
}

// isInsideOutage reports whether the range has no frame, and the whole recording has filler for it.
func (s *indexSummary) isInsideOutage() bool {
	resumeTime := s.findResumeTime()
	return !s.hasMedia && s.hasEarlierEntry && resumeTime.Before(maxTime) && findOffAirSpan(s.offAirSpans, s.selection.From, resumeTime).cause == ""
}

// startRange starts the file, unless an earlier section has, and reports the gap in which the range starts. firstTime is that of its first content.
func (w *timelineWriter) startRange(summary *indexSummary, firstTime time.Time) {
	from := summary.selection.From
	if !w.captureTime.IsZero() || !summary.hasEarlierEntry || firstTime.Sub(from) < minOutage {
		w.startFile(firstTime)
	} else if span := findOffAirSpan(w.offAirSpans, from, firstTime); span.cause == "" {
		w.startFile(from)
	} else {
		w.startFile(firstTime)
		w.file.OmitTime(from, firstTime, 0, span.cause)
	}
}

// coverRangeEnd reports the gap in which the range ends, if frames follow it.
func (w *timelineWriter) coverRangeEnd(summary *indexSummary) {
	to, resumeTime := summary.selection.To, summary.findResumeTime()
	if !resumeTime.Before(maxTime) || !to.After(w.getEndTime()) || resumeTime.Sub(w.getEndTime()) < minOutage {
		return
	}
	if span := w.findOffAirSpan(resumeTime); span.cause != "" {
		if slices.ContainsFunc(w.tracks, func(track *trackWriter) bool { return track.precedesLoss }) {
			span.cause = CauseNotSaved
		}
		w.omitTime(to, span.cause)
		return
	}
	for _, track := range w.tracks {
		// A picture lasts until the next one, which may be after the range.
		track.isComplete = track.Audio == nil && track.last != nil && !track.isInGap && !track.precedesLoss &&
			summary.findTrack(track.Config.Track).findResumeTime().Sub(track.last.CaptureTime) < getStillLimit(track.last)
	}
	w.fillTracks(w.getPosition(to), true)
}

package checker

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// This file checks P3 frame by frame, wherever a chunk is involved. The index of a
// chunk is only a lower bound, so sequence.go sees its part when that has ended.

// timelineTolerance covers the rounding of ticks to nanoseconds.
const timelineTolerance = time.Microsecond

// frameSequence has the host frames that one session has received.
type frameSequence struct {
	tracks [media.TrackCount]trackFrames
	holes  []frameHole
}

type trackFrames struct {
	// runs has the last ringSize runs in order of arrival, and newest is the latest on the timeline.
	runs      []frameRun
	newest    frameRun
	hasChunks bool
	// fillerEnd is the end of the filler that continues newest without a hole, or 0. It starts
	// with a chunk without host frames, which is the rest of a part that lacks the track.
	fillerEnd time.Duration
}

// isContinuedAt reports whether position is within half a frame of the end of newest and its filler.
func (t *trackFrames) isContinuedAt(position time.Duration) bool {
	frameDuration := (t.newest.mediaEnd - t.newest.mediaStart) / time.Duration(max(t.newest.nextFrame-t.newest.firstFrame, 1))
	return position <= max(t.newest.mediaEnd, t.fillerEnd)+frameDuration/2+timelineTolerance
}

func (t *trackFrames) addFiller(event *history.Event) {
	if t.isContinuedAt(event.MediaStart) {
		t.fillerEnd = max(t.fillerEnd, event.MediaEnd)
	}
}

// frameRun is a whole part, or consecutive chunks with one index.
type frameRun struct {
	receivedPart
	// lastIndex is the highest part that can contain a frame of the run.
	lastIndex uint64
}

// frameHole is a range of host frames that a track has skipped so far, within the parts firstIndex to lastIndex.
type frameHole struct {
	track                 media.Track
	firstFrame, nextFrame uint64
	firstIndex, lastIndex uint64
	at                    time.Duration
}

func (s *session) checkChunk(event *history.Event) {
	s.checkReceived(event)
	s.checker.checkContent(event)
	s.staleAt = max(s.staleAt, event.Frames.Capture+maxContentAge)
	if s.frames.tracks[event.Track].hasChunks = true; event.Frames.Count > 0 {
		s.addFrames(event)
	} else {
		s.frames.tracks[event.Track].addFiller(event)
	}
}

// addFrames checks the frames of a part or a chunk against the earlier ones of its track, and records them.
func (s *session) addFrames(event *history.Event) {
	track, frames := &s.frames.tracks[event.Track], event.Frames
	s.checkFrames(event, frames.First+uint64(frames.Count), frames.Last+1, "inside")
	run := frameRun{lastIndex: event.Index, receivedPart: receivedPart{
		index: event.Index, firstFrame: frames.First, nextFrame: frames.Last + 1, isChunked: event.Kind == history.KindChunk,
		captureOffset: frames.Capture - frames.MediaStart, mediaStart: frames.MediaStart, mediaEnd: frames.MediaEnd,
	}}
	if run.isChunked {
		run.lastIndex++
	}
	newest, isSameGeneration := track.newest, media.GenerationOf(track.newest.index) == media.GenerationOf(run.index)
	isLater := run.mediaStart > newest.mediaStart
	if track.fillerEnd > 0 {
		track.addFiller(event)
	}
	switch {
	case !newest.hasFrames() || !isSameGeneration || !track.hasChunks:
	case isLater && (run.firstFrame == newest.nextFrame || run.firstFrame > newest.nextFrame && track.fillerEnd > 0 && track.isContinuedAt(run.mediaStart)):
	case isLater && run.firstFrame > newest.nextFrame:
		if !s.hasHostEvent(scenario.HostDuplicate, frames.Capture) && !s.hasHostEvent(scenario.HostSuspend, frames.Capture) {
			s.frames.holes = append(s.frames.holes, frameHole{event.Track, newest.nextFrame, run.firstFrame, newest.index, run.lastIndex, event.Time})
		}
	case slices.ContainsFunc(track.runs, run.repeats) && (!isLater || !s.hasHostEvent(scenario.HostDuplicate, frames.Capture)):
		s.checker.report(RuleDuplicate, event, "host frames %d to %d of %s/%d include one that arrived before", frames.First, frames.Last, event.Track, event.Index)
		return
	}
	if isLater && isSameGeneration || !newest.hasFrames() || media.GenerationOf(run.index) > media.GenerationOf(newest.index) {
		track.newest, track.fillerEnd = run, 0
	}
	track.add(run)
}

// repeats reports whether r has a frame of earlier, and the viewer has not abandoned that.
func (r frameRun) repeats(earlier frameRun) bool {
	return !earlier.isAbandoned && r.firstFrame < earlier.nextFrame && earlier.firstFrame < r.nextFrame &&
		media.GenerationOf(r.index) == media.GenerationOf(earlier.index) && (r.captureOffset+r.mediaStart-earlier.captureOffset-earlier.mediaStart).Abs() < time.Second
}

func (t *trackFrames) add(run frameRun) {
	if count := len(t.runs); count > 0 {
		last := &t.runs[count-1]
		if last.isChunked && run.isChunked && !last.isAbandoned && last.index == run.index && last.nextFrame == run.firstFrame &&
			(run.mediaStart-last.mediaEnd).Abs() <= timelineTolerance && (run.captureOffset-last.captureOffset).Abs() < time.Millisecond {
			last.nextFrame, last.mediaEnd = run.nextFrame, run.mediaEnd
			return
		}
	}
	if len(t.runs) == ringSize {
		t.runs = t.runs[1:] // Moving the others would load them all for each part.
	}
	t.runs = append(t.runs, run)
}

// findRun returns the run that starts first of those that overlap the timeline from start to end in the generation of index, or nil.
func (t *trackFrames) findRun(index uint64, start, end time.Duration) (first *frameRun) {
	for position := range slices.Backward(t.runs) {
		run := &t.runs[position]
		if run.mediaEnd <= start || run.mediaStart >= end || media.GenerationOf(run.index) != media.GenerationOf(index) {
			continue
		}
		if run.mediaStart <= start {
			return run
		}
		if first == nil || run.mediaStart < first.mediaStart {
			first = run
		}
	}
	return first
}

// abandon permits another copy of the parts first to last of track.
func (q *frameSequence) abandon(track media.Track, first, last uint64) {
	for position, run := range q.tracks[track].runs {
		if run.lastIndex >= first && run.index <= last {
			q.tracks[track].runs[position].isAbandoned = true
		}
	}
}

// resolveFrameHoles drops the holes that are filled or explained, and reports those that are older than reorderTime.
func (s *session) resolveFrameHoles(event *history.Event, now time.Duration) {
	s.frames.holes = slices.DeleteFunc(s.frames.holes, func(open frameHole) bool {
		if s.frames.tracks[open.track].contains(open.firstFrame, open.nextFrame) || s.isInterrupted(open) {
			return true
		}
		if now-open.at < reorderTime {
			return false
		}
		s.checker.report(RuleSkip, s.locate(event, open.at), "host frames %d to %d are missing in parts %s/%d to %d, with no filler and no signal",
			open.firstFrame, open.nextFrame-1, open.track, open.firstIndex, open.lastIndex)
		return true
	})
}

func (t *trackFrames) contains(firstFrame, nextFrame uint64) bool {
	for firstFrame < nextFrame {
		position := slices.IndexFunc(t.runs, func(run frameRun) bool { return run.firstFrame <= firstFrame && firstFrame < run.nextFrame })
		if position < 0 {
			return false
		}
		firstFrame = t.runs[position].nextFrame
	}
	return true
}

// isInterrupted reports whether a signal, filler or another rendition takes the place of a part in the hole.
// The check of the indexes then requires one of those for each part in it.
func (s *session) isInterrupted(open frameHole) bool {
	lane := getLane(open.track)
	if slices.ContainsFunc(s.sequence.signals, func(signal gapSignal) bool {
		return (signal.track == media.TrackIndex || getLane(signal.track) == lane) && signal.first <= open.lastIndex && signal.last >= open.firstIndex
	}) {
		return true
	}
	for index := max(open.firstIndex, max(open.lastIndex, ringSize)-ringSize); index <= open.lastIndex; index++ {
		for track := range media.Track(media.TrackCount) {
			if part := s.sequence.findPart(track, index); part != nil && getLane(track) == lane && (track != open.track || !part.isChunked && !part.hasFrames()) {
				return true
			}
		}
	}
	return false
}

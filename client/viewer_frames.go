package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/playout"
)

// This file identifies frames by session and number. Positions cannot: a part may give a picture
// another decode time than its chunk did, and a new origin may list a frame again at a later position.

const (
	// maxFrameRuns is the number of separate ranges that a frameSet keeps.
	maxFrameRuns = 8
	// entryFramesCount is the number of entries, about 3 s, whose parts can overlap chunks.
	entryFramesCount = 16
)

// frameRange is the frames of one track of a session, from first to before end.
type frameRange struct{ session, first, end uint64 }

func (r frameRange) isEmpty() bool { return r.first == r.end }

// frameSet has the latest ranges of one track, oldest first.
type frameSet struct {
	count int
	runs  [maxFrameRuns]frameRange
}

func (s *frameSet) add(added frameRange) {
	if added.isEmpty() {
		return
	}
	runs := slices.DeleteFunc(s.runs[:s.count], func(run frameRange) bool {
		isAdjacent := run.session == added.session && run.first <= added.end && added.first <= run.end
		if isAdjacent {
			added.first, added.end = min(added.first, run.first), max(added.end, run.end)
		}
		return isAdjacent
	})
	s.count = len(append(slices.Delete(runs, 0, max(len(runs)+1-maxFrameRuns, 0)), added))
}

// countNew returns how many of frames follow the last one that s has.
func (s *frameSet) countNew(frames frameRange) uint64 {
	firstNew := frames.first
	for _, run := range s.runs[:s.count] {
		if run.session == frames.session && run.first < frames.end {
			firstNew = max(firstNew, min(run.end, frames.end))
		}
	}
	return frames.end - firstNew
}

// entryFrames has the frames that the latest entries name, from any stream. A response's video can start before its entries.
type entryFrames [entryFramesCount]struct {
	index  uint64
	tracks [media.TrackCount]frameRange
}

func (e *entryFrames) add(entry *media.IndexEntry) {
	if slot := &e[entry.Index%entryFramesCount]; entry.Index >= slot.index {
		slot.index, slot.tracks = entry.Index, [media.TrackCount]frameRange{}
		for _, track := range entry.Tracks {
			slot.tracks[track.Track] = frameRange{entry.Session, track.FirstFrame, track.EndFrame()}
		}
	}
}

// find returns an empty range if the entry at index is unknown.
func (e *entryFrames) find(index uint64, track Track) frameRange {
	if slot := &e[index%entryFramesCount]; slot.index == index {
		return slot.tracks[track]
	}
	return frameRange{}
}

func (part *receivedPart) isNumberedVideo() bool {
	return part.Track.IsVideo() && !part.frames.isEmpty()
}

// findKnownEnd returns the position in part after its last frame that known has, or the zero Point if it has none.
// Any filler is taken to precede the host's frames, as it does where a track resumes.
func (part *receivedPart) findKnownEnd(known *frameSet) playout.Point {
	newCount, end := known.countNew(part.frames), part.timing.EndPoint()
	if newCount == part.frames.end-part.frames.first {
		return playout.Point{}
	}
	whole, err := scan.ReadFragment(part.Data)
	if err != nil || whole.Duration == 0 {
		return playout.Point{}
	}
	start, _ := scan.ReadFragmentStart(part.Data, whole.SampleCount-uint32(min(newCount, uint64(whole.SampleCount)))) // It is a prefix of whole.
	end.Position = part.timing.Start + (part.timing.End-part.timing.Start)*time.Duration(start.Duration)/time.Duration(whole.Duration)
	return end
}

func selectLaterPoint(a, b playout.Point) playout.Point {
	if b.Sub(a) > 0 {
		return b
	}
	return a
}

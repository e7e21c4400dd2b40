package edge

import (
	"bytes"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// minTimeTolerance is half a frame at 60 frames a second.
const minTimeTolerance = 8 * time.Millisecond

// frameCursor is the position of a response in the frames of one track. The frames of
// session before nextFrame, and filler before end, have been sent or omitted for good.
type frameCursor struct {
	generation         uint32
	session, nextFrame uint64
	end                time.Duration
	// captureEnd is that of the latest chunk. It orders the frames of two renditions, whose numbers differ.
	captureEnd time.Time
	// frameDuration is that of the latest frames, or 0 if it is unknown.
	frameDuration time.Duration
	// hasPassedIndex is true once the cursor includes the index before the response's next
	// one. A request's position may be older, so no chunk is sent before that.
	hasPassedIndex bool
}

func newFrameCursor(position push.FramePosition, index uint64) frameCursor {
	return frameCursor{
		generation: media.GenerationOf(index), session: position.Session, nextFrame: position.NextFrame, end: position.End,
		captureEnd: time.UnixMicro(position.CaptureEndMicroseconds),
	}
}

// getTolerance returns the distance within which two times are the same boundary between frames.
func (c *frameCursor) getTolerance() time.Duration { return max(minTimeTolerance, c.frameDuration/2) }

// hasSentCapture reports whether chunks have delivered what the host captured at captureTime.
func (c *frameCursor) hasSentCapture(captureTime time.Time) bool {
	return captureTime.Before(c.captureEnd.Add(-c.getTolerance()))
}

func (c *frameCursor) precedesEndOf(chunk *chunk) bool {
	return chunk.Session == c.session && chunk.endFrame() > c.nextFrame && media.GenerationOf(chunk.Index) == c.generation
}

func (c *frameCursor) passChunk(chunk *chunk) {
	c.generation, c.session, c.nextFrame, c.end = media.GenerationOf(chunk.Index), chunk.Session, chunk.endFrame(), chunk.End()
	c.frameDuration, c.hasPassedIndex = chunk.Duration/time.Duration(chunk.FrameCount), true
	c.captureEnd = chunk.CaptureTime.Add(chunk.Duration)
}

// passIndex follows the part or gap of track for entry.
func (c *frameCursor) passIndex(entry *media.IndexEntry, track media.Track) {
	if generation := media.GenerationOf(entry.Index); generation != c.generation {
		*c = frameCursor{generation: generation}
	}
	trackEntry, isDeclared := entry.FindTrack(track)
	if c.hasPassedIndex = true; !isDeclared {
		return
	}
	// An entry without a session has frames without numbers if it is present, and otherwise none.
	if entry.Session != c.session && (entry.Session != 0 || trackEntry.Present) {
		c.session, c.nextFrame = entry.Session, 0
	}
	// Derived frames have the numbers of their source. The host may use the same track before or after them, with its own.
	if c.end = max(c.end, trackEntry.Start()+trackEntry.Duration()); !trackEntry.IsDerived {
		c.nextFrame = max(c.nextFrame, trackEntry.EndFrame())
	}
	if trackEntry.FrameCount > 0 {
		c.frameDuration = trackEntry.Duration() / time.Duration(trackEntry.FrameCount)
	}
}

// coverage is the share of a part that precedes a cursor.
type coverage uint8

const (
	coverageNone coverage = iota
	// coveragePartial means that only the part's samples can tell.
	coveragePartial
	coverageFull
)

// measureCoverage needs only the entry, so a part that chunks have delivered is never awaited.
func (c *frameCursor) measureCoverage(entry *media.IndexEntry, track media.Track) coverage {
	trackEntry, isDeclared := entry.FindTrack(track)
	if !isDeclared || trackEntry.IsDerived || media.GenerationOf(entry.Index) != c.generation {
		return coverageNone
	}
	isNumbered := entry.Session != 0 && trackEntry.Present
	hasSentFrames := isNumbered && entry.Session == c.session && c.nextFrame > trackEntry.FirstFrame
	hasUnsentFrames := isNumbered && trackEntry.FrameCount > 0 && (!hasSentFrames || c.nextFrame < trackEntry.EndFrame())
	hasFiller := !isNumbered || !trackEntry.HasOnlyHostFrames()
	switch {
	// A repeat cannot be decoded after the frame that follows it.
	case !hasUnsentFrames && (!hasFiller || hasSentFrames && track.IsVideo() || c.end >= trackEntry.Start()+trackEntry.Duration()-minTimeTolerance):
		return coverageFull
	case hasSentFrames || hasFiller && c.end > trackEntry.Start()+minTimeTolerance:
		return coveragePartial
	}
	return coverageNone
}

// countSentSamples returns how many of a part's first samples precede the cursor, and
// how many frames of the host follow them. silence is the sample that fills holes in audio.
func (c *frameCursor) countSentSamples(entry *media.IndexEntry, trackEntry media.TrackEntry, samples []media.Frame, silence []byte) (sentCount, unsentFrameCount int) {
	if entry.Session != 0 && trackEntry.Present {
		unsentFrameCount = trackEntry.FrameCount
	}
	for ; sentCount < len(samples); sentCount++ {
		sample := samples[sentCount]
		isFiller := unsentFrameCount == 0 || len(samples)-sentCount > unsentFrameCount && bytes.Equal(sample.Data, silence)
		isFrameSent := unsentFrameCount > 0 && entry.Session == c.session && trackEntry.EndFrame()-uint64(unsentFrameCount) < c.nextFrame
		if !isFrameSent && (!isFiller || media.TicksToDuration(sample.DecodeTime+sample.Duration/2, trackEntry.Timescale) >= c.end) {
			break
		}
		if !isFiller {
			unsentFrameCount--
		}
	}
	return sentCount, unsentFrameCount
}

package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxCaptureOverlap is how far the capture times of entries may move back at a discontinuity.
const maxCaptureOverlap = time.Second

// isCapturedTooEarly reports whether added is from a time that viewers have passed, whatever its position would be.
func (c *Cutter) isCapturedTooEarly(added *frame, now time.Time) bool {
	session, pending, capturedAt := c.session, added.input.pending, added.findCaptureTime()
	switch {
	case len(pending) > 0 && pending[len(pending)-1].Discontinuity == added.Discontinuity:
		return false
	case capturedAt.Before(c.resumedAt), session.hasFrames && session.lead-added.DecodeTime > resendWindow:
		return true
	case session.state != stateUnmapped && added.Discontinuity <= session.discontinuity:
		return false
	case c.last == nil || c.last.CaptureTime.Sub(now) > maxCaptureOverlap/2:
		return false // An entry from the future was written under a wrong clock.
	}
	return capturedAt.Before(findCaptureEnd(c.last).Add(-maxCaptureOverlap - media.TimestampTolerance))
}

// hasLostTime reports whether added is current, although hold entries have passed its position too far to ever stop.
func (c *Cutter) hasLostTime(added *frame) bool {
	return c.session.state == stateMapped && c.last.Hold && added.findPosition() <= c.findHead()-maxLiveLateness &&
		!added.findCaptureTime().Before(findCaptureEnd(c.last))
}

// precedesHead reports whether added, which would be the first pending frame of its track, is too late for the next entry.
func (c *Cutter) precedesHead(added *frame) bool {
	lateness, timescale := c.findHead()-added.findPosition(), added.format.description.Timescale
	switch audioEnd, isOnGrid := c.findAudioEnd(timescale); {
	case !added.Track.IsVideo() && isOnGrid:
		return media.FindAudioFrameIndex(added.findPosition(), audioEnd, timescale) < 0
	case !added.Track.IsVideo():
		return lateness > maxEdgeMismatch
	case c.continuesPart(added):
		// Without this frame, viewers would get the slate until the next keyframe.
		return lateness > maxLiveLateness
	case added.Keyframe:
		return lateness > targetPartDuration
	}
	return lateness > media.TimestampTolerance
}

// updateMapping gives the session a new offset if its pending frames need one, and reports
// whether it has an offset. If isFinal is true, it does not wait for a track without a frame.
func (c *Cutter) updateMapping(isFinal bool) bool {
	session := c.session
	if audio := session.inputs[media.TrackAudio]; audio != nil && session.state != stateUnmapped {
		// A frame that shares its position with the one before it has no place in a part.
		for ; len(audio.pending) > 0 && c.precedesHead(audio.pending[0]); audio.pending = audio.pending[1:] {
			c.markLate(audio.pending[0])
		}
	}
	first := session.findFirstPending()
	if first == nil {
		return session.state != stateUnmapped
	}
	// A hold entry tells viewers that the timeline leaves out frames, here or before the generation.
	switch {
	case c.last == nil && !c.resumedAt.IsZero():
		c.openShow(c.tickedAt)
	case session.state != stateMapped:
	case !c.IsLive():
		session.state = stateUnmapped
	case first.findPosition()-c.findHead() > maxFillerDuration+c.lag:
		session.state = stateUnmapped
		c.writeHoldsBeforeMapping(first)
	}
	if session.state == stateUnmapped && (isFinal || !c.awaitsTrack(first)) {
		c.anchorSession(first)
	}
	return session.state != stateUnmapped
}

// awaitsTrack reports whether a declared track has no pending frame, and may still send one from the time of first.
func (c *Cutter) awaitsTrack(first *frame) bool {
	timeout := maxTrackJitter + c.lag
	if !c.IsLive() && c.resumedAt.IsZero() {
		// No viewer waits for the audio of a show that has not started.
		timeout = MaxTrackLag
	}
	for input := range c.session.listInputs() {
		if len(input.pending) == 0 {
			return c.session.lead-first.DecodeTime <= timeout
		}
	}
	return false
}

// anchorSession maps first to the end of the timeline, or up to one
// audio frame later, so that the audio continues sample-exactly.
func (c *Cutter) anchorSession(first *frame) {
	session := c.session
	if c.IsLive() && c.findHead() < c.earlierChunksEnd {
		c.writeHoldsBeforeMapping(first)
	}
	session.state, session.offset = stateAnchored, (c.findHead() - first.DecodeTime).Round(time.Microsecond)
	if audio := session.inputs[media.TrackAudio]; audio != nil && len(audio.pending) > 0 {
		sound := audio.pending[0]
		sampleRate, start := sound.format.description.Timescale, c.findAudioStart(sound.format)
		frameCount := max(0, media.DurationToTicks(sound.findPosition(), sampleRate)-start+media.AudioFrameSamples*9/10) / media.AudioFrameSamples
		session.offset = (media.TicksToDuration(start+frameCount*media.AudioFrameSamples, sampleRate) - sound.DecodeTime).Round(time.Microsecond)
	}
	session.discontinuity, session.captureOffset = first.Discontinuity, first.CaptureOffset
	for _, later := range first.input.pending {
		if later.Discontinuity == first.Discontinuity {
			session.captureOffset = later.CaptureOffset
		}
	}
	c.progressPosition = session.lead + session.offset
}

func findCaptureEnd(entry *media.IndexEntry) time.Time { return entry.CaptureTime.Add(entry.Duration) }

func findWriteTime(entry *media.IndexEntry) time.Time {
	return findCaptureEnd(entry).Add(entry.CutDelay)
}

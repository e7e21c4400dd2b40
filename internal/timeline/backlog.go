package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxCaptureJitter is how far the capture offsets of frames with continuous timestamps may differ.
const maxCaptureJitter = 250 * time.Millisecond

// deferBreak reports whether added, which is a break, continues the session's mapping instead.
// A break closes the open slots, which are the only ones for the rest of a backlog. It therefore waits
// for a frame from after them, and until then deferBreak moves decode times to their capture times.
func (c *Cutter) deferBreak(input *input, added *frame) bool {
	session := c.session
	hasOpenSlot := slices.ContainsFunc(input.slots, func(candidate *slot) bool { return candidate.isOpen })
	if !session.isAnchored || !hasOpenSlot || !session.findCaptureTime(added).Before(c.last.CaptureTime.Add(c.last.Duration)) {
		return false
	}
	if !session.isTimestampBreak(input, added) {
		return true
	}
	shift := added.CaptureOffset - session.captureOffset
	if session.backlogShift != 0 && (shift-session.backlogShift).Abs() < maxCaptureJitter {
		shift = session.backlogShift
	}
	shifted := *added
	shifted.DecodeTime, shifted.CaptureOffset = added.DecodeTime+shift, added.CaptureOffset-shift
	if session.isTimestampBreak(input, &shifted) {
		return false
	}
	*added, session.backlogShift = shifted, shift
	return true
}

// hasOtherAudioFormat reports whether added is audio that the slots of the current mapping cannot hold.
func (s *session) hasOtherAudioFormat(added *frame) bool {
	return added.Track == media.TrackAudio && s.isAnchored && !added.format.isSame(s.audioFormat)
}

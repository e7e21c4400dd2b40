package timeline

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A session that starts during an outage has a backlog from the time of the previous session's hold entries.
// New entries for it would go back in capture time, so it adopts the empty slots of those, and fills them by capture time.

// adoptedDiscontinuityIndex is the discontinuityIndex of adopted slots.
const adoptedDiscontinuityIndex = math.MaxUint64

// newSession returns the session id, with the empty slots of the hold entries at the end of the timeline.
func (c *Cutter) newSession(id uint64, now time.Time) *session {
	next := &session{id: id, startedAt: now, adoptsSlots: true, minDelay: math.MaxInt64}
	if c.session == nil {
		return next
	}
	for _, input := range c.session.inputs {
		if input == nil {
			continue
		}
		for _, candidate := range input.slots {
			if candidate.index >= c.holdIndex && candidate.isOpen && candidate.count == 0 {
				next.adoptSlot(*candidate)
			}
		}
	}
	return next
}

func (s *session) adoptSlot(adopted slot) {
	adopted.first, adopted.discontinuityIndex, adopted.brokenAt = 0, adoptedDiscontinuityIndex, time.Time{}
	adopted.offset, adopted.capturedAt = 0, adopted.capturedAt.Add(-adopted.offset)
	s.getInput(adopted.track).addSlot(&adopted)
}

// trackHolds takes each entry in order. A session adopts the slots of a hold entry from before its first mapping.
func (c *Cutter) trackHolds(entry *media.IndexEntry, now time.Time) {
	if !entry.Hold {
		c.holdIndex = entry.Index + 1
	}
	if c.session == nil {
		return
	}
	if c.session.adoptsSlots = c.session.adoptsSlots && !c.session.isAnchored; c.session.adoptsSlots {
		for _, trackEntry := range entry.Tracks {
			c.session.adoptSlot(*newSlot(entry, trackEntry, 0, now))
		}
	}
	c.session.addUndeclaredSlots(entry, now)
}

// declineAdoptedSlots removes them if added is the session's first frame and is recent.
// In an adopted slot, the first keyframe would not reach live viewers.
func (c *Cutter) declineAdoptedSlots(added *frame, now time.Time) {
	session := c.session
	if !session.hasReceivedFrame && session.adoptsSlots && added.Number == 0 && !c.precedesTimeline(added, now) {
		session.adoptsSlots = false
		for _, input := range session.inputs {
			if input != nil {
				input.closeSlotsBefore(c.nextIndex)
			}
		}
	}
	session.hasReceivedFrame = true
}

// precedesAdoptedSlots reports whether added was captured before the adopted slots of input.
func (s *session) precedesAdoptedSlots(input *input, added *frame) bool {
	first := input.findFirstOpenSlot()
	if first == nil || first.discontinuityIndex != adoptedDiscontinuityIndex || input.hasAdoptedFrames() {
		return false
	}
	distance := first.capturedAt.Add(first.findDecodeTime()).Sub(s.findCaptureTime(added))
	if !input.track.IsVideo() {
		return distance > 0
	}
	// A video part can start with a picture from the time of the part before it.
	return distance > targetPartDuration
}

func (i *input) hasAdoptedFrames() bool {
	return i.refill.discontinuityIndex == adoptedDiscontinuityIndex
}

// shareAdoptedShift gives shift to the tracks that have no frame in an adopted slot yet, so that all stay aligned.
func (s *session) shareAdoptedShift(shift time.Duration) {
	for input := range s.listInputs() {
		if !input.hasAdoptedFrames() {
			input.refill.shift = shift
		}
	}
}

package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxCaptureJitter is how far the capture offsets of frames with continuous timestamps may differ.
const maxCaptureJitter = 250 * time.Millisecond

// shiftResolution exceeds the rounding of timestamps, so that a new origin usually finds the same shift and builds the same parts.
const shiftResolution = 10 * time.Millisecond

// deferBreak reports whether added, which is a break, continues the session's mapping instead.
// A break closes the open slots, which are the only ones for the rest of a backlog. It therefore waits
// for a frame from after them, and until then deferBreak moves decode times to their capture times.
func (c *Cutter) deferBreak(input *input, added *frame) bool {
	session := c.session
	hasOpenSlot := input.findFirstOpenSlot() != nil
	for other := range session.listInputs() {
		hasOpenSlot = hasOpenSlot || input.isNew && other.findFirstOpenSlot() != nil
	}
	if !session.isAnchored || !hasOpenSlot || !session.findCaptureTime(added).Before(c.last.CaptureTime.Add(c.last.Duration)) {
		return false
	}
	if !session.isTimestampBreak(input, added) {
		return c.precedesAudioEnd(added)
	}
	shift := (added.CaptureOffset - session.captureOffset).Round(shiftResolution)
	if session.backlogShift != 0 && (shift-session.backlogShift).Abs() < maxCaptureJitter {
		shift = session.backlogShift
	}
	shifted := *added
	shifted.DecodeTime, shifted.CaptureOffset = added.DecodeTime+shift, added.CaptureOffset-shift
	if session.isTimestampBreak(input, &shifted) || !c.precedesAudioEnd(&shifted) {
		return false
	}
	*added, session.backlogShift = shifted, shift
	return true
}

func (i *input) findFirstOpenSlot() *slot {
	if index := slices.IndexFunc(i.slots, func(candidate *slot) bool { return candidate.isOpen }); index >= 0 {
		return i.slots[index]
	}
	return nil
}

// precedesNewTrack reports whether added is video of a backlog, from before the first entry that has or can have its track.
func (c *Cutter) precedesNewTrack(input *input, added *frame) bool {
	start := c.findHead()
	if first := input.findFirstOpenSlot(); first != nil {
		start = media.TicksToDuration(first.startTicks, first.timescale)
	}
	return input.isNew && input.track.IsVideo() && c.session.isAnchored && c.last.Hold && added.DecodeTime+c.session.offset < start-maxEdgeMismatch
}

// precedesAudioEnd is false for audio in another format that is after the last audio slot, which can end before its entry.
func (c *Cutter) precedesAudioEnd(added *frame) bool {
	format := c.session.audioFormat
	return !c.session.hasOtherAudioFormat(added) || format != nil && media.DurationToTicks(added.DecodeTime+c.session.offset, format.description.Timescale) < c.audioStart
}

// hasOtherAudioFormat reports whether added is audio that the slots of the current mapping cannot hold.
func (s *session) hasOtherAudioFormat(added *frame) bool {
	return added.Track == media.TrackAudio && s.isAnchored && !added.format.isSame(s.audioFormat)
}

// refillState continues the mapping from before a break, for the late frames that a host resends to a new origin.
type refillState struct {
	offset, shift time.Duration
	aligner       audioAligner
}

// mapResentFrame gives added its time in the mapping of reference, the first open slot that may take it.
func (c *Cutter) mapResentFrame(input *input, added *frame, reference *slot) {
	state, aligner, minShift := &input.refill, &input.aligner, maxClockStep
	if reference.isBeforeBreak {
		if state.offset != reference.offset || !state.aligner.isContinuous {
			state.offset, state.aligner = reference.offset, audioAligner{nextTicks: reference.startTicks}
		}
		aligner, minShift = &state.aligner, maxCaptureJitter
	}
	added.DecodeTime += c.updateRefillShift(state, added, reference, minShift)
	if input.track == media.TrackAudio {
		added.audioTicks = media.DurationToTicks(added.DecodeTime+reference.offset, reference.timescale)
		if added.hasOtherFormat = added.format.version != reference.initVersion; !added.hasOtherFormat {
			aligner.alignFrame(added, added.audioTicks)
		}
	}
}

// updateRefillShift returns what an earlier origin added to the decode time of added if it deferred a break.
// It is 0 if the capture offsets of added and reference differ by less than minShift.
func (c *Cutter) updateRefillShift(state *refillState, added *frame, reference *slot, minShift time.Duration) time.Duration {
	if shift := c.session.findCaptureTime(added).Sub(reference.capturedAt) - added.DecodeTime; shift.Abs() < minShift {
		state.shift = 0
	} else if (shift - state.shift).Abs() >= maxCaptureJitter {
		state.shift = shift.Round(shiftResolution)
	}
	return state.shift
}

// restoreBacklogShift repeats the shift of deferBreak for a resent video frame that the entry of target names.
// A frame whose decode time fits target had no shift, whatever its capture time is.
func (c *Cutter) restoreBacklogShift(input *input, added *frame, target *slot) {
	distance := target.measureDistance(added.DecodeTime)
	if distance <= maxCaptureJitter {
		return
	}
	if shifted := added.DecodeTime + c.updateRefillShift(&input.refill, added, target, maxCaptureJitter); target.measureDistance(shifted) < distance {
		added.DecodeTime = shifted
	}
}

// measureDistance returns how far decodeTime is outside the time range of s.
func (s *slot) measureDistance(decodeTime time.Duration) time.Duration {
	position := decodeTime + s.offset
	return max(media.TicksToDuration(s.startTicks, s.timescale)-position, position-media.TicksToDuration(s.endTicks, s.timescale), 0)
}

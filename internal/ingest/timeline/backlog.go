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

// deferDiscontinuity reports whether added, which is a discontinuity, continues the session's mapping instead.
// A discontinuity closes the open slots, which are the only ones for the rest of a backlog. It therefore waits
// for a frame from after them, and until then deferDiscontinuity moves decode times to their capture times.
func (c *Cutter) deferDiscontinuity(input *input, added *frame) bool {
	session := c.session
	hasOpenSlot := input.findFirstOpenSlot() != nil
	for other := range session.listInputs() {
		hasOpenSlot = hasOpenSlot || input.isNew && other.findFirstOpenSlot() != nil
	}
	if !session.isAnchored || !hasOpenSlot || !session.findCaptureTime(added).Before(c.last.CaptureTime.Add(c.last.Duration)) {
		return false
	}
	if !session.isTimestampDiscontinuity(input, added) {
		return c.precedesAudioEnd(added)
	}
	if latest := input.latest; latest != nil && (added.CaptureOffset-session.captureOffset).Abs() < maxEdgeMismatch {
		// A track whose frames are further apart than the jump has passed it unnoticed.
		session.captureOffset = latest.CaptureOffset
	}
	shift := (added.CaptureOffset - session.captureOffset).Round(shiftResolution)
	if session.backlogShift != 0 && (shift-session.backlogShift).Abs() < maxCaptureJitter {
		shift = session.backlogShift
	}
	if recorded, found := added.findShiftFor(session.offset); found && recorded != 0 {
		shift = recorded
	}
	shifted := *added
	shifted.applyShift(shift)
	if session.isTimestampDiscontinuity(input, &shifted) || !c.precedesAudioEnd(&shifted) {
		return false
	}
	*added, session.backlogShift = shifted, shift
	return true
}

// findFirstOpenSlot returns the first slot that may take a frame that no entry names or follows, or nil.
func (i *input) findFirstOpenSlot() *slot {
	if index := slices.IndexFunc(i.slots, func(candidate *slot) bool { return candidate.isOpen && candidate.limit > i.nextUnassigned }); index >= 0 {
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
	format, positioned := c.session.audioFormat, *added
	switch {
	case !c.session.hasOtherAudioFormat(added):
		return true
	case format == nil:
		return c.session.findOtherFormatSlot(c.session.inputs[media.TrackAudio], &positioned) != nil
	}
	return media.DurationToTicks(added.DecodeTime+c.session.offset, format.description.Timescale) < c.audioStart
}

// hasOtherAudioFormat reports whether added is audio that the slots of the current mapping cannot hold.
func (s *session) hasOtherAudioFormat(added *frame) bool {
	return added.Track == media.TrackAudio && s.isAnchored && !added.format.isSame(s.audioFormat)
}

// refillState continues a mapping for late frames: one from before a discontinuity, or that of an earlier origin.
type refillState struct {
	// discontinuityIndex is that of the mapping's slots.
	discontinuityIndex uint64
	shift              time.Duration
	aligner            audioAligner
	// previous is the track's latest frame in the mapping, or nil.
	previous *frame
}

// addToMapping puts added into an open slot of the mapping of reference, which is
// the first one that may take it. It reports false, and changes nothing, if none does.
func (c *Cutter) addToMapping(input *input, added *frame, reference *slot) bool {
	state, mapped, minShift := input.refill, *added, maxCaptureJitter
	if state.discontinuityIndex != reference.discontinuityIndex {
		state = refillState{discontinuityIndex: reference.discontinuityIndex, shift: state.shift, aligner: audioAligner{nextTicks: reference.startTicks}}
	}
	if reference.discontinuityIndex == 0 {
		state.aligner, minShift = input.aligner, maxClockStep
	}
	isNext := state.previous != nil && added.Number == state.previous.Number+1
	if isNext {
		mapped.applyShift(state.previous.shift)
	}
	isContinuous := isNext && (mapped.CaptureOffset-state.previous.CaptureOffset).Abs() <= maxClockStep && mapped.DecodeTime >= state.previous.DecodeTime-maxBackwardStep
	shift, isRecorded := added.findShiftFor(reference.offset)
	if isRecorded {
		mapped, state.shift, isContinuous = *added, shift, true
		mapped.applyShift(shift)
	} else if !isContinuous {
		if mapped = *added; isNext || !c.session.continuesBurst(input, added, reference) {
			mapped.applyShift(c.updateRefillShift(&state, added, reference, minShift))
		}
	}
	if input.track == media.TrackAudio {
		mapped.audioTicks = media.DurationToTicks(mapped.DecodeTime+reference.offset, reference.timescale)
		if mapped.hasOtherFormat = added.format.version != reference.initVersion; !mapped.hasOtherFormat {
			state.aligner.resumeAtSlot(&mapped, mapped.audioTicks, input.slots, reference.discontinuityIndex)
			state.aligner.alignFrame(&mapped, mapped.audioTicks)
		}
	}
	target := input.findOpenSlot(&mapped, reference.discontinuityIndex)
	switch {
	case target == nil:
		return false
	case reference.discontinuityIndex == 0:
		if input.aligner = state.aligner; c.session.isOffsetRecovered && !isRecorded && added.Number+1 == input.nextUnassigned {
			// The earlier origin compared the next frame with this one, and not with its entries.
			c.session.captureOffset = min(c.session.captureOffset, mapped.CaptureOffset)
		}
	case isContinuous:
	case isNext && added.Number >= input.nextUnassigned && !target.brokenAt.IsZero() && !c.session.findCaptureTime(added).Before(target.brokenAt.Add(-maxCaptureJitter)),
		mapped.shift != 0 && target.measureDistance(mapped.DecodeTime) > maxCaptureJitter:
		return false // The track has reached the discontinuity.
	}
	if !isContinuous && reference.discontinuityIndex == adoptedDiscontinuityIndex {
		c.session.shareAdoptedShift(state.shift)
	}
	*added, state.previous = mapped, added
	input.refill, input.nextUnassigned = state, max(input.nextUnassigned, added.Number+1)
	c.addLateFrame(input, target, added)
	return true
}

// continuesBurst reports whether only the decode time of added fits the slots from first on, which may be nil.
// The capture times of a burst are earlier than those of its entries, whereas a jump leaves them right.
func (s *session) continuesBurst(input *input, added *frame, first *slot) bool {
	return first != nil && first.capturedAt.Add(first.findDecodeTime()).Sub(s.findCaptureTime(added)) > maxCaptureError &&
		slices.ContainsFunc(input.slots, func(candidate *slot) bool {
			return candidate.discontinuityIndex == first.discontinuityIndex && candidate.measureDistance(added.DecodeTime) <= maxCaptureJitter
		})
}

// findDecodeTime returns the decode time at which s starts.
func (s *slot) findDecodeTime() time.Duration {
	return media.TicksToDuration(s.startTicks, s.timescale) - s.offset
}

// addResentFrame tries addToMapping for each mapping that has an open slot for the number of added.
func (c *Cutter) addResentFrame(input *input, added *frame) bool {
	var reference *slot
	for _, candidate := range input.slots {
		if candidate.isOpen && added.Number < candidate.limit && (reference == nil || candidate.discontinuityIndex != reference.discontinuityIndex) {
			if reference = candidate; c.addToMapping(input, added, reference) {
				return true
			}
		}
	}
	return false
}

// applyShift adds shift to the decode time of f, and keeps its capture time.
func (f *frame) applyShift(shift time.Duration) {
	f.DecodeTime, f.CaptureOffset, f.shift = f.DecodeTime+shift, f.CaptureOffset-shift, f.shift+shift
}

// updateRefillShift returns what an earlier origin added to the decode time of added if it deferred a discontinuity.
// It is 0 if the capture offsets of added and reference differ by less than minShift.
func (c *Cutter) updateRefillShift(state *refillState, added *frame, reference *slot, minShift time.Duration) time.Duration {
	if shift := c.session.findCaptureTime(added).Sub(reference.capturedAt) - added.DecodeTime; shift.Abs() < minShift {
		state.shift = 0
	} else if (shift - state.shift).Abs() >= maxCaptureJitter {
		state.shift = shift.Round(shiftResolution)
	}
	return state.shift
}

// restoreBacklogShift repeats the shift of deferDiscontinuity for a resent video frame that the entry of target names.
// A frame whose decode time fits target had no shift, whatever its capture time is.
func (c *Cutter) restoreBacklogShift(input *input, added *frame, target *slot) {
	if shift, found := added.findShiftFor(target.offset); found {
		added.applyShift(shift)
		return
	}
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

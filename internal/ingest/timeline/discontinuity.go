package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A discontinuity reaches the tracks one after another. Entries wait for the track that lags in any
// case, so the frames after the discontinuity wait too, until every track has sent those before it.

// pendingDiscontinuity is the frames from a discontinuity on, in their order of arrival.
type pendingDiscontinuity struct {
	frames []*frame
	// decodeTime is where the discontinuity is on the media clock before it.
	decodeTime time.Duration
	// isAwaited marks the tracks that may still send frames from before the discontinuity, until frames spans timeout.
	// That is media time, because a stalled uplink delays all tracks alike.
	isAwaited [media.TrackCount]bool
	hasFrames [media.TrackCount]bool
	timeout   time.Duration
}

// receiveFrame takes a frame that no entry has yet.
func (c *Cutter) receiveFrame(input *input, added *frame, now time.Time) error {
	session := c.session
	if c.declineAdoptedSlots(added, now); input.lacksReference && !added.Keyframe || session.precedesAdoptedSlots(input, added) {
		c.discardNewFrame(input, added)
		return nil
	}
	input.lacksReference = false
	if c.addFrameBeforeDiscontinuity(input, added) {
		if session.adoptsSlots && now.Sub(session.findCaptureTime(added)) < maxHoldAge+maxLiveLateness {
			c.pauseHolds(now)
		}
		return session.limiter.addLateFrame(added.Size, added.DecodeTime+added.slot.offset)
	}
	session.shiftFrameBeforeDiscontinuity(input, added)
	waiting := &session.pendingDiscontinuity
	if len(waiting.frames) == 0 {
		session.ignoreCaptureOutlier(input, added)
		isDiscontinuity := c.startsDiscontinuity(input, added, now)
		if !isDiscontinuity || !session.awaitLateTracks(input, added, c.resumedAt) {
			return c.placeFrame(input, added, isDiscontinuity, now)
		}
	} else if !waiting.hasFrames[added.Track] && c.precedesDiscontinuity(input, added) {
		err := c.placeFrame(input, added, false, now)
		if waiting.isAwaited[added.Track] = input.expectsFrameBefore(waiting.decodeTime); err != nil || slices.Contains(waiting.isAwaited[:], true) {
			return err
		}
		return c.releaseDiscontinuity(now)
	}
	waiting.frames = append(waiting.frames, added)
	waiting.hasFrames[added.Track], waiting.isAwaited[added.Track] = true, false
	if slices.Contains(waiting.isAwaited[:], true) && len(waiting.frames) < maxPendingFrames && !waiting.hasExpired() {
		return nil
	}
	return c.releaseDiscontinuity(now)
}

// startsDiscontinuity reports whether the session needs a new mapping from added on.
func (c *Cutter) startsDiscontinuity(input *input, added *frame, now time.Time) bool {
	// If no entry has a slot for new audio, a discontinuity would also close those of the video.
	return c.isDiscontinuity(input, added) && !c.deferDiscontinuity(input, added) &&
		(!c.session.hasOtherAudioFormat(added) || c.session.audioFormat != nil || !c.precedesTimeline(added, now))
}

// precedesDiscontinuity reports whether added belongs to the mapping that the pending discontinuity ends.
func (c *Cutter) precedesDiscontinuity(input *input, added *frame) bool {
	shifted := *added
	if c.session.hasOtherAudioFormat(added) || c.session.isTimestampDiscontinuity(input, added) && !c.deferDiscontinuity(input, &shifted) ||
		shifted.DecodeTime >= c.session.pendingDiscontinuity.decodeTime {
		return false
	}
	*added = shifted
	return true
}

// awaitLateTracks starts a pending discontinuity at added, and reports whether any other track has yet to reach it.
func (s *session) awaitLateTracks(source *input, added *frame, resumedAt time.Time) bool {
	waiting := pendingDiscontinuity{decodeTime: added.DecodeTime}
	if s.isTimestampDiscontinuity(source, added) {
		waiting.decodeTime = max(s.lead, source.lastDecodeTime+source.frameInterval, added.DecodeTime+added.CaptureOffset-s.captureOffset)
	}
	for other := range s.listInputs() {
		maxLag := other.lag.allowance + trackLagMargin
		isBehind := s.lead-other.lastDecodeTime <= maxLag && other.expectsFrameBefore(waiting.decodeTime)
		if !other.hasFrames && !s.isAnchored {
			// The lag is unknown, and media from before resumedAt can wait because viewers do not get it.
			maxLag = min(resumedAt.Sub(s.findCaptureTime(added)), MaxTrackLag)
			isBehind = maxLag > 0
		} else if !other.hasFrames {
			isBehind = other.lag.findReported() > 0 && other.findFirstOpenSlot() != nil
		}
		if other != source && !other.isRemoved && isBehind {
			waiting.isAwaited[other.track], waiting.timeout = true, max(waiting.timeout, maxLag)
		}
	}
	s.pendingDiscontinuity = waiting
	return waiting.timeout > 0
}

func (i *input) expectsFrameBefore(decodeTime time.Duration) bool {
	return i.lastDecodeTime+i.frameInterval < decodeTime-timestampTolerance
}

// releaseDiscontinuity ends the wait for late tracks.
func (c *Cutter) releaseDiscontinuity(now time.Time) (err error) {
	frames := c.session.pendingDiscontinuity.frames
	c.session.pendingDiscontinuity = pendingDiscontinuity{}
	for index, waiting := range frames {
		input := c.session.getInput(waiting.Track)
		if index == 0 {
			err = c.placeFrame(input, waiting, c.startsDiscontinuity(input, waiting, now), now)
		} else if err == nil {
			err = c.receiveFrame(input, waiting, now)
		}
	}
	return err
}

// releaseAllDiscontinuities is for a session that sends no further frames.
func (c *Cutter) releaseAllDiscontinuities(now time.Time) {
	for c.session != nil && len(c.session.pendingDiscontinuity.frames) > 0 {
		_ = c.releaseDiscontinuity(now) // The frames beyond a limit of the session are not saved.
	}
}

// hasExpired reports whether the awaited tracks have stopped while another has continued.
func (b *pendingDiscontinuity) hasExpired() bool {
	first, last := b.frames[0], b.frames[len(b.frames)-1]
	// The capture times advance even if the timestamps jump back again.
	return last.DecodeTime-first.DecodeTime+max(last.CaptureOffset-first.CaptureOffset, 0) > b.timeout
}

// endMapping cuts the frames before added, which is a discontinuity. If the timestamps continue, the
// video that has arrived ahead of it stays pending: its entries would leave no slot for a track that lags.
// A track that is behind it keeps its open slots, each of which has its own offset.
func (c *Cutter) endMapping(source *input, added *frame, now time.Time) {
	session := c.session
	var later [media.TrackCount][]*frame
	if session.lead-added.DecodeTime >= minReportedLag && !session.isTimestampDiscontinuity(source, added) {
		for input := range session.listInputs() {
			if index := slices.IndexFunc(input.pending, func(pending *frame) bool { return pending.DecodeTime >= added.DecodeTime }); index >= 0 && input.track.IsVideo() {
				later[input.track], input.pending, input.prefix = slices.Clone(input.pending[index:]), input.pending[:index], videoEncoder{}
			}
		}
	}
	c.cutPendingFrames(now, false)
	session.mappingEnd = session.findMappingEnd(added)
	for _, input := range session.inputs {
		if input == nil {
			continue
		} else if input == source || input.isRemoved || len(later[input.track]) > 0 {
			input.closeSlotsBefore(c.nextIndex)
		} else if first := input.findFirstOpenSlot(); first != nil && first.discontinuityIndex == 0 {
			input.refill = refillState{discontinuityIndex: c.nextIndex, shift: session.backlogShift, aligner: input.aligner, previous: input.latest}
		}
		input.markDiscontinuity(c.nextIndex, session.findCaptureTime(added))
		c.saveCompleteSlots(input)
	}
	source.brokenAt = time.Time{}
	session.resetAnchor()
	for track, frames := range later {
		for _, pending := range frames {
			input := session.inputs[track]
			session.measureFrame(input, pending)
			input.pending = append(input.pending, pending)
		}
	}
}

// markDiscontinuity ends the mapping of the track's slots at the entry discontinuityIndex, whose media was captured at brokenAt.
func (i *input) markDiscontinuity(discontinuityIndex uint64, brokenAt time.Time) {
	i.brokenAt = brokenAt
	for _, earlier := range i.slots {
		if earlier.discontinuityIndex == 0 {
			earlier.discontinuityIndex, earlier.brokenAt = discontinuityIndex, brokenAt
		}
	}
}

// addFrameBeforeDiscontinuity puts added into a slot that is open from before a discontinuity, and otherwise closes those slots.
// It reports whether added has one. The frame does not belong to the next mapping then, so it must not anchor it.
func (c *Cutter) addFrameBeforeDiscontinuity(input *input, added *frame) bool {
	for first := input.findFirstOpenSlot(); first != nil && first.discontinuityIndex != 0; first = input.findFirstOpenSlot() {
		if c.addToMapping(input, added, first) {
			return true
		}
		endIndex := first.index
		for _, candidate := range input.slots {
			if candidate.discontinuityIndex == first.discontinuityIndex {
				endIndex = candidate.index + 1
			}
		}
		input.closeSlotsBefore(endIndex)
		c.saveCompleteSlots(input)
	}
	return false
}

// shiftFrameBeforeDiscontinuity moves a frame from before the latest discontinuity, which has no
// slot there, to its capture time in the current mapping. It would otherwise be another discontinuity.
func (s *session) shiftFrameBeforeDiscontinuity(input *input, added *frame) {
	if step := added.CaptureOffset - s.captureOffset; s.hasFrames && step.Abs() > maxCaptureJitter && s.findCaptureTime(added).Before(input.brokenAt) {
		added.applyShift(step)
	} else {
		input.brokenAt = time.Time{}
	}
}

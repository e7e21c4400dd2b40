package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A break reaches the tracks one after another. Entries wait for the track that lags in any
// case, so the frames after the break wait too, until every track has sent those before it.

// pendingBreak is the frames from a break on, in their order of arrival.
type pendingBreak struct {
	frames []*frame
	// decodeTime is where the break is on the media clock before it.
	decodeTime time.Duration
	// isAwaited marks the tracks that may still send frames from before the break, until timeout after the first frame.
	isAwaited [media.TrackCount]bool
	hasFrames [media.TrackCount]bool
	timeout   time.Duration
}

// endedMapping is the session's state at a break, for video that was too far behind to be awaited.
type endedMapping struct {
	// endIndex is the first entry after the break.
	endIndex                    uint64
	captureOffset, backlogShift time.Duration
}

// receiveFrame takes a frame that no entry has yet.
func (c *Cutter) receiveFrame(input *input, added *frame, now time.Time) error {
	session := c.session
	if c.addFrameBeforeBreak(input, added) {
		return session.limiter.addFrame(added.Size, 0)
	}
	waiting := &session.pendingBreak
	if len(waiting.frames) == 0 {
		session.ignoreCaptureOutlier(added)
		isBreak := c.startsBreak(input, added, now)
		if !isBreak || !session.awaitLateTracks(input, added) {
			return c.placeFrame(input, added, isBreak, now)
		}
	} else if !waiting.hasFrames[added.Track] && c.precedesBreak(input, added) {
		err := c.placeFrame(input, added, false, now)
		if waiting.isAwaited[added.Track] = input.expectsFrameBefore(waiting.decodeTime); err != nil || slices.Contains(waiting.isAwaited[:], true) {
			return err
		}
		return c.releaseBreak(now)
	}
	waiting.frames = append(waiting.frames, added)
	waiting.hasFrames[added.Track], waiting.isAwaited[added.Track] = true, false
	if slices.Contains(waiting.isAwaited[:], true) && len(waiting.frames) < maxPendingFrames {
		return nil
	}
	return c.releaseBreak(now)
}

// startsBreak reports whether the session needs a new mapping from added on.
func (c *Cutter) startsBreak(input *input, added *frame, now time.Time) bool {
	if c.session.hasOtherAudioFormat(added) && c.session.audioFormat == nil && c.precedesTimeline(added, now) {
		return false // No entry has a slot for it, and a break would also close those of the video.
	}
	return c.isBreak(input, added) && !c.deferBreak(input, added)
}

// precedesBreak reports whether added belongs to the mapping that the pending break ends.
func (c *Cutter) precedesBreak(input *input, added *frame) bool {
	shifted := *added
	if c.session.hasOtherAudioFormat(added) || c.session.isTimestampBreak(input, added) && !c.deferBreak(input, &shifted) ||
		shifted.DecodeTime >= c.session.pendingBreak.decodeTime {
		return false
	}
	*added = shifted
	return true
}

// awaitLateTracks starts a pending break at added, and reports whether any other track has yet to reach it.
func (s *session) awaitLateTracks(source *input, added *frame) bool {
	waiting := pendingBreak{decodeTime: added.DecodeTime}
	if s.isTimestampBreak(source, added) {
		waiting.decodeTime = max(s.lead, source.lastDecodeTime+source.frameInterval)
	}
	for other := range s.listInputs() {
		maxLag := other.lag.allowance + trackLagMargin
		if other != source && other.hasFrames && !other.isRemoved && s.lead-other.lastDecodeTime <= maxLag && other.expectsFrameBefore(waiting.decodeTime) {
			waiting.isAwaited[other.track], waiting.timeout = true, max(waiting.timeout, maxLag)
		}
	}
	s.pendingBreak = waiting
	return waiting.timeout > 0
}

func (i *input) expectsFrameBefore(decodeTime time.Duration) bool {
	return i.lastDecodeTime+i.frameInterval < decodeTime-timestampTolerance
}

// releaseBreak ends the wait for late tracks.
func (c *Cutter) releaseBreak(now time.Time) (err error) {
	frames := c.session.pendingBreak.frames
	c.session.pendingBreak = pendingBreak{}
	for index, waiting := range frames {
		input := c.session.getInput(waiting.Track)
		if index == 0 {
			err = c.placeFrame(input, waiting, c.startsBreak(input, waiting, now), now)
		} else if err == nil {
			err = c.receiveFrame(input, waiting, now)
		}
	}
	return err
}

// releaseAllBreaks is for a session that sends no further frames.
func (c *Cutter) releaseAllBreaks(now time.Time) {
	for c.session != nil && len(c.session.pendingBreak.frames) > 0 {
		_ = c.releaseBreak(now) // The frames beyond a limit of the session are not saved.
	}
}

// expireBreak stops waiting for a late track that has stopped.
func (c *Cutter) expireBreak(now time.Time) {
	if waiting := &c.session.pendingBreak; len(waiting.frames) > 0 && now.Sub(waiting.frames[0].arrivedAt).Abs() > waiting.timeout {
		_ = c.releaseBreak(now) // The frames beyond a limit of the session are not saved.
	}
}

// endMapping cuts the frames before added, which is a break. If the timestamps continue, the
// video that has arrived ahead of it stays pending: its entries would leave no slot for a track that lags.
// Video that is behind it keeps its open slots, each of which has its own offset.
func (c *Cutter) endMapping(source *input, added *frame, now time.Time) {
	session := c.session
	var later [media.TrackCount][]*frame
	if session.lead-added.DecodeTime >= minReportedLag && !session.isTimestampBreak(source, added) {
		for input := range session.listInputs() {
			if index := slices.IndexFunc(input.pending, func(pending *frame) bool { return pending.DecodeTime >= added.DecodeTime }); index >= 0 && input.track.IsVideo() {
				later[input.track], input.pending, input.prefix = slices.Clone(input.pending[index:]), input.pending[:index], videoEncoder{}
			}
		}
	}
	c.cutPendingFrames(now, false)
	for input := range session.listInputs() {
		if input == source || !input.track.IsVideo() || input.isRemoved || len(later[input.track]) > 0 {
			input.endedMapping = nil
			input.closeSlotsBefore(c.nextIndex)
		} else {
			input.endedMapping = &endedMapping{endIndex: c.nextIndex, captureOffset: session.captureOffset, backlogShift: session.backlogShift}
		}
		c.saveCompleteSlots(input)
	}
	session.resetAnchor()
	for track, frames := range later {
		for _, pending := range frames {
			input := session.inputs[track]
			session.measureFrame(input, pending)
			input.pending = append(input.pending, pending)
		}
	}
}

// addFrameBeforeBreak puts video into a slot that endMapping left open, and reports whether it has one.
// The frame does not belong to the next mapping, so it must not anchor it.
func (c *Cutter) addFrameBeforeBreak(input *input, added *frame) bool {
	mapping := input.endedMapping
	if mapping == nil {
		return false
	}
	shifted, step := *added, added.CaptureOffset-mapping.captureOffset
	if (step - mapping.backlogShift).Abs() < step.Abs() {
		shifted.DecodeTime, step = added.DecodeTime+mapping.backlogShift, step-mapping.backlogShift
	}
	target := input.findOpenSlot(&shifted)
	if target == nil || target.index >= mapping.endIndex || target.measureDistance(shifted.DecodeTime) > maxCaptureJitter ||
		step.Abs() > maxClockStep || shifted.DecodeTime < input.lastDecodeTime-maxBackwardStep {
		input.endedMapping = nil
		input.closeSlotsBefore(mapping.endIndex)
		c.saveCompleteSlots(input)
		return false
	}
	added.DecodeTime, input.lastDecodeTime, input.nextUnassigned = shifted.DecodeTime, shifted.DecodeTime, added.Number+1
	c.addLateFrame(input, target, added)
	return true
}

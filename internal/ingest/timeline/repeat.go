package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Every part needs a sample, and the slate interrupts decoding until the next
// keyframe. A part for which the host has no picture therefore repeats the last one.

const (
	// A picture is repeated for three times the track's recent longest frame interval, within these limits.
	minRepeatDuration = time.Second
	maxRepeatDuration = 10 * time.Second
)

// repeater is a video track's state for repeating its last picture.
type repeater struct {
	// order follows the frame before nextNumber, which is the latest that is in a complete slot. isExact is false if a repeat would show another picture.
	order      bitstream.PictureOrder
	isExact    bool
	nextNumber uint64
	// accessUnit is the encoded repeat, or nil until it is needed.
	accessUnit []byte
	// isReordered is true once a picture had a composition offset. The last picture
	// in decoding order is then not the one on screen.
	isReordered bool
	// longestInterval is a decaying maximum of the frame intervals. It is 0 until the second frame.
	longestInterval time.Duration
}

func (r *repeater) addInterval(interval time.Duration) {
	r.longestInterval = max(interval, r.longestInterval*7/8)
}

// recoverSlot takes a slot of an earlier origin. The repeat of a frame that the host will not resend is known only from such a slot.
func (r *repeater) recoverSlot(frames frameRange, duration time.Duration) {
	if frames.isRepeat {
		r.addInterval(minRepeatDuration)
	} else if frames.count > 0 {
		r.addInterval(duration / time.Duration(frames.count))
	}
	if frames.repeat != nil {
		r.isExact, r.nextNumber, r.accessUnit = true, frames.first, frames.repeat
	}
}

// takeLastPicture lets the slots after source, which is complete, repeat its last picture.
func (i *input) takeLastPicture(source *slot) {
	last := source.frames[len(source.frames)-1]
	sps := last.format.description.SequenceSet
	if !bitstream.CanRepeat(sps) {
		return
	}
	order, isExact := bitstream.FindRepeatOrder(last.Data, sps)
	if state := &i.repeater; source.end() >= state.nextNumber {
		state.order, state.isExact, state.nextNumber, state.accessUnit = order, isExact, source.end(), nil
	}
	for _, waiting := range i.slots {
		if waiting.isRepeat && waiting.repeat == nil && waiting.first == source.end() {
			waiting.repeat = bitstream.EncodeRepeat(order, sps)
		}
	}
}

// isSparse reports whether input is video whose frames may be further apart than a part is long.
func (i *input) isSparse() bool {
	return i.track.IsVideo() && (i.repeater.longestInterval == 0 || i.repeater.longestInterval > targetPartDuration)
}

// canRepeat reports whether the next part of input can show its last picture again.
func (c *Cutter) canRepeat(input *input) bool {
	state, limit := &input.repeater, maxRepeatDuration
	if state.longestInterval > 0 {
		limit = min(max(3*state.longestInterval, minRepeatDuration), maxRepeatDuration)
	}
	if !input.track.IsVideo() || state.isReordered || !c.wasPresent(input.track) || c.session.isDiscontinuous || c.findHead()-(input.lastDecodeTime+c.session.offset) >= limit {
		return false
	}
	if state.nextNumber == input.nextUnassigned {
		return state.isExact
	}
	// The last picture's data is on its way, and is probably like that of the one before it.
	return (state.isExact || state.nextNumber == 0 && input.isSparse()) && bitstream.CanRepeat(c.layout[input.track].description.SequenceSet) &&
		len(input.slots) > 0 && input.slots[len(input.slots)-1].end() == input.nextUnassigned
}

// expectsLateFrame reports whether next cuts ahead of a frame of input, which lags. A repeat would take that frame's slot.
func (c *Cutter) expectsLateFrame(input *input, next cut) bool {
	return next.isFinal && input.expectsFrameBefore(c.session.lead-minReportedLag) && input.expectsFrameBefore(next.end-c.session.offset)
}

// isIdle reports whether input has a low frame rate and no further picture before end.
// idleTime is how long the session has sent nothing.
func (c *Cutter) isIdle(input *input, end, idleTime time.Duration) bool {
	return input.isSparse() && (len(input.pending) > 0 || c.canRepeat(input)) &&
		c.session.lead+c.session.offset+idleTime >= end+max(input.lag.latest, input.lag.findReported())+maxEdgeMismatch
}

// cutIdleTracks advances a show that has only video at a low frame rate, in
// which no other track marks the time. It reports whether the show is one.
func (c *Cutter) cutIdleTracks(now time.Time) bool {
	if c.session == nil || !c.session.isAnchored || c.isInFirstBurst(now) {
		return false
	}
	for {
		for input := range c.session.listInputs() {
			if !input.isSparse() || len(input.pending) == 0 && !c.canRepeat(input) {
				return false
			}
		}
		next, isReady := c.planCut(false, now.Sub(c.progressAt)-trackLagMargin)
		if !isReady {
			return now.Sub(c.progressAt) < maxRepeatDuration
		}
		c.writeEntry(next, now)
	}
}

// repeatPicture makes target a slot that repeats the track's last picture, as soon as that has arrived.
func (c *Cutter) repeatPicture(input *input, target *slot) {
	state := &input.repeater
	if target.isRepeat = true; state.nextNumber != input.nextUnassigned {
		return
	}
	if state.accessUnit == nil {
		state.accessUnit = bitstream.EncodeRepeat(state.order, c.layout[input.track].description.SequenceSet)
	}
	target.repeat = state.accessUnit
}

func encodeRepeat(target *slot) []byte {
	return media.Frame{DecodeTime: target.startTicks, Duration: target.endTicks - target.startTicks, Data: target.repeat}.AppendTo(nil)
}

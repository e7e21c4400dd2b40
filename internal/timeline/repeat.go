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
	// order is that of the frame before nextNumber, if isKnown is true.
	order      bitstream.PictureOrder
	isKnown    bool
	nextNumber uint64
	// isReordered is true once a picture had a composition offset.
	isReordered bool
	// accessUnit is the encoded repeat, or nil until it is needed.
	accessUnit []byte
	// longestInterval is a decaying maximum of the frame intervals. It is 0 until the second frame.
	longestInterval time.Duration
}

func (r *repeater) addInterval(interval time.Duration) {
	r.longestInterval = max(interval, r.longestInterval*7/8)
}

// setPicture takes the last frame of a part, with its data.
func (r *repeater) setPicture(last *frame) {
	r.order, r.isKnown = bitstream.FindPictureOrder(last.Data, last.format.description.SequenceSet)
	// With reordering, the last picture in decoding order is not the one on screen.
	r.isReordered = r.isReordered || last.CompositionOffset != 0
	r.isKnown, r.nextNumber, r.accessUnit = r.isKnown && last.CompositionOffset == 0, last.Number+1, nil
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
	return state.isKnown && state.nextNumber == input.nextUnassigned && c.wasPresent(input.track) && !c.session.isDiscontinuous &&
		c.findHead()-(input.lastDecodeTime+c.session.offset) < limit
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
	if c.session == nil || !c.session.isAnchored {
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

// repeatPicture makes target a slot that holds the repeat of the track's last picture.
func (c *Cutter) repeatPicture(input *input, target *slot) {
	state := &input.repeater
	if state.accessUnit == nil {
		state.accessUnit = bitstream.EncodeRepeat(state.order, c.layout[input.track].description.SequenceSet)
	}
	target.repeat = state.accessUnit
}

func encodeRepeat(target *slot) []byte {
	return media.Frame{DecodeTime: target.startTicks, Duration: target.endTicks - target.startTicks, Data: target.repeat}.AppendTo(nil)
}

package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Every part needs a sample, and the slate interrupts decoding until the next
// keyframe. A part for which the host has no picture therefore repeats the last one.

const (
	// maxRepeatDuration is how long a picture is repeated before viewers get the slate.
	maxRepeatDuration = 10 * time.Second
	// A repeated picture is frozen after three times the track's recent longest frame interval, or after minFreezeDuration.
	minFreezeDuration = time.Second
)

// repeater is a video track's state for repeating its last picture.
type repeater struct {
	// history ends with the frame before nextNumber, which is the latest that is in a complete part.
	history    bitstream.PictureHistory
	nextNumber uint64
	// accessUnit is the repeat after that frame, or nil until it is needed.
	accessUnit []byte
	// waitingParts repeat a picture whose data has not arrived.
	waitingParts []*videoPart
}

func (r *repeater) hasRepeat() bool { return r.accessUnit != nil || r.history.HasReference() }

// takePictures lets the parts after source, which is complete, repeat a picture.
func (c *Cutter) takePictures(source *videoPart) {
	state := &source.input.repeater
	var history bitstream.PictureHistory
	if source.first == state.nextNumber {
		history = state.history
	}
	for _, picture := range source.frames {
		history.AddPicture(picture.Data, picture.format.description.SequenceSet, picture.DecodeTime, picture.CompositionOffset)
	}
	if source.first >= state.nextNumber {
		state.history, state.nextNumber, state.accessUnit = history, source.end(), nil
	}
	state.waitingParts = slices.DeleteFunc(state.waitingParts, func(waiting *videoPart) bool {
		if waiting.first == source.end() && history.HasReference() {
			waiting.named.Repeat = history.EncodeRepeat()
			c.saveIfComplete(waiting)
		}
		return waiting.first == source.end() || c.tickedAt.Sub(waiting.changedAt) > resendWindow
	})
}

// findRepeat returns the access unit that repeats the track's last picture, or nil until that has arrived.
func (i *input) findRepeat() []byte {
	state := &i.repeater
	if state.nextNumber != i.nextInPart {
		return nil
	} else if state.accessUnit == nil {
		state.accessUnit = state.history.EncodeRepeat()
	}
	return state.accessUnit
}

// isSparse reports whether input is video whose frames may be further apart than a part is long.
func (i *input) isSparse() bool {
	return i.track.IsVideo() && (i.longestInterval == 0 || i.longestInterval > targetPartDuration)
}

func (c *Cutter) measurePictureAge(video *input) time.Duration {
	return c.findHead() - (video.lastDecodeTime + c.session.offset)
}

// isFrozen reports whether the next picture of video is overdue.
func (c *Cutter) isFrozen(video *input) bool {
	return video.longestInterval > 0 && c.measurePictureAge(video) >= max(3*video.longestInterval, minFreezeDuration)
}

// canRepeat reports whether the next part of input can show its last picture again.
func (c *Cutter) canRepeat(input *input) bool {
	state := &input.repeater
	if !input.track.IsVideo() || !c.wasPresent(input.track) || c.session.state != stateMapped ||
		!input.format.isSame(c.layout[input.track]) || c.measurePictureAge(input) >= maxRepeatDuration {
		return false
	}
	if state.nextNumber == input.nextInPart {
		return state.hasRepeat()
	}
	// The last picture's data is on its way, and is probably like that of the one before it.
	last := input.findRange(input.nextInPart - 1)
	return (state.hasRepeat() || state.nextNumber == 0 && input.isSparse()) && bitstream.CanRepeat(input.format.description.SequenceSet) && last != nil && last.part != nil
}

// isIdle reports whether input has a low frame rate or a static picture, and no further picture before end.
// idleTime is how long the session has sent nothing.
func (c *Cutter) isIdle(input *input, end, idleTime time.Duration) bool {
	return (input.isSparse() || idleTime >= HoldDelay) && (len(input.pending) > 0 || c.canRepeat(input)) &&
		c.session.lead+c.session.offset+max(idleTime-trackLagMargin, 0) >= end+max(input.lag.latest, input.lag.findReported())+maxEdgeMismatch
}

// HandlePing takes a ping on the control lane of the current session, which shows that no frame is queued there.
func (c *Cutter) HandlePing(now time.Time) { c.session.pingedAt = now }

// isStatic reports whether the host is connected, and has nothing to send.
func (c *Cutter) isStatic(now time.Time) bool {
	return c.session.finish == nil && now.Sub(c.heardAt) >= HoldDelay && now.Sub(c.session.pingedAt) < HoldDelay/2
}

// cutIdleTracks advances a show that has only video, in which no other track marks the
// time, at a low frame rate or with a static picture. It reports whether the show is one.
func (c *Cutter) cutIdleTracks(now time.Time) bool {
	for c.updateMapping(false) && !c.isInFirstBurst(now) {
		isIdle := false
		for input := range c.session.listInputs() {
			hasPicture, isOverdue := len(input.pending) > 0 || c.canRepeat(input), !input.isSparse() || len(input.pending) == 0 && c.isFrozen(input)
			if isIdle = input.track.IsVideo() && hasPicture && (!isOverdue || c.isStatic(now)); !isIdle {
				break
			}
		}
		if !isIdle {
			break
		}
		next, isReady := c.planCut(false, now.Sub(c.progressAt))
		if !isReady {
			return now.Sub(c.progressAt) < maxRepeatDuration
		}
		c.writeEntry(next, now)
	}
	return false
}

func encodeRepeat(part *videoPart) []byte {
	return media.Frame{DecodeTime: part.startTicks, Duration: part.endTicks - part.startTicks, Data: part.named.Repeat}.AppendTo(nil)
}

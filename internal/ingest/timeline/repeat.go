package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Every part needs a sample, and the slate interrupts decoding until the next
// keyframe. A part for which the host has no picture therefore repeats the last one. Once the
// next picture is overdue, the repeat is blank: it looks like the slate, and decoding continues after it.

const (
	// A picture is overdue after three times the track's recent longest frame interval, within these limits.
	minRepeatDuration = time.Second
	maxRepeatDuration = 10 * time.Second
	// maxBlankDuration is how long repeats are blank before viewers get the slate, which costs no bitrate.
	maxBlankDuration = 6 * time.Second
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

// measureOverdue returns how long the next picture of video has been overdue at the end of the timeline. It is negative before that.
func (c *Cutter) measureOverdue(video *input) time.Duration {
	limit := maxRepeatDuration
	if video.longestInterval > 0 {
		limit = min(max(3*video.longestInterval, minRepeatDuration), maxRepeatDuration)
	}
	return c.findHead() - (video.lastDecodeTime + c.session.offset) - limit
}

// canRepeat reports whether the next part of input can show its last picture again.
func (c *Cutter) canRepeat(input *input) bool {
	state := &input.repeater
	if !input.track.IsVideo() || !c.wasPresent(input.track) || c.session.state != stateMapped ||
		!input.format.isSame(c.layout[input.track]) || c.measureOverdue(input) >= maxBlankDuration {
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
			hasPicture, isOverdue := len(input.pending) > 0 || c.canRepeat(input), !input.isSparse() || len(input.pending) == 0 && c.measureOverdue(input) >= 0
			if isIdle = input.track.IsVideo() && hasPicture && (!isOverdue || c.isStatic(now)); !isIdle {
				break
			}
		}
		if !isIdle {
			break
		}
		next, isReady := c.planCut(false, now.Sub(c.progressAt))
		if !isReady {
			return now.Sub(c.progressAt) < maxRepeatDuration+maxBlankDuration
		}
		c.writeEntry(next, now)
	}
	return false
}

func encodeRepeat(part *videoPart) []byte {
	data := part.named.Repeat
	if part.blankFormat != nil {
		data = bitstream.EncodeBlank(data, part.blankFormat.description.SequenceSet)
	}
	return media.BuildPayload(part.trackEntry, []media.Frame{{DecodeTime: part.trackEntry.StartTicks, Data: data}})
}

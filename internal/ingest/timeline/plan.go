package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	targetPartDuration = 200 * time.Millisecond
	// minCutDuration is the length of the shortest part of any kind.
	minCutDuration = 10 * time.Millisecond
	// timestampTolerance covers RTMP's rounding to milliseconds.
	timestampTolerance = 2 * time.Millisecond
	// maxEdgeMismatch is how far a track may start or end from a part's edge
	// before the part is cut there instead.
	maxEdgeMismatch = 50 * time.Millisecond
	// minRegularCount is the number of equal frame intervals after which the next one is predicted.
	minRegularCount = 3
)

// cut is the decision to write one entry.
type cut struct {
	end time.Duration
	// isHold marks an entry without frames for a silent host.
	isHold bool
	// isFinal marks a cut that does not wait for a track that lags.
	isFinal bool
	// endsShow applies if no frame is pending after the cut.
	endsShow bool
}

// planCut chooses the end of the next entry, and reports whether the frames
// for it have arrived. If isFinal is true, it expects no further frames.
// idleTime is how long the session has sent nothing.
func (c *Cutter) planCut(isFinal bool, idleTime time.Duration) (next cut, isReady bool) {
	session, head, latestEnd := c.session, c.findHead(), c.findLatestEnd()
	end := c.findFrameBoundary(latestEnd)
	if isFinal {
		if mediaEnd := c.findMediaEnd(); mediaEnd <= latestEnd {
			end = mediaEnd
		} else if mediaEnd < end+maxEdgeMismatch {
			// Two halves have media on every track, which a short remainder would not.
			end = (head + mediaEnd) / 2
		}
	}
	for input := range session.listInputs() {
		if input.track.IsVideo() {
			end = min(end, c.findForcedCut(input))
		}
	}
	isReady = isFinal
	for input := range session.listInputs() {
		switch {
		case c.isComplete(input, end), c.isIdle(input, end, idleTime):
			isReady = true
		case !isFinal && !c.isStalled(input, end):
			return cut{}, false
		case input.track == media.TrackAudio && len(input.pending) > 0:
			// The rest of this audio may come later and needs a slot of its own.
			if audioEnd := c.findAudioEnd(input); audioEnd < end-maxEdgeMismatch {
				end = audioEnd
			}
		}
	}
	end = max(end, head+minCutDuration)
	if format := session.audioFormat; format != nil {
		// Every audio part has a frame, so a run of short parts would move audio ahead of the timeline.
		end = max(end, media.TicksToDuration(c.audioStart-media.AudioFrameSamples, format.description.Timescale))
	}
	return cut{end: end, isFinal: isFinal}, isReady
}

// findLatestEnd returns the latest end of the next entry at which no track's
// part exceeds the part target and the audio stays within half a frame of it.
func (c *Cutter) findLatestEnd() time.Duration {
	head := c.findHead()
	// One tick is reserved for rounding both edges.
	latestEnd := head + media.MaxPartDuration - time.Second/media.VideoTimescale
	if format := c.findAudioFormat(); format != nil {
		sampleRate := format.description.Timescale
		ticks := c.audioStart + countMaxAudioFrames(sampleRate)*media.AudioFrameSamples + media.AudioFrameSamples/2
		latestEnd = min(latestEnd, max(media.TicksToDuration(ticks, sampleRate), head+targetPartDuration/2))
	}
	return latestEnd
}

func countMaxAudioFrames(sampleRate uint32) int64 {
	return int64(media.MaxPartDuration) * int64(sampleRate) / int64(time.Second) / media.AudioFrameSamples
}

// countAudioFrames returns the length of the next audio part if its entry ends at end.
func (c *Cutter) countAudioFrames(end time.Duration) int64 {
	sampleRate := c.findAudioFormat().description.Timescale
	return min(max(roundToAudioFrames(media.DurationToTicks(end, sampleRate)-c.audioStart), 1), countMaxAudioFrames(sampleRate))
}

// findAudioFormat returns the audio format of the next entry, or nil.
func (c *Cutter) findAudioFormat() *format {
	if c.session != nil && c.session.isAnchored {
		return c.session.audioFormat
	}
	return c.layout[media.TrackAudio]
}

func (c *Cutter) findAudioEnd(audio *input) time.Duration {
	return media.TicksToDuration(audio.aligner.nextTicks, c.session.audioFormat.description.Timescale)
}

// findFrameBoundary returns the start of the actual or predicted frame of the
// top rendition that gives the legal part length nearest to the target. If
// there is none, the cut falls between two frames.
func (c *Cutter) findFrameBoundary(latestEnd time.Duration) time.Duration {
	head := c.findHead()
	target := min(head+targetPartDuration, latestEnd)
	boundary, distance := target, media.MaxPartDuration
	considerPosition := func(position time.Duration) {
		if position >= head+media.MinPartDuration && position <= latestEnd && (position-target).Abs() < distance {
			boundary, distance = position, (position - target).Abs()
		}
	}
	for input := range c.session.listInputs() {
		if !input.track.IsVideo() || len(input.pending) == 0 {
			continue
		}
		for _, pending := range input.pending[:min(len(input.pending), maxVideoFramesPerSlot)] {
			considerPosition(pending.DecodeTime + c.session.offset)
		}
		if last := input.lastDecodeTime + c.session.offset; input.regularCount >= minRegularCount && last < target {
			count := (target - last) / input.frameInterval
			considerPosition(last + count*input.frameInterval)
			considerPosition(last + (count+1)*input.frameInterval)
		}
		break
	}
	return boundary
}

// findForcedCut returns the position of the track's first pending frame that
// must start a part: a keyframe, or one with a new configuration.
func (c *Cutter) findForcedCut(input *input) time.Duration {
	head := c.findHead()
	for index, pending := range input.pending[:min(len(input.pending), maxVideoFramesPerSlot)] {
		position := pending.DecodeTime + c.session.offset
		switch {
		case position < head+minCutDuration:
		case index == 0:
			if pending.Keyframe && !c.wasPresent(input.track) && position > head+maxEdgeMismatch {
				return position
			}
		case !pending.format.isSame(input.pending[0].format),
			pending.Keyframe && (!input.pending[0].Keyframe || position >= head+media.MinPartDuration):
			return position
		}
	}
	return head + media.MaxPartDuration
}

// hasFramesForEntries is false until the first frame of input, and for audio that only undeclared slots have taken.
func (s *session) hasFramesForEntries(input *input) bool {
	return input.hasFrames && (input.track.IsVideo() || s.audioFormat != nil)
}

// isComplete reports whether the track has sent, or is predicted to have sent, every frame before end.
func (c *Cutter) isComplete(input *input, end time.Duration) bool {
	if !c.session.hasFramesForEntries(input) {
		return false
	}
	if input.track == media.TrackAudio {
		return input.aligner.nextTicks >= c.audioStart+c.countAudioFrames(end)*media.AudioFrameSamples
	}
	next := input.lastDecodeTime + c.session.offset
	// A track that has no frame in the part waits for one, so that it can stay present.
	if input.regularCount >= minRegularCount && len(input.pending) > 0 {
		next += input.frameInterval
	}
	return next >= end-timestampTolerance
}

// findMediaEnd returns the end of the latest pending frame.
func (c *Cutter) findMediaEnd() time.Duration {
	end := c.findHead()
	for input := range c.session.listInputs() {
		switch {
		case len(input.pending) == 0:
		case input.track == media.TrackAudio:
			end = max(end, c.findAudioEnd(input))
		default:
			last := input.pending[len(input.pending)-1]
			end = max(end, last.DecodeTime+c.session.offset+min(max(input.frameInterval, minCutDuration), maxEdgeMismatch))
		}
	}
	return end
}

// cutPendingFrames writes entries until no frame is pending.
func (c *Cutter) cutPendingFrames(now time.Time, endShow bool) {
	for c.session != nil && c.session.hasPendingFrames() {
		if !c.session.isAnchored {
			c.anchorSession()
		}
		next, _ := c.planCut(true, 0)
		next.endsShow = endShow
		c.writeEntry(next, now)
	}
}

// flush puts every frame of the session into a part, and ends the wait for late frames.
func (c *Cutter) flush(now time.Time) {
	if c.session == nil {
		return
	}
	c.cutPendingFrames(now, false)
	for input := range c.session.listInputs() {
		input.closeSlotsBefore(c.nextIndex)
		c.saveCompleteSlots(input)
	}
}

// closeStartedSlots saves the late slots that have frames. The empty ones stay open, because the session may continue.
func (c *Cutter) closeStartedSlots() {
	if c.session == nil {
		return
	}
	for input := range c.session.listInputs() {
		c.closeStartedSlot(input)
	}
}

func (c *Cutter) closeStartedSlot(input *input) {
	if index := slices.IndexFunc(input.slots, func(candidate *slot) bool { return candidate.isOpen && candidate.count > 0 }); index >= 0 {
		input.closeSlotsBefore(input.slots[index].index + 1)
		c.saveCompleteSlots(input)
	}
}

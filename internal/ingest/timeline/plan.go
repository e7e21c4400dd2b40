package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	targetPartDuration = 200 * time.Millisecond
	// minCutDuration is the length of the shortest part of any kind.
	minCutDuration = 10 * time.Millisecond
	// maxEdgeMismatch is how far a track may start or end from a part's edge
	// before the part is cut there instead.
	maxEdgeMismatch = 50 * time.Millisecond
	// minRegularCount is the number of equal frame intervals after which the next one is predicted.
	minRegularCount = 3
)

// cut is the decision to write one entry.
type cut struct {
	start, end time.Duration
	layout     layout
	// audioStart is the position of the audio part, in samples.
	audioStart int64
	// discontinuity is the highest number that has started an entry, this one included.
	discontinuity   uint32
	isDiscontinuous bool
	// addsDerivedTracks makes the entry start a segment, which has their configurations.
	addsDerivedTracks bool
	// isHold marks an entry without parts. skippedDuration is the capture time that the timeline leaves out before it.
	isHold          bool
	skippedDuration time.Duration
	// endsShow applies if no frame is pending after the cut.
	endsShow bool
}

// cutReadyEntries writes the entries whose frames have arrived.
func (c *Cutter) cutReadyEntries(now time.Time) {
	for c.updateMapping(false) && (c.IsLive() || c.session.hasPendingFrames()) {
		next, isReady := c.planCut(false, 0)
		if !isReady {
			return
		}
		c.writeEntry(next, now)
	}
}

// cutPendingFrames writes entries until no frame is pending.
func (c *Cutter) cutPendingFrames(now time.Time, endShow bool) {
	for c.session != nil && c.updateMapping(true) && c.session.hasPendingFrames() {
		next, _ := c.planCut(true, 0)
		next.endsShow = endShow
		c.writeEntry(next, now)
	}
}

// planCut chooses the end of the next entry, and reports whether the frames
// for it have arrived. If isFinal is true, it expects no further frames.
// idleTime is how long the session has sent nothing.
func (c *Cutter) planCut(isFinal bool, idleTime time.Duration) (next cut, isReady bool) {
	next = c.startCut()
	latestEnd := next.findLatestEnd()
	end := c.findFrameBoundary(latestEnd)
	if isFinal {
		if mediaEnd := c.findMediaEnd(); mediaEnd <= latestEnd {
			end = mediaEnd
		} else if mediaEnd < end+maxEdgeMismatch {
			// Two halves have media on every track, which a short remainder would not.
			end = (next.start + mediaEnd) / 2
		}
	}
	for input := range c.session.listInputs() {
		end = min(end, c.findForcedCut(input, &next))
	}
	isReady = isFinal
	for input := range c.session.listInputs() {
		switch {
		case c.isComplete(input, &next, end), c.isIdle(input, end, idleTime):
			isReady = true
		case !isFinal && !c.isStalled(input, end):
			return next, false
		case input.track == media.TrackAudio && len(input.pending) > 0:
			// The rest of this audio can still be on time for the next entry.
			if audioEnd := input.findPendingEnd(); audioEnd < end-maxEdgeMismatch {
				end = audioEnd
			}
		}
	}
	next.setEnd(end)
	return next, isReady
}

// setEnd sets the earliest legal end from end on.
func (n *cut) setEnd(end time.Duration) {
	n.end = max(end, n.start+minCutDuration)
	if format := n.layout[media.TrackAudio]; format != nil {
		// Every audio part has a frame, so a run of short parts would move audio ahead of the timeline.
		n.end = max(n.end, media.TicksToDuration(n.audioStart-media.AudioFrameSamples, format.description.Timescale))
	}
}

// findLatestEnd returns the latest end of the entry at which no track's
// part exceeds the part target and the audio stays within half a frame of it.
func (n *cut) findLatestEnd() time.Duration {
	// One tick is reserved for rounding both edges.
	latestEnd := n.start + media.MaxPartDuration - time.Second/media.VideoTimescale
	if format := n.layout[media.TrackAudio]; format != nil {
		sampleRate := format.description.Timescale
		ticks := n.audioStart + countMaxAudioFrames(sampleRate)*media.AudioFrameSamples + media.AudioFrameSamples/2
		latestEnd = min(latestEnd, max(media.TicksToDuration(ticks, sampleRate), n.start+targetPartDuration/2))
	}
	return latestEnd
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
		for _, pending := range input.pending[:min(len(input.pending), maxFramesPerPart)] {
			considerPosition(pending.findPosition())
		}
		if last := input.lastDecodeTime + c.session.offset; input.regularCount >= minRegularCount && last < target {
			count := (target - last) / input.frameInterval
			considerPosition(last + count*input.frameInterval)
			considerPosition(last + (count+1)*input.frameInterval)
		}
		if distance == media.MaxPartDuration && input.regularCount >= minRegularCount {
			return input.approachFrameBoundary(head, target, latestEnd)
		}
		break
	}
	return boundary
}

// approachFrameBoundary returns the legal end that is nearest to a frame of the regular track i, so that later cuts
// are at frames again. It returns target if no whole number of frames has a legal length, since they would not stay there.
func (i *input) approachFrameBoundary(head, target, latestEnd time.Duration) time.Duration {
	if media.MaxPartDuration/i.frameInterval*i.frameInterval < media.MinPartDuration {
		return target
	}
	last := i.lastDecodeTime + i.session.offset
	return min(max(last+(target-last).Round(i.frameInterval), head+media.MinPartDuration), latestEnd)
}

// findForcedCut returns the position of the track's first pending frame that must start
// a part: a video keyframe, or a frame that cannot be in a part with the one before it.
func (c *Cutter) findForcedCut(input *input, next *cut) time.Duration {
	scan := &input.forcedCutScan
	if len(input.pending) > 0 {
		scan.continueFor(scanKey{next.start, c.session.offset, next.audioStart, next.layout[media.TrackAudio], input.pending[0].Number})
	}
	for index := 0; index < min(len(input.pending), maxFramesPerPart); index = max(index+1, scan.count) {
		pending := input.pending[index]
		position := pending.findPosition()
		switch {
		case index > 0 && pending.skipsFramesAfter(input.pending[index-1]):
			return input.pending[index-1].findEnd()
		case index == 0 && c.startsAfterSkip(input, next):
			return position
		case position > next.start+media.MaxPartDuration, !next.mayAppend(input, index),
			index == 0 && pending.Discontinuity > next.discontinuity && position >= next.start+minCutDuration:
			return position
		case !input.track.IsVideo() || !pending.Keyframe || position < next.start+minCutDuration:
		case index == 0:
			if !c.wasPresent(input.track) && position > next.start+maxEdgeMismatch {
				return position
			}
		case !input.pending[0].Keyframe || position >= next.start+media.MinPartDuration:
			return position
		}
		scan.count = max(scan.count, index+1)
	}
	return next.start + media.MaxPartDuration
}

// forcedCutScan spares findForcedCut the frames that it has passed before. It checks the first one each time, which depends on more than key.
type forcedCutScan struct {
	key scanKey
	// count is the number of pending frames that have forced no cut.
	count int
}

// scanKey has all that decides whether a later pending frame of a track forces a cut.
type scanKey struct {
	start, offset time.Duration
	audioStart    int64
	audioFormat   *format
	firstNumber   uint64
}

func (s *forcedCutScan) continueFor(key scanKey) {
	if s.key != key {
		*s = forcedCutScan{key: key}
	}
}

// mayAppend reports whether the part of input can have its pending frame at index, after those before it.
func (n *cut) mayAppend(input *input, index int) bool {
	candidate := input.pending[index]
	if index == 0 {
		return n.hasFormatOf(candidate)
	}
	previous := input.pending[index-1]
	return candidate.follows(previous) && (input.track.IsVideo() || n.findAudioIndex(candidate.findPosition()) > n.findAudioIndex(previous.findPosition()))
}

// isComplete reports whether the track has sent, or is predicted to have sent, every frame before end.
func (c *Cutter) isComplete(input *input, next *cut, end time.Duration) bool {
	position := input.lastDecodeTime + c.session.offset
	switch {
	case !input.hasFrames:
		return false
	case input.track == media.TrackAudio && next.layout[input.track] != nil:
		return next.findAudioIndex(position)+1 >= next.countAudioFrames(end)
	case input.regularCount >= minRegularCount && len(input.pending) > 0:
		// A track that has no frame in the part waits for one, so that it can stay present.
		position += input.frameInterval
	}
	return position >= end-media.TimestampTolerance
}

// findMediaEnd returns the end of the latest pending frame.
func (c *Cutter) findMediaEnd() time.Duration {
	end := c.findHead()
	for input := range c.session.listInputs() {
		if len(input.pending) > 0 {
			end = max(end, input.findPendingEnd())
		}
	}
	return end
}

// findPendingEnd returns the position at which the last pending frame ends.
func (i *input) findPendingEnd() time.Duration { return i.pending[len(i.pending)-1].findEnd() }

// findEnd returns the position at which f ends.
func (f *frame) findEnd() time.Duration {
	if f.Track.IsVideo() {
		return f.findPosition() + min(max(f.input.frameInterval, minCutDuration), maxEdgeMismatch)
	}
	return f.findPosition() + media.TicksToDuration(media.AudioFrameSamples, f.format.description.Timescale)
}

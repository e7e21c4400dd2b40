package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// videoEncoder builds the payload of a video part. A part covers exactly its
// entry's time range, so its first frame is decoded at the start of the range
// and its last frame lasts until the end. Composition offsets absorb the
// difference, and presentation times stay those of the host.
type videoEncoder struct {
	payload    []byte
	frameCount int
	// nextTicks is the decode time of the next frame.
	nextTicks int64
}

func toVideoTicks(position time.Duration) int64 {
	return media.DurationToTicks(position, media.VideoTimescale)
}

// appendFrame appends source, lasting until endTicks. offset maps its decode time to the timeline.
func (e *videoEncoder) appendFrame(source *frame, offset time.Duration, endTicks int64) {
	shift := media.ComputeCompositionShift(source.DecodeTime+offset, e.nextTicks)
	encoded := media.Frame{
		DecodeTime: e.nextTicks, Duration: endTicks - e.nextTicks, CompositionOffset: toVideoTicks(source.CompositionOffset) + shift,
		Keyframe: source.Keyframe, Data: source.getStoredData(),
	}
	e.payload, e.nextTicks = encoded.AppendTo(e.payload), endTicks
	e.frameCount++
}

// encodeVideo returns the payload of a complete part. It continues the part's
// prefix if that gives the same bytes as starting again.
func encodeVideo(target *videoPart) []byte {
	encoder, frames := target.prefix, target.frames
	remainingCount := len(frames) - encoder.frameCount
	if encoder.frameCount == 0 || remainingCount <= 0 || encoder.nextTicks+int64(remainingCount) > target.endTicks {
		size := len(frames[0].format.parameterSets)
		for _, source := range frames {
			size += len(source.Data) + 24
		}
		encoder = videoEncoder{payload: make([]byte, 0, size), nextTicks: target.startTicks}
	}
	for index := encoder.frameCount; index < len(frames); index++ {
		endTicks := target.endTicks - int64(len(frames)-1-index)
		if index+1 < len(frames) {
			endTicks = min(endTicks, encoder.findNextStart(frames[index+1], target.offset))
		}
		encoder.appendFrame(frames[index], target.offset, endTicks)
	}
	return encoder.payload
}

func (e *videoEncoder) findNextStart(next *frame, offset time.Duration) int64 {
	return max(toVideoTicks(next.DecodeTime+offset), e.nextTicks+1)
}

// extendPrefix offers the pending frames whose times in the next part are settled.
func (c *Cutter) extendPrefix(input *input) {
	if !input.track.IsVideo() || c.session.state == stateUnmapped || len(input.pending) < 2 || !c.isDecodable(input.pending[0]) {
		return
	}
	head, prefix := c.findHead(), &input.prefix
	initialCount := prefix.frameCount
	for prefix.frameCount+1 < len(input.pending) {
		source, next := input.pending[prefix.frameCount], input.pending[prefix.frameCount+1]
		if source.Data == nil || next.Keyframe || !next.follows(source) || next.findPosition() >= head+media.MinPartDuration-media.TimestampTolerance {
			break
		}
		if prefix.frameCount == 0 {
			// Unused capacity stays in memory for as long as the part does.
			laterCount := min(max(media.MaxPartDuration/max(input.frameInterval, 1)-1, 0), maxFramesPerPart)
			expectedSize := min(len(source.Data)+int(laterCount)*(input.deltaFrameSize*17/16+16)+128, publish.MaxVideoFrameSize)
			*prefix = videoEncoder{payload: make([]byte, 0, expectedSize), nextTicks: toVideoTicks(head)}
		}
		prefix.appendFrame(source, c.session.offset, prefix.findNextStart(next, c.session.offset))
	}
	if prefix.frameCount > initialCount {
		key := media.PartKey{Channel: c.options.Channel, Track: input.track, Index: c.nextIndex}
		c.options.Log.AppendPrefix(key, prefix.payload[:len(prefix.payload):len(prefix.payload)])
	}
}

// isDecodable reports whether a live viewer can decode first at the start of the next part.
func (c *Cutter) isDecodable(first *frame) bool { return first.Keyframe || c.continuesPart(first) }

// continuesPart reports whether next follows the last picture that live viewers have got.
func (c *Cutter) continuesPart(next *frame) bool {
	return c.wasPresent(next.Track) && next.Number == next.input.nextInPart && next.Number > 0 && next.format.isSame(c.layout[next.Track])
}

// wasPresent reports whether the latest entry has the host's media on track.
func (c *Cutter) wasPresent(track media.Track) bool {
	if !c.IsLive() {
		return false
	}
	trackEntry, _ := c.last.FindTrack(track)
	return trackEntry.Present
}

// getStoredData returns the data of f as a part or a backlog record holds it.
func (f *frame) getStoredData() []byte {
	if f.Keyframe && f.Track.IsVideo() {
		return f.format.addParameterSets(f.Data)
	}
	return f.Data
}

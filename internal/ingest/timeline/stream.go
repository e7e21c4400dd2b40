package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A track is streamed while its frames simply continue the latest entry. input.nextStreamed either
// advances by one frame or jumps to the first frame of a part, so a part's streamed frames are its first ones.

const (
	// maxAudioWait is how long audio waits for a video frame, with which it needs no message and no write of its own.
	maxAudioWait = 40 * time.Millisecond
	// videoStreamTimeout is the time without a video chunk after which audio does not wait for one.
	videoStreamTimeout = 100 * time.Millisecond
)

// Streamer is where a Cutter sends chunks.
type Streamer interface {
	// ListStreamedTracks returns the tracks whose chunks have a receiver. It is called for each frame.
	ListStreamedTracks() media.TrackSet
	// AppendChunks takes the chunks of one instant, and sets their Epoch and IsImmediate. It must not retain the slice.
	AppendChunks(chunks []*media.SourceChunk)
}

// chunkQueue has the chunks that are not yet passed to the Streamer. They always precede a later part.
type chunkQueue struct {
	chunks []*media.SourceChunk
	// isHeld is true from HoldChunks to ReleaseChunks. isAudioDue is true if audio is to be streamed then.
	isHeld, isAudioDue bool
	// videoStreamedAt is when the latest video chunk was queued.
	videoStreamedAt time.Time
}

// HoldChunks gathers the chunks of the next frames, so that ReleaseChunks passes them on in one call, with their audio in one chunk.
func (c *Cutter) HoldChunks() { c.isHeld = true }

// ReleaseChunks ends HoldChunks.
func (c *Cutter) ReleaseChunks() {
	if c.isAudioDue {
		c.queueAudioChunks()
	}
	c.isHeld = false
	c.emitChunks()
}

// canStream reports whether a later origin would give the next frames of input the same positions, and a receiver needs them.
func (c *Cutter) canStream(input *input) bool {
	return c.options.Streamer != nil && c.session.state == stateMapped && c.session.legacyHost == nil && !c.session.isReplaced &&
		c.lastSaved != nil && c.lastSaved.DiscontinuitySequence == c.last.DiscontinuitySequence &&
		!input.isSparse() && c.options.Streamer.ListStreamedTracks().Contains(input.track)
}

// continuesStream reports whether the pending frame of input at index directly follows the one before it, or the latest entry.
func (c *Cutter) continuesStream(input *input, index int) bool {
	candidate, previousPosition := input.pending[index], c.findHead()
	if index > 0 {
		previousPosition = input.pending[index-1].findPosition()
	}
	switch {
	case index == 0 && !c.continuesPart(candidate), index > 0 && !candidate.follows(input.pending[index-1]), candidate.Discontinuity > c.session.discontinuity:
		return false
	case input.track.IsVideo():
		distance := candidate.findPosition() - previousPosition
		return distance > -maxEdgeMismatch && distance < media.MinPartDuration
	}
	sampleRate := candidate.format.description.Timescale
	audioEnd, _ := c.findAudioEnd(sampleRate)
	return media.FindAudioFrameIndex(candidate.findPosition(), audioEnd, sampleRate) == int64(index)
}

// findUnstreamed returns the index in input.pending of the next frame to stream, or -1.
func (c *Cutter) findUnstreamed(input *input) int {
	if len(input.pending) == 0 || !c.canStream(input) {
		return -1
	}
	input.nextStreamed = max(input.nextStreamed, input.pending[0].Number)
	if index := input.nextStreamed - input.pending[0].Number; index < uint64(len(input.pending)) && c.continuesStream(input, int(index)) {
		return int(index)
	}
	return -1
}

// streamFrames emits the chunks that are due after a header or data of input has arrived.
func (c *Cutter) streamFrames(input *input) {
	if input.track.IsVideo() {
		c.queueVideoChunks(input)
	} else if index := c.findUnstreamed(input); index >= 0 &&
		(c.tickedAt.Sub(input.pending[index].arrivedAt) >= maxAudioWait || c.tickedAt.Sub(c.videoStreamedAt).Abs() >= videoStreamTimeout) {
		c.isAudioDue = true
	}
	if !c.isHeld {
		c.ReleaseChunks()
	}
}

// streamAudio emits the audio that waits for a video frame.
func (c *Cutter) streamAudio() {
	c.queueAudioChunks()
	c.emitChunks()
}

func (c *Cutter) queueVideoChunks(video *input) {
	for next, index := c.findStreamedPicture(video); next != nil && next.Data != nil; next, index = c.findStreamedPicture(video) {
		c.queueAudioChunks()
		placed := placeVideoFrame(next, c.session.offset)
		placed.Duration = toVideoTicks(next.findPosition()+video.predictInterval(next)) - placed.DecodeTime
		c.queueChunk([]*frame{next}, []media.Frame{placed}, index)
		c.videoStreamedAt = c.tickedAt
	}
}

// findStreamedPicture returns the next frame to stream, which may lack its data, or nil, and the lowest index of its part.
// A cut needs only headers, so an entry often names a frame before its data arrives.
func (c *Cutter) findStreamedPicture(video *input) (next *frame, partIndex uint64) {
	if named := video.held.find(video.nextStreamed); named != nil && named.part != nil && named.part.isStreamed && c.canStream(video) &&
		named.part.slot.index > c.discontinuityIndex && c.wasPresent(video.track) {
		return named, named.part.slot.index
	} else if index := c.findUnstreamed(video); index >= 0 {
		return video.pending[index], c.nextIndex
	}
	return nil, 0
}

// predictInterval returns the time from picture to the next one.
func (i *input) predictInterval(picture *frame) time.Duration {
	interval := i.frameInterval
	if next := i.held.find(picture.Number + 1); next != nil && next.format != nil {
		interval = next.DecodeTime - picture.DecodeTime
	} else if i.regularCount < minRegularCount && i.regularInterval > 0 {
		// One dropped or delayed picture says nothing about the next.
		interval = min(interval, i.regularInterval)
	}
	return min(max(interval, time.Millisecond), targetPartDuration)
}

func (c *Cutter) queueAudioChunks() {
	audio := c.findInput(media.TrackAudio)
	if c.isAudioDue = false; audio == nil {
		return
	}
	for first := c.findUnstreamed(audio); first >= 0; first = c.findUnstreamed(audio) {
		audioEnd, _ := c.findAudioEnd(audio.pending[first].format.description.Timescale)
		placed := make([]media.Frame, 0, media.MaxChunkFrames)
		for index := first; index < len(audio.pending) && len(placed) < cap(placed) && (index == first || c.continuesStream(audio, index)); index++ {
			placed = append(placed, media.Frame{
				DecodeTime: audioEnd + int64(index)*media.AudioFrameSamples, Duration: media.AudioFrameSamples, Keyframe: true, Data: audio.pending[index].Data,
			})
		}
		c.queueChunk(audio.pending[first:first+len(placed)], placed, c.nextIndex)
	}
}

// queueChunk takes consecutive frames, each of them on the timeline, and the lowest index of their part.
func (c *Cutter) queueChunk(sources []*frame, placed []media.Frame, partIndex uint64) {
	first := sources[0]
	// A typical chunk and its times take one allocation.
	allocated := new(struct {
		media.SourceChunk
		times [3]media.SourceTimes
	})
	chunk := &allocated.SourceChunk
	*chunk = media.SourceChunk{Config: first.format.config, Discontinuity: first.Discontinuity, Times: allocated.times[:0], Chunk: media.Chunk{
		Channel: c.options.Channel, Track: first.Track, Session: c.session.id, FirstFrame: first.Number, Index: partIndex,
		DiscontinuitySequence: c.last.DiscontinuitySequence, InitVersion: first.format.version, Timescale: first.format.description.Timescale,
		StartTicks: placed[0].DecodeTime, Keyframe: first.Keyframe || !first.Track.IsVideo(),
	}}
	if chunk.CaptureTime = c.last.CaptureTime.Add(chunk.Start() - c.last.Start).Truncate(time.Microsecond); c.options.GetAccessVersion != nil {
		chunk.AccessVersion = c.options.GetAccessVersion()
	}
	for _, source := range sources {
		chunk.Times = append(chunk.Times, media.SourceTimes{DecodeTime: source.DecodeTime, CompositionOffset: source.CompositionOffset, CaptureOffset: source.CaptureOffset})
	}
	chunk.SetFrames(placed)
	first.input.nextStreamed, c.chunks = chunk.EndFrame(), append(c.chunks, chunk)
}

func (c *Cutter) emitChunks() {
	if len(c.chunks) > 0 {
		c.options.Streamer.AppendChunks(c.chunks)
		clear(c.chunks)
		c.chunks = c.chunks[:0]
	}
}

package media

import "github.com/cespare/xxhash/v2"

// frameHeaderSize is an upper estimate of the bytes that Frame.AppendTo adds to a frame's data.
const frameHeaderSize = 16

// BuildPayload returns the canonical payload of the part that trackEntry describes: a video part,
// or IndexRecord.Audio. frames is all frames of the part, as chunks have them. Their durations are ignored.
//
// A part covers exactly its time range. The first video frame is decoded at the start of the range, and the
// last one lasts until its end. Composition offsets absorb the difference, so presentation times stay the host's.
func BuildPayload(trackEntry TrackEntry, frames []Frame) []byte {
	return EncodeFrames(appendRetimedFrames(make([]Frame, 0, 16), trackEntry, frames))
}

// EncodeFrames returns the payload with frames.
func EncodeFrames(frames []Frame) []byte {
	return appendFrames(make([]byte, 0, estimatePayloadSize(frames)), frames)
}

func estimatePayloadSize(frames []Frame) (size int) {
	for _, frame := range frames {
		size += len(frame.Data) + frameHeaderSize
	}
	return size
}

func appendFrames(payload []byte, frames []Frame) []byte {
	for _, frame := range frames {
		payload = frame.AppendTo(payload)
	}
	return payload
}

// HashFrames returns the HashPayload and the size of EncodeFrames, without copying the frames.
func HashFrames(frames []Frame) (hash uint64, size int) {
	digest := xxhash.New()
	for _, frame := range frames {
		header := frame.appendHeader(make([]byte, 0, 2*frameHeaderSize))
		// Digest.Write returns no error.
		_, _ = digest.Write(header)
		_, _ = digest.Write(frame.Data)
		size += len(header) + len(frame.Data)
	}
	return digest.Sum64(), size
}

// appendRetimedFrames appends frames to retimed, with the times that BuildPayload gives them.
func appendRetimedFrames(retimed []Frame, trackEntry TrackEntry, frames []Frame) []Frame {
	nextTicks := trackEntry.StartTicks
	for index, frame := range frames {
		endTicks := nextTicks + AudioFrameSamples
		if trackEntry.Track.IsVideo() {
			if endTicks = trackEntry.StartTicks + trackEntry.DurationTicks - int64(len(frames)-1-index); index+1 < len(frames) {
				endTicks = min(endTicks, max(frames[index+1].DecodeTime, nextTicks+1))
			}
			frame.CompositionOffset += computeCompositionShift(frame.DecodeTime, nextTicks)
		}
		frame.DecodeTime, frame.Duration = nextTicks, endTicks-nextTicks
		retimed, nextTicks = append(retimed, frame), endTicks
	}
	return retimed
}

// computeCompositionShift returns what a video part adds to the composition offset of a frame
// that belongs at positionTicks and is decoded at decodeTicks, to keep its presentation time.
func computeCompositionShift(positionTicks, decodeTicks int64) int64 {
	shift := positionTicks - decodeTicks
	if max(shift, -shift) <= DurationToTicks(TimestampTolerance, VideoTimescale) {
		return 0
	}
	return shift
}

// HasOnlyHostFrames reports whether the part has frames of the host, and no repeat or silence. Only such a part can be rebuilt from chunks.
func (t TrackEntry) HasOnlyHostFrames() bool {
	return t.FrameCount > 0 && (t.Track.IsVideo() || t.DurationTicks == int64(t.FrameCount)*AudioFrameSamples)
}

// HasPicture reports whether live viewers of a video track see the host's picture, and neither the slate nor a blank one.
func (t TrackEntry) HasPicture() bool { return t.Track.IsVideo() && t.Present && !t.IsBlank }

// EndFrame returns the number after the part's last frame of the host.
func (t TrackEntry) EndFrame() uint64 { return t.FirstFrame + uint64(t.FrameCount) }

// RebuildPayload is BuildPayload for the frames of session in chunks. It returns false unless they have the whole part.
// chunks must be in ascending order of FirstFrame, and may overlap and have other frames. The caller checks the result's hash.
func RebuildPayload(session uint64, trackEntry TrackEntry, chunks []*Chunk) (payload []byte, isComplete bool) {
	frames, isComplete := RebuildFrames(session, trackEntry, chunks)
	if !isComplete {
		return nil, false
	}
	return EncodeFrames(frames), true
}

// RebuildFrames returns the frames of RebuildPayload. Their Data aliases chunks.
func RebuildFrames(session uint64, trackEntry TrackEntry, chunks []*Chunk) (rebuilt []Frame, isComplete bool) {
	if !trackEntry.HasOnlyHostFrames() {
		return nil, false
	}
	var frameBuffer, chunkBuffer [16]Frame
	frames, next := frameBuffer[:0], trackEntry.FirstFrame
	for _, chunk := range chunks {
		if chunk.Session != session || chunk.Track != trackEntry.Track || next < chunk.FirstFrame || next >= chunk.EndFrame() {
			continue
		}
		decoded, err := DecodeFrames(chunkBuffer[:0], chunk.Payload)
		if err != nil || len(decoded) != chunk.FrameCount {
			return nil, false
		}
		end := min(chunk.EndFrame(), trackEntry.EndFrame())
		if frames, next = append(frames, decoded[next-chunk.FirstFrame:end-chunk.FirstFrame]...), end; next == trackEntry.EndFrame() {
			return appendRetimedFrames(make([]Frame, 0, len(frames)), trackEntry, frames), true
		}
	}
	return nil, false
}

package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrimmedChunkEqualsOneThatStartsLater(t *testing.T) {
	const timescale, endFrame = 50 * AudioFrameSamples, 13
	newChunk := func(first uint64) *Chunk {
		count := int64(endFrame - first)
		chunk := &Chunk{
			Track: TrackAudio, FirstFrame: first, FrameCount: int(count), Timescale: timescale, Keyframe: true,
			StartTicks: int64(first) * AudioFrameSamples, DurationTicks: count * AudioFrameSamples, CaptureTime: time.UnixMilli(20 * int64(first)),
		}
		for number := first; number < endFrame; number++ {
			chunk.Payload = Frame{DecodeTime: int64(number) * AudioFrameSamples, Duration: AudioFrameSamples, Keyframe: true, Data: []byte{byte(number)}}.AppendTo(chunk.Payload)
		}
		return chunk
	}
	for number := uint64(9); number < endFrame; number++ {
		trimmed, err := newChunk(10).TrimBefore(number)
		require.NoError(t, err)
		require.Equal(t, newChunk(max(number, 10)), trimmed)
	}
	malformed := newChunk(10)
	malformed.FrameCount++
	_, err := malformed.TrimBefore(endFrame)
	require.ErrorContains(t, err, "chunk has 3 frames, expected FrameCount 4")
}

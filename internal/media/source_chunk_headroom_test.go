package media

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneEncodingOfAChunkUsesItsHeadroom(t *testing.T) {
	chunk := &SourceChunk{Chunk: Chunk{Channel: "show", Track: TrackAudio, Timescale: 48000}, Config: TrackConfig{Track: TrackAudio}, Times: make([]SourceTimes, 2)}
	frames := []Frame{{Duration: 1024, Data: []byte{1, 2}}, {DecodeTime: 1024, Duration: 1024, Data: []byte{3}}}
	chunk.SetFrames(frames)
	require.Equal(t, EncodeFrames(frames), chunk.Payload)
	require.EqualValues(t, 2048, chunk.DurationTicks)

	encodeByCopy := func(original SourceChunk) []byte {
		original.headroom = nil
		return original.Encode()
	}
	replaced, ending := *chunk, *chunk
	replaced.Payload, ending.IsEnding = bytes.Repeat([]byte{9}, len(chunk.Payload)), true
	require.Equal(t, encodeByCopy(replaced), replaced.Encode())
	encoded := chunk.Encode()
	require.Same(t, &chunk.Payload[0], &encoded[len(encoded)-len(chunk.Payload)])
	require.Equal(t, encodeByCopy(ending), ending.Encode())
	require.Equal(t, encodeByCopy(*chunk), encoded)
}

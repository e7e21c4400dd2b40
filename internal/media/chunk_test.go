package media

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestEveryChunkAndNoticeRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		chunk := &Chunk{
			Channel: draw[string](t), Track: drawMediaTrack(t), Epoch: draw[uint64](t), AccessVersion: draw[uint64](t), IsImmediate: draw[bool](t), IsEnding: draw[bool](t),
			Session: drawSession(t), FirstFrame: draw[uint64](t), FrameCount: rapid.IntRange(1, math.MaxInt32).Draw(t, "count"), Index: draw[uint64](t),
			DiscontinuitySequence: draw[uint64](t), InitVersion: draw[uint32](t), Timescale: max(draw[uint32](t), 1), StartTicks: draw[int64](t),
			DurationTicks: draw[int64](t), CaptureTime: GetSessionStart(drawSession(t)), Keyframe: draw[bool](t), Payload: drawBytes(t),
		}
		notice := ChunkNotice{Channel: draw[string](t), Epoch: draw[uint64](t), Session: drawSession(t)}
		for _, track := range drawTracks(t) {
			notice.Frames[track] = draw[FrameRange](t)
		}
		reader := wire.NewReader(notice.AppendTo(chunk.AppendHeader(nil)))
		decodedChunk := ReadChunkHeader(&reader)
		decodedChunk.Payload = chunk.Payload
		require.Equal(t, chunk, decodedChunk)
		require.Equal(t, notice, ReadChunkNotice(&reader))
		require.NoError(t, reader.Err())
		require.Zero(t, reader.Len())

		source := &SourceChunk{Chunk: *chunk, Config: drawConfig(t, chunk.Track), Discontinuity: draw[uint32](t)}
		source.Times = drawList(t, 1, MaxChunkFrames, func() SourceTimes { return SourceTimes{drawDuration(t), drawDuration(t), drawDuration(t)} })
		source.FrameCount = len(source.Times)
		decoded, err := DecodeSourceChunk(source.Encode())
		require.NoError(t, err)
		require.Equal(t, source, decoded)
	})
}

func TestPartIsRebuiltFromAnyChunksThatCoverIt(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		track, decodeTime := drawMediaTrack(t), int64(VideoTimescale)
		frames := drawList(t, 1, 40, func() Frame {
			decodeTime += rapid.Int64Range(0, 6000).Draw(t, "interval")
			return Frame{DecodeTime: decodeTime, Duration: draw[int64](t), CompositionOffset: int64(draw[uint16](t)), Keyframe: draw[bool](t), Data: drawBytes(t)}
		})
		var chunks []*Chunk
		for number, frame := range frames {
			if number == 0 || draw[bool](t) {
				chunks = append(chunks, &Chunk{Track: track, Session: 7, FirstFrame: uint64(number)})
			}
			last := chunks[len(chunks)-1]
			last.Payload, last.FrameCount = frame.AppendTo(last.Payload), last.FrameCount+1
		}
		first := rapid.IntRange(0, len(frames)-1).Draw(t, "first")
		count := rapid.IntRange(1, len(frames)-first).Draw(t, "count")
		trackEntry := TrackEntry{
			Track: track, FirstFrame: uint64(first), FrameCount: count,
			StartTicks: frames[first].DecodeTime - rapid.Int64Range(-900, 900).Draw(t, "shift"), DurationTicks: int64(count) * AudioFrameSamples,
		}
		payload, isComplete := RebuildPayload(7, trackEntry, chunks)
		require.True(t, isComplete)
		stored, err := DecodeFrames(nil, payload)
		require.NoError(t, err)
		require.Len(t, stored, count)
		hash, size := HashFrames(stored)
		require.Equal(t, []any{HashPayload(payload), len(payload)}, []any{hash, size})
		nextTicks := trackEntry.StartTicks
		for index, frame := range stored {
			source := frames[first+index]
			require.Equal(t, []any{nextTicks, source.Data}, []any{frame.DecodeTime, frame.Data})
			require.Positive(t, frame.Duration)
			if nextTicks += frame.Duration; track.IsVideo() {
				require.InDelta(t, source.DecodeTime+source.CompositionOffset, frame.DecodeTime+frame.CompositionOffset, float64(DurationToTicks(TimestampTolerance, VideoTimescale)))
			}
		}
		require.Equal(t, trackEntry.StartTicks+trackEntry.DurationTicks, nextTicks)

		_, isComplete = RebuildPayload(8, trackEntry, chunks)
		require.False(t, isComplete, "another session")
		missing := uint64(first + rapid.IntRange(0, count-1).Draw(t, "missing"))
		_, isComplete = RebuildPayload(7, trackEntry, slices.DeleteFunc(chunks, func(chunk *Chunk) bool { return chunk.FirstFrame <= missing && missing < chunk.EndFrame() }))
		require.False(t, isComplete, "a lost chunk")
	})
}

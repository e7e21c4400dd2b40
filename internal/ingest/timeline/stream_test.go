package timeline

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// chunkRecorder is a Streamer and a Log. It checks that a track's chunks are consecutive, and precede their entry.
type chunkRecorder struct {
	Log
	t         *testing.T
	callCount int
	// stamps has the stamp of each streamed frame.
	stamps     [media.TrackCount][]uint64
	nextFrames [media.TrackCount]uint64
}

func (*chunkRecorder) ListStreamedTracks() media.TrackSet {
	return media.TrackSet(0).With(media.TrackAudio).With(media.TrackVideo0)
}

func (r *chunkRecorder) AppendChunks(chunks []*media.SourceChunk) {
	r.callCount++
	for _, chunk := range chunks {
		decoded, err := media.DecodeSourceChunk(chunk.Encode())
		require.NoError(r.t, err)
		run, err := decoded.RestoreRun()
		require.NoError(r.t, err)
		require.Equal(r.t, cmp.Or(r.nextFrames[chunk.Track], chunk.FirstFrame), chunk.FirstFrame)
		r.nextFrames[chunk.Track] = chunk.EndFrame()
		for _, streamed := range run.Frames {
			stamp, _ := readStamp(streamed.Data)
			r.stamps[chunk.Track] = append(r.stamps[chunk.Track], stamp)
		}
	}
}

func (r *chunkRecorder) Append(part media.Part) {
	if part.Track == media.TrackIndex {
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(r.t, err)
		for _, track := range record.Entry.Tracks {
			require.GreaterOrEqual(r.t, cmp.Or(r.nextFrames[track.Track], track.EndFrame()), track.EndFrame(), "track %s", track.Track)
		}
	}
	r.Log.Append(part)
}

func TestHeldChunksHaveTheSameFramesAndPrecedeTheirParts(t *testing.T) {
	streamFrames := func(batchLength int) *chunkRecorder {
		frames := slices.Concat(generateAudio(48000, 0, 4*time.Second), generateVideo(30, 30, 0, 4*time.Second))
		slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
		s := newSimulation(t)
		recorder := &chunkRecorder{Log: s.cutter.options.Log, t: t}
		s.cutter.options.Streamer, s.cutter.options.Log = recorder, recorder
		s.publish(frames[:1], frames[1:2])
		for batch := range slices.Chunk(frames[2:], batchLength) {
			if batchLength > 1 {
				s.cutter.HoldChunks()
			}
			s.sendFrames(batch)
			s.cutter.ReleaseChunks()
		}
		require.Equal(t, noFrames, s.finish(true).discardedCount)
		return recorder
	}
	single, batched := streamFrames(1), streamFrames(8)
	require.Greater(t, len(single.stamps[media.TrackAudio]), 100)
	require.Equal(t, single.stamps, batched.stamps)
	require.Less(t, batched.callCount, single.callCount)
}

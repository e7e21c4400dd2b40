package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestChunkIsSavedOnlyIfEachOfItsFramesCanBeRead(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	finishSession(store.cutGeneration(0, publish.Start{}, 0, 6*time.Second), true, showStart.Add(6*time.Second))
	entry := &store.records[10].Entry
	delete(store.payloads, media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: entry.Index})
	audio, _ := entry.FindTrack(media.TrackAudio)
	video, _ := entry.FindTrack(media.TrackVideo0)
	buildChunk := func(session uint64, track media.Track, first uint64, count int) *media.SourceChunk {
		return &media.SourceChunk{Chunk: media.Chunk{Channel: "ch0", Session: session, Track: track, FirstFrame: first, FrameCount: count, CaptureTime: entry.CaptureTime}}
	}
	session := store.records[10].FindSession()
	expectedSaved := []*media.SourceChunk{buildChunk(session, media.TrackAudio, audio.FirstFrame-1, 2), buildChunk(session, media.TrackVideo0, video.FirstFrame-1, 1)}
	expectedOthers := []*media.SourceChunk{
		buildChunk(session, media.TrackVideo0, video.FirstFrame-1, 2), buildChunk(session+1, media.TrackAudio, audio.FirstFrame, 1), buildChunk(session, media.TrackAudio, 1<<20, 1),
	}
	saved, others, err := SplitSavedChunks(t.Context(), store, append(expectedOthers[:3:3], expectedSaved...))
	require.NoError(t, err)
	require.Equal(t, expectedSaved, saved)
	require.Equal(t, expectedOthers, others)
}

package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestPartsThatRepeatTheEndOfAShowHaveItsOffsets(t *testing.T) {
	const length, nextStart = 3 * time.Second, 20 * time.Second
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	for generation, start := range []time.Duration{0, 0, nextStart} {
		cutter, err := timeline.NewCutter(timeline.Options{
			Channel: "ch0", Log: store, NextIndex: media.FirstIndex(uint32(generation)), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
		}, showStart.Add(start))
		require.NoError(t, err)
		publishSession(t, cutter, showStart.Add(start), length)
		finishSession(cutter, true, showStart.Add(start+length))
	}
	manifest, err := store.exportManifest(time.Time{}, time.Time{})
	require.NoError(t, err)
	repeatedCount := 0
	for _, part := range manifest.Parts {
		if media.GenerationOf(part.Index) == 1 {
			require.InDelta(t, part.Time.Sub(showStart).Seconds(), part.Offset, 0.05, "part %d of %s", part.Index, part.Track)
			repeatedCount++
		}
	}
	require.Positive(t, repeatedCount)
}

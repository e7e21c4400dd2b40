package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func (s *cutStore) newCutter(generation uint32, now time.Time) *timeline.Cutter {
	cutter, err := timeline.NewCutter(timeline.Options{
		Channel: "ch0", Log: s, NextIndex: media.FirstIndex(generation), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
	}, now)
	require.NoError(s.t, err)
	return cutter
}

// Three shows start 20 s apart. The first two are in generation 0, which loses every entry of the second.
func TestSessionThatIsLostWholeIsReported(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-39", func(t *testing.T) {
		const length, interval = 3 * time.Second, 20 * time.Second
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		publishShow := func(cutter *timeline.Cutter, start time.Time) {
			publishSession(t, cutter, start, length)
			cutter.Finish(true, start.Add(length))
		}
		cutter, lostStart, lastStart := store.newCutter(0, showStart), showStart.Add(interval), showStart.Add(2*interval)
		publishShow(cutter, showStart)
		retainedCount := len(store.records)
		publishShow(cutter, lostStart)
		store.records = store.records[:retainedCount]
		publishShow(store.newCutter(1, lastStart), lastStart)

		tracks := listGapTracks(writeManifest(t, store), lostStart.Add(length/2))
		require.Len(t, tracks, 2)
		require.NotContains(t, tracks, "audio "+CauseOffAir)
	})
}

func TestRangeFarBeforeTheEndOfALongLossHasItsCause(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-39", func(t *testing.T) {
		const length = media.BacklogReach + time.Minute
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		publishBacklog(t, store.newCutter(0, showStart), showStart, length, 0, func(frame publish.Frame) bool {
			return frame.Track == media.TrackAudio || frame.DecodeTime < 4*time.Second || frame.DecodeTime >= length-4*time.Second
		})
		expected, lostTime := []string{"v0 not_saved"}, showStart.Add(8*time.Second)
		require.Equal(t, expected, listGapTracks(writeManifest(t, store), lostTime), "the whole recording")
		manifest, err := store.exportManifest(showStart, showStart.Add(10*time.Second))
		require.NoError(t, err)
		require.Equal(t, expected, listGapTracks(manifest, lostTime), "the first 10 s")
	})
}

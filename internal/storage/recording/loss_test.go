package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// requireOneGap requires each track to have one gap, whose ends from and to are relative to showStart.
func requireOneGap(t *testing.T, store Store, cause string, from, to time.Duration) {
	manifest := writeManifest(t, store)
	require.Len(t, manifest.Gaps, 2)
	for _, gap := range manifest.Gaps {
		require.Equal(t, cause, gap.Cause)
		require.WithinDuration(t, showStart.Add(from), gap.From, (25 * time.Millisecond))
		require.WithinDuration(t, showStart.Add(to), gap.To, (25 * time.Millisecond))
	}
}

func TestEntriesLostAtTheEndOfAGenerationAreReportedAsNotSaved(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.cutGeneration(0, publish.Start{}, 0, 4010*time.Millisecond)
	var start publish.Start
	for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
		start.FirstUnacknowledged[track] = store.countFrames(track, 20)
	}
	store.records = store.records[:10]
	finishSession(store.cutGeneration(1, start, 6*time.Second, 8*time.Second), true, showStart.Add(8*time.Second))
	requireOneGap(t, store, CauseNotSaved, 2*time.Second, 4*time.Second)
}

func TestTimeBeforeANewSessionIsOffAirOnlyIfTheGenerationRecordsThatItsHostStopped(t *testing.T) {
	for name, test := range map[string]struct {
		stopHost func(*timeline.Cutter)
		expected string
	}{
		"log ends during the show": {func(*timeline.Cutter) {}, CauseNotSaved},
		"show has ended":           {func(cutter *timeline.Cutter) { cutter.Finish(true, showStart.Add(2*time.Second)) }, CauseOffAir},
	} {
		t.Run(name, func(t *testing.T) {
			store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
			first := store.cutGeneration(0, publish.Start{}, 0, 2*time.Second)
			first.Finish(false, showStart.Add(2*time.Second))
			test.stopHost(first)
			resumedAt := showStart.Add(10 * time.Second)
			second, err := timeline.NewCutter(timeline.Options{
				Channel: "ch0", Log: store, NextIndex: media.FirstIndex(1), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
			}, resumedAt)
			require.NoError(t, err)
			publishSession(t, second, resumedAt, 2*time.Second)
			requireOneGap(t, store, test.expected, 2*time.Second, 10*time.Second)
		})
	}
}

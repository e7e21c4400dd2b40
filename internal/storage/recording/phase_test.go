package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// A track stays derived through an outage, so the entries that save the host's late frames of it can still declare it so.
func TestLateFramesAreInOrderWhateverTheirEntryDeclares(t *testing.T) {
	for _, outageStart := range []time.Duration{time.Second, 3 * time.Second} {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		store.runSchedule(0, hostSchedule{
			options: synthetic.Options{KeyframeInterval: 4 * time.Second, AudioBitrate: 32_000}, end: 14 * time.Second, outageStart: outageStart, outageEnd: 9 * time.Second,
		})
		var lateCount int
		for _, record := range store.records {
			state, err := record.DecodeOriginState()
			require.NoError(t, err)
			lateCount += len(state.Backlog)
			for position := range record.Entry.Tracks {
				if track := &record.Entry.Tracks[position]; record.Entry.Hold && track.Track.IsVideo() {
					track.IsDerived = true
				}
			}
		}
		require.Positive(t, lateCount)
		actual, manifest := store.exportHostFrames(time.Time{})
		require.Equal(t, store.listDecodableFrames(), actual)
		require.Empty(t, manifest.Gaps)
	}
}

func TestLateFramesHaveTheHostsPhaseOfTheirCapture(t *testing.T) {
	session := uint64(showStart.UnixMicro())
	var summary indexSummary
	summary.phaseStarts[media.TrackVideo0] = []phaseStart{{10, session, showStart.Add(2 * time.Second)}, {50, session, showStart.Add(10 * time.Second)}}
	findPhase := func(index, session uint64, decodeTime time.Duration) int {
		return summary.findPhase(&Run{
			IsBacklog: true, Record: &media.IndexRecord{Entry: media.IndexEntry{Index: index}},
			BacklogRange: media.BacklogRange{Session: session, Track: media.TrackVideo0, FirstDecodeTime: decodeTime},
		})
	}
	for _, index := range []uint64{40, 60} {
		require.Equal(t, 0, findPhase(index, session, time.Second), "from before the derived frames")
		require.Equal(t, 2, findPhase(index, session, 7*time.Second), "from after them")
		require.Equal(t, 2, findPhase(index, session+1, time.Second), "of a successor")
	}
}

func TestTimeBeforeADerivedRenditionIsNoOutageOfTheHost(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	publishFrames(t, cutter, showStart, 8*time.Second, 0, func(frame publish.Frame) bool {
		return frame.Track == media.TrackAudio || frame.DecodeTime >= 4*time.Second
	}, false)
	for _, expected := range []string{"v0 host_outage", "v0 not_transcoded"} {
		manifest, err := store.exportManifest(time.Time{}, time.Time{})
		require.NoError(t, err)
		require.Equal(t, []string{expected}, listGapTracks(manifest, showStart.Add(2*time.Second)))
		for _, record := range store.records {
			record.Entry.Tracks[1].IsDerived = true
		}
	}
}

package recording

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// publishAcrossDeferredDiscontinuity has the timestamps jump at 3 s, in an outage. The first generation defers that discontinuity to the end of its
// hold entries, and the second does not. Only the first has the pictures from firstAcknowledged to 149.
func publishAcrossDeferredDiscontinuity(t *testing.T, pause time.Duration, firstAcknowledged int) *cutStore {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	schedule := hostSchedule{
		options: synthetic.Options{AudioBitrate: 32_000}, end: 9 * time.Second, outageStart: 2 * time.Second, outageEnd: 8 * time.Second,
		pauseStart: 3 * time.Second, pause: pause, jump: time.Minute,
	}
	schedule.lags[media.TrackVideo0] = 500 * time.Millisecond
	store.runSchedule(0, schedule)
	store.records = store.records[:len(store.records)-3]
	schedule.firstNumbers[media.TrackVideo0], schedule.firstNumbers[media.TrackAudio] = 60, 94
	for number := firstAcknowledged; number < 150; number++ {
		schedule.acknowledged[media.TrackVideo0] = append(schedule.acknowledged[media.TrackVideo0], number)
	}
	schedule.outageEnd, schedule.end = 11*time.Second, 12*time.Second
	store.runSchedule(1, schedule)
	return store
}

func TestResendAcrossADeferredDiscontinuityHasEachFrameOnce(t *testing.T) {
	for pause := time.Second; pause < 1200*time.Millisecond; pause += 35 * time.Millisecond {
		for _, firstAcknowledged := range []int{121, 125} {
			t.Run(fmt.Sprint(pause, firstAcknowledged), func(t *testing.T) {
				store := publishAcrossDeferredDiscontinuity(t, pause, firstAcknowledged)
				actual, _ := store.exportHostFrames(time.Time{})
				for position, expected := range store.listDecodableFrames() {
					require.Equal(t, expected, actual[position], "track %d", position)
				}
			})
		}
	}
}

func TestGenerationsAreAlignedBeforeADeferredDiscontinuity(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-10", func(t *testing.T) {
		_, manifest := publishAcrossDeferredDiscontinuity(t, 1035*time.Millisecond, 121).exportHostFrames(time.Time{})
		var shifts [2]float64
		for _, part := range manifest.Parts {
			if elapsed := part.Time.Sub(showStart); elapsed < 6*time.Second {
				shifts[media.GenerationOf(part.Index)] = part.Offset - elapsed.Seconds()
			}
		}
		require.InDelta(t, shifts[0], shifts[1], 0.033, "audio from one generation must align with video from the other")
	})
}

func TestResendWithoutAudioFramesStartsInTheBacklogOfTheEarlierGeneration(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	schedule := hostSchedule{
		options: synthetic.Options{AudioBitrate: 32_000}, end: 6 * time.Second, outageStart: 2 * time.Second, outageEnd: 9 * time.Second,
		pauseStart: 3 * time.Second, pause: time.Second, jump: time.Minute,
	}
	store.runSchedule(0, schedule)
	store.records = store.records[:len(store.records)-1]
	// The audio is configured, and all its frames are acknowledged.
	schedule.firstNumbers[media.TrackVideo0], schedule.firstNumbers[media.TrackAudio] = 150, 1000
	schedule.outageEnd, schedule.end = 11*time.Second, 12*time.Second
	store.runSchedule(1, schedule)
	audio := store.records[0].Entry.Configs[0]
	for _, record := range store.records {
		if _, found := record.Entry.FindTrack(media.TrackAudio); !found {
			require.NoError(t, timeline.DeclareTrack(record, audio))
		}
	}
	actual, _ := store.exportHostFrames(time.Time{})
	require.Equal(t, store.listDecodableFrames()[0], actual[0])
}

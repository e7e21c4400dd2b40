package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// The second generation gets only frames from after the jump, so it has other decode times and discontinuity numbers.
func TestHostOfVersion1StaysInSyncInANewGenerationAfterAJump(t *testing.T) {
	for _, jump := range []time.Duration{-5 * time.Second, time.Hour} {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		schedule := hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 8 * time.Second, pauseStart: 2 * time.Second, jump: jump}
		store.runSchedule(0, schedule)
		store.records = store.records[:len(store.records)-3]
		schedule.firstNumbers[media.TrackIndex], schedule.firstNumbers[media.TrackAudio], schedule.firstNumbers[media.TrackVideo0] = 1, 320, 210
		schedule.end, schedule.outageEnd = 20*time.Second, 9*time.Second
		store.runSchedule(1, schedule)
		actual, manifest := store.exportHostFrames(time.Time{})
		require.Equal(t, store.listDecodableFrames(), actual)
		for _, gap := range manifest.Gaps {
			require.Less(t, gap.To.Sub(gap.From), media.MaxPartDuration, "jump %s: %+v", jump, gap)
		}
	}
}

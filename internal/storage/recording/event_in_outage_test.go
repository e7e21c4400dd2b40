package recording

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestRangeWithAnEventInAnOutageHasEveryTrack(t *testing.T) {
	const length = 3 * time.Second
	for seed := range uint64(60) {
		pickDuration := newDurationPicker(rand.New(rand.NewPCG(seed, 3)))
		store, outage := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}, 1500*time.Millisecond+pickDuration(8*time.Second)
		cutter, returnTime, eventTime := store.newCutter(0, showStart), showStart.Add(length+outage), showStart.Add(length+outage/2)
		publishSession(t, cutter, showStart, length)
		if seed%2 == 0 { // No origin runs before the event.
			require.NoError(t, cutter.AddEvent(media.Event{ID: "sold", Type: "bid"}, eventTime))
		} else {
			for now := showStart.Add(length); now.Before(returnTime); now = now.Add(100 * time.Millisecond) {
				if cutter.Tick(now); !now.After(eventTime) && now.Add(100*time.Millisecond).After(eventTime) {
					require.NoError(t, cutter.AddEvent(media.Event{ID: "sold", Type: "bid"}, eventTime))
				}
			}
		}
		if seed%4 >= 2 {
			cutter.Tick(returnTime)
			cutter.Finish(true, returnTime)
		} else {
			publishSession(t, cutter, returnTime, length)
		}
		whole := writeManifest(t, store)
		require.Len(t, whole.Events, 1)
		from, to := whole.Events[0].Time.Add(-450*time.Millisecond), whole.Events[0].Time.Add(450*time.Millisecond)
		description := fmt.Sprintf("seed %d, outage %s", seed, outage)
		manifest, err := store.exportManifest(from, to)
		require.NoError(t, err, description)
		require.Len(t, manifest.Events, 1, description)
		requireSameGaps(t, whole, manifest, from, to, description)
		_, err = Plan(t.Context(), store, Range{Channel: "ch0", Rendition: media.TrackAudio, From: from, To: to})
		require.NoError(t, err, description)
	}
}

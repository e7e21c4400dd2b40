package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// exportTakeover returns the offsets of two events from 5.5 s, which are added before and after a takeover at 6 s.
// The first host's media ends at firstEnd, and the second host's starts at 5.1 s.
func exportTakeover(t *testing.T, firstEnd time.Duration) (offsets []float64) {
	const switchTime, secondTime, eventTime = 6 * time.Second, 5100 * time.Millisecond, 5500 * time.Millisecond
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	publishSession(t, cutter, showStart, 3*time.Second)
	require.NoError(t, cutter.AddEvent(media.Event{ID: "prompt", Type: "bid"}, showStart.Add(eventTime)))
	cutter.Tick(showStart.Add(switchTime + 100*time.Millisecond))
	publishBacklog(t, cutter, showStart, firstEnd, switchTime+100*time.Millisecond, func(publish.Frame) bool { return true })
	require.NoError(t, cutter.AddEvent(media.Event{ID: "delayed", Type: "bid"}, showStart.Add(eventTime)))
	publishBacklog(t, cutter, showStart.Add(secondTime), 3*time.Second, time.Second, func(publish.Frame) bool { return true })
	_, manifest := store.exportHostFrames(time.Time{})
	for _, event := range manifest.Events {
		require.WithinDuration(t, showStart.Add(eventTime), event.Time, time.Millisecond)
		offsets = append(offsets, event.Offset)
	}
	require.Len(t, offsets, 2)
	return offsets
}

func TestEventsInTheOverlapOfTwoHostsPointAtTheHostThatWasOnAir(t *testing.T) {
	offsets := exportTakeover(t, 5750*time.Millisecond)
	require.InDeltaSlice(t, []float64{5.5, 5.5}, offsets, (25 * time.Millisecond).Seconds())
}

func TestEventsInTheOverlapPointAtTheNewHostIfTheReplacedOneHasNoMedia(t *testing.T) {
	offsets := exportTakeover(t, 5300*time.Millisecond)
	require.InDeltaSlice(t, []float64{5.3 + 0.4, 5.3 + 0.4}, offsets, (25 * time.Millisecond).Seconds())
}

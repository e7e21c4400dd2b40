package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestEventDoesNotWaitForMediaWithAConstantLag(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-24", func(t *testing.T) {
		const lag, requestTimeout = 10 * time.Second, 8 * time.Second
		s, frames := newSimulation(t), addLag(generateAudio(48000, 0, time.Minute), lag)
		findPosition := func(sendAt time.Duration) int {
			return slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.sendAt > sendAt })
		}
		eventPosition := findPosition(lag + 20*time.Second)
		s.publish(frames[:eventPosition])
		require.NoError(t, s.cutter.AddEvent(media.Event{ID: "bid"}, s.getTime()))
		s.sendFrames(frames[eventPosition:findPosition(s.now+requestTimeout)])
		require.Equal(t, 1, s.countEntries(func(entry *media.IndexEntry) bool { return len(entry.Events) > 0 }), "entries with the event after %s", requestTimeout)
	})
}

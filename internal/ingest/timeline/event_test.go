package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestEventDuringAShortReconnectKeepsItsTime(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 2*time.Second))
	s.advance(2500 * time.Millisecond)
	addedAt := s.getTime()
	require.NoError(t, s.cutter.AddEvent(media.Event{ID: "bid"}, addedAt))
	s.publish(generateAudio(48000, 3500*time.Millisecond, 5*time.Second))
	position := slices.IndexFunc(s.savedEntries, func(entry *media.IndexEntry) bool { return len(entry.Events) > 0 })
	require.GreaterOrEqual(t, position, 0)
	entry := s.savedEntries[position]
	require.WithinDuration(t, addedAt, entry.CaptureTime.Add(entry.Events[0].Time-entry.Start), time.Millisecond)
}

func TestEventsBeforeTheEndOfAStalledShowKeepTheirTimes(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 2100*time.Millisecond))
	var expected, actual []time.Time
	for range 17 {
		s.advance(s.now.Truncate(time.Millisecond) + 100*time.Millisecond)
		require.NoError(t, s.cutter.AddEvent(media.Event{ID: s.now.String()}, s.getTime()))
		expected = append(expected, s.getTime())
	}
	s.finish(true)
	for _, record := range s.records {
		for _, event := range record.Entry.Events {
			actual = append(actual, record.Entry.CaptureTime.Add(event.Time-record.Entry.Start).UTC())
		}
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 1, s.countEntries(func(entry *media.IndexEntry) bool { return entry.EndOfShow }))
}

func TestEventDoesNotWaitForTheMediaOfASlowUplink(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-24", func(t *testing.T) {
		const showDuration, eventTime, requestTimeout = 40 * time.Second, 25 * time.Second, 8 * time.Second
		s, audio := newSimulation(t), generateAudio(48000, 0, showDuration)
		for _, frame := range audio {
			frame.sendAt = frame.sendAt * 5 / 3
		}
		countSent := func(end time.Duration) int {
			return slices.IndexFunc(audio, func(frame *hostFrame) bool { return frame.sendAt > end })
		}
		s.publish(audio[:countSent(eventTime)])
		require.NoError(t, s.cutter.AddEvent(media.Event{ID: "close"}, s.getTime()))
		s.sendFrames(audio[countSent(eventTime):countSent(eventTime+requestTimeout)])
		require.Equal(t, 1, s.countEntries(func(entry *media.IndexEntry) bool { return len(entry.Events) > 0 }))
	})
}

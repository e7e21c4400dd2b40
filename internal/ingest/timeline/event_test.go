package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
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
	const showDuration, requestTimeout = 60 * time.Second, 8 * time.Second
	for _, hasVideo := range []bool{false, true} {
		for _, slowdownPercent := range []time.Duration{110, 167, 400} {
			for _, firstEventTime := range []time.Duration{2 * time.Second, 9 * time.Second, 25 * time.Second} {
				t.Run(fmt.Sprint(hasVideo, int(slowdownPercent), firstEventTime), func(t *testing.T) {
					s, frames := newSimulation(t), generateAudio(48000, 0, showDuration)
					if hasVideo {
						frames = append(frames, generateFrames(newVideoConfig(media.TrackVideo0, 1280, 720), 30, 30, 0, showDuration)...)
					}
					for _, frame := range frames {
						frame.sendAt = frame.sendAt * slowdownPercent / 100
					}
					slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
					takeFrames := func(end time.Duration) (taken []*hostFrame) {
						count := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.sendAt > end })
						taken, frames = frames[:count], frames[count:]
						return taken
					}
					s.publish(takeFrames(firstEventTime))
					for eventCount := 1; eventCount <= 4; eventCount++ {
						addedAt := s.getTime()
						require.NoError(t, s.cutter.AddEvent(media.Event{ID: fmt.Sprint(eventCount)}, addedAt))
						s.sendFrames(takeFrames(s.now + requestTimeout - 2*time.Second))
						require.Equal(t, eventCount, s.countEntries(func(entry *media.IndexEntry) bool { return len(entry.Events) > 0 }))
						require.Equal(t, 1, s.countEntries(func(entry *media.IndexEntry) bool {
							return len(entry.Events) > 0 && entry.CaptureTime.Add(entry.Events[0].Time-entry.Start).Equal(addedAt)
						}))
					}
					s.sendFrames(frames)
					s.finish(true)
				})
			}
		}
	}
}

func TestSlowUplinkLosesNoFrameAfterAnEventAtAnyLag(t *testing.T) {
	s, frames := newSimulation(t), generateAudio(48000, 0, 3*time.Minute)
	for _, frame := range frames {
		frame.sendAt *= 4
	}
	s.publish(frames[:200])
	require.NoError(t, s.cutter.AddEvent(media.Event{ID: "bid"}, s.getTime()))
	s.sendFrames(frames[200:])
	outcome := s.finish(true)
	require.Positive(t, outcome.lateCount[media.TrackAudio])
	require.Zero(t, outcome.discardedCount[media.TrackAudio])
}

package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const eventEntryDuration = 200 * time.Millisecond

// eventLog calls the cutter's event hooks for consecutive entries of a live show.
type eventLog struct {
	cutter    *Cutter
	entries   []*media.IndexEntry
	nextIndex uint64
	now       time.Time
}

// startOrigin replaces the cutter with one whose tail is the last tailLength entries of the generation.
func (l *eventLog) startOrigin(tailLength int) {
	l.cutter = &Cutter{}
	for _, entry := range l.entries[max(len(l.entries)-tailLength, 0):] {
		if media.GenerationOf(entry.Index) == media.GenerationOf(l.nextIndex) {
			l.cutter.updateShowStart(entry)
			l.cutter.last = entry
		}
	}
}

// appendEntry writes an entry with eventCount events. An origin of an earlier release numbers none.
func (l *eventLog) appendEntry(eventCount int, isEarlierRelease bool) *media.IndexEntry {
	entry := &media.IndexEntry{Index: l.nextIndex, CaptureTime: l.now, Duration: eventEntryDuration}
	if !isEarlierRelease {
		for range eventCount {
			l.cutter.events = append(l.cutter.events, queuedEvent{addedAt: l.now})
		}
		l.cutter.updateShowStart(entry)
		l.cutter.attachEvents(entry)
		l.cutter.last = entry
	}
	l.entries, l.nextIndex, l.now = append(l.entries, entry), l.nextIndex+1, l.now.Add(eventEntryDuration)
	return entry
}

func TestEventSequenceIsConsecutiveInAGenerationAndNeverRepeats(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		log, expectedSequence, isJumpAllowed := &eventLog{now: time.Unix(1000, 0)}, uint64(1), false
		log.startOrigin(0)
		for range rapid.IntRange(1, 60).Draw(t, "entry count") {
			switch rapid.IntRange(0, 9).Draw(t, "fault") {
			case 0:
				log.startOrigin(rapid.IntRange(1, 5).Draw(t, "tail length"))
			case 1:
				log.nextIndex = media.FirstIndex(media.GenerationOf(log.nextIndex) + 1)
				expectedSequence = log.nextIndex + 1
				log.startOrigin(0)
			case 2:
				foreignCount, tailLength := rapid.IntRange(1, 5).Draw(t, "entries of an earlier release"), rapid.IntRange(1, 5).Draw(t, "tail length")
				for range foreignCount {
					log.appendEntry(0, true)
				}
				log.startOrigin(tailLength)
				isJumpAllowed = log.cutter.nextEventSequence == 0
			}
			entry := log.appendEntry(rapid.IntRange(0, sequencesPerEntry).Draw(t, "event count"), false)
			if firstSequence := entry.NextEventSequence - uint64(len(entry.Events)); isJumpAllowed {
				require.GreaterOrEqual(t, firstSequence, expectedSequence)
				expectedSequence, isJumpAllowed = firstSequence, false
			}
			for _, event := range entry.Events {
				require.Equal(t, expectedSequence, event.Sequence)
				expectedSequence++
			}
			require.Equal(t, expectedSequence, entry.NextEventSequence)
		}
	})
}

func TestFullQueueOfNormalEventsAcceptsAControlEvent(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, time.Second))
	for range maxQueuedEvents {
		require.NoError(t, s.cutter.AddEvent(media.Event{}, s.getTime()))
	}
	require.ErrorIs(t, s.cutter.AddEvent(media.Event{}, s.getTime()), ErrTooManyEvents)
	require.NoError(t, s.cutter.AddEvent(media.Event{Priority: media.EventPriorityControl}, s.getTime()))
}

package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxQueuedEvents is several seconds of events at the highest rate that ingest accepts. It applies to each priority.
	maxQueuedEvents = 1024
	// sequencesPerEntry is over twice the events that ingest accepts in the duration of an entry.
	sequencesPerEntry = 64
)

// The errors of AddEvent.
var (
	ErrNotLive       = errors.New("the channel has no live show")
	ErrTooManyEvents = fmt.Errorf("%d events are waiting for an entry", maxQueuedEvents)
)

type queuedEvent struct {
	media.Event
	addedAt time.Time
}

// AddEvent attaches event to the media that was captured at addedAt, which must be in the current show.
// The entry that carries it sets its Sequence and Time. If that media is already cut, Time precedes the entry.
func (c *Cutter) AddEvent(event media.Event, addedAt time.Time) error {
	switch {
	case !c.IsLive() || addedAt.Before(c.showStartedAt):
		return ErrNotLive
	case c.countQueuedEvents(event.Priority) >= maxQueuedEvents:
		return ErrTooManyEvents
	}
	index := sort.Search(len(c.events), func(index int) bool { return c.events[index].addedAt.After(addedAt) })
	c.events = slices.Insert(c.events, index, queuedEvent{Event: event, addedAt: addedAt})
	return nil
}

func (c *Cutter) countQueuedEvents(priority media.EventPriority) (count int) {
	for _, event := range c.events {
		if event.Priority == priority {
			count++
		}
	}
	return count
}

// PrecedesGeneration reports whether only an earlier generation's entries can tell if the current show was live at addedAt.
func (c *Cutter) PrecedesGeneration(addedAt time.Time) bool {
	return c.IsLive() && c.showStartedAt.IsZero() && addedAt.Before(c.continuedAt)
}

// updateShowStart takes the entry after c.last. It also continues the event sequence of an entry that an earlier origin wrote.
func (c *Cutter) updateShowStart(entry *media.IndexEntry) {
	c.nextEventSequence, c.isBetweenShows = max(c.nextEventSequence, entry.NextEventSequence), entry.EndOfShow
	switch {
	case c.last != nil && c.last.EndOfShow:
		c.showStartedAt = slices.MaxFunc([]time.Time{entry.CaptureTime, findWriteTime(c.last)}, time.Time.Compare)
	case entry.Index == media.FirstIndex(media.GenerationOf(entry.Index)) && !c.options.ContinuesShow:
		c.showStartedAt = entry.CaptureTime
	case entry.Index == media.FirstIndex(media.GenerationOf(entry.Index)):
		c.continuedAt = entry.CaptureTime
	}
	if writtenAt := findWriteTime(entry); writtenAt.Before(c.showStartedAt) {
		c.showStartedAt = writtenAt // Cluster time has stepped back.
	}
}

// hasEventFrom reports whether a waiting event was added at or after start.
func (c *Cutter) hasEventFrom(start time.Time) bool {
	return len(c.events) > 0 && !c.events[len(c.events)-1].addedAt.Before(start)
}

// findUnusedSequence returns an event sequence above those of every entry before index. An origin starts there if no entry
// tells it the next one: after entries of an earlier release, and in a new generation, whose predecessor may have lost its end.
func findUnusedSequence(index uint64) uint64 {
	firstIndex := media.FirstIndex(media.GenerationOf(index))
	return firstIndex + (index-firstIndex)*sequencesPerEntry + 1
}

// attachEvents moves the events that are due to entry, and numbers them in order of arrival.
func (c *Cutter) attachEvents(entry *media.IndexEntry) {
	c.nextEventSequence = cmp.Or(c.nextEventSequence, findUnusedSequence(entry.Index))
	for ; len(c.events) > 0; c.events = c.events[1:] {
		event := c.events[0]
		sinceStart := event.addedAt.Sub(entry.CaptureTime)
		if !entry.EndOfShow && sinceStart >= entry.Duration {
			break
		}
		event.Sequence, event.Time = c.nextEventSequence, min(entry.Start+sinceStart, entry.End()-1)
		entry.Events = append(entry.Events, event.Event)
		c.nextEventSequence++
	}
	entry.NextEventSequence = c.nextEventSequence
}

// NextIndex returns the index of the first entry that is not cut yet.
func (c *Cutter) NextIndex() uint64 { return c.nextIndex }

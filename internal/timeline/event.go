package timeline

import (
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxQueuedEvents is several seconds of events at the highest rate that ingest accepts.
const maxQueuedEvents = 1024

// The errors of AddEvent.
var (
	ErrNotLive       = errors.New("the channel has no live show")
	ErrTooManyEvents = fmt.Errorf("%d events are waiting for an entry", maxQueuedEvents)
)

type queuedEvent struct {
	media.Event
	addedAt time.Time
}

// AddEvent attaches event to the media that was captured at addedAt, or to the
// start of the next entry if that media is already cut. The entry that carries it sets its Time.
func (c *Cutter) AddEvent(event media.Event, addedAt time.Time) error {
	switch {
	case !c.IsLive():
		return ErrNotLive
	case len(c.events) >= maxQueuedEvents:
		return ErrTooManyEvents
	}
	c.events = append(c.events, queuedEvent{Event: event, addedAt: addedAt})
	return nil
}

func (c *Cutter) attachEvents(entry *media.IndexEntry) {
	position := entry.Start
	if c.IsLive() {
		// A host that reconnects before the hold starts leaves capture time without an entry.
		position -= max(0, entry.CaptureTime.Sub(c.last.CaptureTime.Add(c.last.Duration)))
	}
	for ; len(c.events) > 0; c.events = c.events[1:] {
		event := c.events[0]
		sinceStart := event.addedAt.Sub(entry.CaptureTime)
		if !entry.EndOfShow && sinceStart >= entry.Duration {
			break
		}
		position = min(max(position, entry.Start+sinceStart), entry.End()-1)
		event.Time = position
		entry.Events = append(entry.Events, event.Event)
	}
}

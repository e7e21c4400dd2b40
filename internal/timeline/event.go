package timeline

import (
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	maxQueuedEvents = 256
	// maxEventBytesPerEntry bounds what events add to the audio's share of a link.
	maxEventBytesPerEntry = 4096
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

// AddEvent attaches event to the media that is captured now, or to later media
// if that entry is full. The entry that carries it sets its Time.
func (c *Cutter) AddEvent(event media.Event, now time.Time) error {
	switch {
	case !c.IsLive():
		return ErrNotLive
	case len(c.events) >= maxQueuedEvents:
		return ErrTooManyEvents
	}
	c.events = append(c.events, queuedEvent{Event: event, addedAt: now})
	return nil
}

func (c *Cutter) attachEvents(entry *media.IndexEntry) {
	position := entry.Start
	for size := 0; len(c.events) > 0; c.events = c.events[1:] {
		event := c.events[0]
		sinceStart := event.addedAt.Sub(entry.CaptureTime)
		if !entry.EndOfShow && (sinceStart >= entry.Duration || size >= maxEventBytesPerEntry) {
			break
		}
		position = min(max(position, entry.Start+sinceStart), entry.End()-1)
		event.Time = position
		entry.Events = append(entry.Events, event.Event)
		size += len(event.ID) + len(event.Type) + len(event.Data)
	}
}

package client

import (
	"bytes"
	"time"

	"github.com/sobel-market/livedge/internal/playback/eventqueue"
)

// queuedEvent has a DueTime on the viewer's clock.
type queuedEvent = eventqueue.Event[TimedEvent]

func newQueuedEvent(event TimedEvent, dueTime time.Duration) queuedEvent {
	event.Data = bytes.Clone(event.Data) // It aliases a pooled or shared buffer.
	return queuedEvent{Sequence: event.Sequence, ID: event.ID, DueTime: dueTime, Value: event}
}

// observeEntries queues the events of the entries up to last that stream has delivered.
func (v *Viewer) observeEntries(now time.Duration, stream *viewerStream, last eventqueue.Position, events []queuedEvent) {
	if v.options.Trace.OnTimedEvent != nil && v.events.ObserveEntries(now, last, events) {
		v.route.entryEdgeURL = stream.edge.URL
	}
}

// observeEntryEvents is observeEntries for one entry of a push stream.
func (v *Viewer) observeEntryEvents(now time.Duration, stream *viewerStream, entry *IndexEntry) {
	var events []queuedEvent
	for _, event := range entry.Events {
		events = append(events, newQueuedEvent(event, v.clock.ToLocal(entry.CaptureTime)+event.Time-entry.Start))
	}
	last := eventqueue.Position{Index: entry.Index, CaptureTime: entry.CaptureTime, EndsShow: entry.EndOfShow, NextSequence: entry.NextEventSequence}
	v.observeEntries(now, stream, last, events)
}

// isLaterShow reports whether the show that starts at showStartIndex follows the one that the viewer has joined.
func (v *Viewer) isLaterShow(showStartIndex uint64) bool { return showStartIndex > v.joinIndex }

// observeShowEnd records that the edge of stream has no further part. The viewer may have missed the last entries.
func (v *Viewer) observeShowEnd(now time.Duration, stream *viewerStream) {
	if !v.showEnded {
		v.showEnded, v.route.entryEdgeURL = true, stream.edge.URL
		v.events.ObserveEnd(now)
	}
}

// deliverEvents delivers the events that were captured by playoutTime.
func (v *Viewer) deliverEvents(playoutTime time.Duration) {
	for event, found := v.events.Release(playoutTime); found; event, found = v.events.Release(playoutTime) {
		v.options.Trace.OnTimedEvent(event)
	}
}

package recording

import (
	"context"
	"iter"
	"maps"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

const (
	// EventIDLifetime is how long an ID names one event.
	EventIDLifetime = 5 * time.Minute
	// minClockStep is the smallest backward step of cluster time that tells two moments with one capture time apart.
	minClockStep = 2 * time.Second
)

// eventKey is one copy of an event.
type eventKey struct {
	index uint64
	id    string
}

type timedEvent struct {
	media.Event
	entry *media.IndexEntry
	time  time.Time
}

// eventSummary finds each event that a later generation has saved again, because
// it could not read the first copy. A repeated request returns the later one.
type eventSummary struct {
	count int
	// lastIndex is that of the last entry with an event before Range.To.
	lastIndex uint64
	// recent has the events of one to two EventIDLifetime by their ID. prunedAt is when the older ones were last removed.
	recent     map[string]eventCopy
	prunedAt   time.Time
	isReplaced map[eventKey]bool
}

type eventCopy struct {
	index uint64
	time  time.Time
}

// GetEventTime returns the program time of event, which is in entry.
func GetEventTime(entry *media.IndexEntry, event media.Event) time.Time {
	return entry.CaptureTime.Add(event.Time - entry.Start)
}

func (s *indexSummary) addEvents(entry *media.IndexEntry) {
	events := &s.events
	for _, event := range entry.Events {
		if events.recent == nil {
			events.recent, events.isReplaced = map[string]eventCopy{}, map[eventKey]bool{}
		}
		eventTime := GetEventTime(entry, event)
		if eventTime.Sub(events.prunedAt).Abs() > EventIDLifetime {
			maps.DeleteFunc(events.recent, func(_ string, earlier eventCopy) bool { return eventTime.Sub(earlier.time) > EventIDLifetime })
			events.prunedAt = eventTime
		}
		if earlier, found := events.recent[event.ID]; found && media.GenerationOf(earlier.index) < media.GenerationOf(entry.Index) && eventTime.Sub(earlier.time) <= EventIDLifetime {
			events.isReplaced[eventKey{earlier.index, event.ID}] = true
		}
		if events.recent[event.ID] = (eventCopy{entry.Index, eventTime}); s.isBeforeEnd(eventTime) {
			events.count, events.lastIndex = events.count+1, entry.Index
			s.lastIndex, s.hasEvent = entry.Index, s.hasEvent || !eventTime.Before(s.selection.From)
		}
	}
}

// scanEvents iterates over the events of the export in the order of the log.
func (s *indexSummary) scanEvents(ctx context.Context) iter.Seq2[*timedEvent, error] {
	return func(yield func(*timedEvent, error) bool) {
		if s.events.count == 0 {
			return
		}
		for record, err := range s.scanAgain(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, event := range record.Entry.Events {
				eventTime := GetEventTime(&record.Entry, event)
				isExported := !eventTime.Before(s.startTime) && s.isBeforeEnd(eventTime) && !s.events.isReplaced[eventKey{record.Entry.Index, event.ID}]
				if isExported && !yield(&timedEvent{event, &record.Entry, eventTime}, nil) {
					return
				}
			}
		}
	}
}

// isBefore reports whether e happened before limit, which is a capture time near that of frame.
// Across a backward step of cluster time, the order of their entries decides.
func (e *timedEvent) isBefore(limit time.Time, frame *source.Frame) bool {
	followsClockStep := frame != nil && e.entry.Index > frame.Entry.Index && frame.CaptureTime.Sub(getWriteTime(e.entry)) > minClockStep
	return e.time.Before(limit) && !followsClockStep
}

// precedesClockStep reports whether cluster time has stepped back between e and frame.
func (e *timedEvent) precedesClockStep(frame *source.Frame) bool {
	return e.entry.Index < frame.Entry.Index && e.time.Sub(getWriteTime(frame.Entry)) > minClockStep
}

func getWriteTime(entry *media.IndexEntry) time.Time { return getEndTime(entry).Add(entry.CutDelay) }

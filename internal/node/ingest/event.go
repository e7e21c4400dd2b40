package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// eventIDLifetime is how long a repeated event ID returns the first event.
	eventIDLifetime   = 5 * time.Minute
	maxEventNameSize  = 128
	maxEventDataSize  = 2048
	maxRememberedIDs  = 20000
	eventStatusSaved  = "saved"
	eventStatusNoShow = "not_live"
	eventStatusFull   = "full"
)

// The errors of AppendEvent, besides ErrNotLive.
var (
	ErrInvalidEvent  = errors.New("invalid event")
	ErrTooManyEvents = timeline.ErrTooManyEvents
)

// SavedEvent is an event that is saved in two regions.
type SavedEvent struct {
	media.Event
	// PartIndex is the index of the entry that carries the event.
	PartIndex uint64
	// ProgramTime is the capture time of the media at Event.Time.
	ProgramTime time.Time
}

type appendEventRequest struct {
	Channel string
	Event   media.Event
}

type appendEventResult struct {
	Status string
	Saved  SavedEvent
}

// AppendEvent attaches event to the media that the host is capturing now, from
// any node, and returns once it is saved. It ignores event.Time. Repeating an
// ID within five minutes returns the first event, so a caller can retry after any error.
func AppendEvent(ctx context.Context, env *service.Environment, channel string, event media.Event) (SavedEvent, error) {
	if err := validateEvent(event); err != nil {
		return SavedEvent{}, fmt.Errorf("%w: %w", ErrInvalidEvent, err)
	}
	result, err := callOrigin[appendEventRequest, appendEventResult](ctx, env, channel, methodAppendEvent, appendEventRequest{channel, event})
	switch {
	case err != nil:
		return SavedEvent{}, err
	case result.Status == eventStatusNoShow:
		return SavedEvent{}, ErrNotLive
	case result.Status == eventStatusFull:
		return SavedEvent{}, ErrTooManyEvents
	}
	return result.Saved, nil
}

func validateEvent(event media.Event) error {
	for _, field := range [][2]string{{"id", event.ID}, {"type", event.Type}} {
		if field[1] == "" || len(field[1]) > maxEventNameSize || !utf8.ValidString(field[1]) {
			return fmt.Errorf("%s must be 1 to %d bytes of UTF-8", field[0], maxEventNameSize)
		}
	}
	if len(event.Data) > maxEventDataSize || len(event.Data) > 0 && !json.Valid(event.Data) {
		return fmt.Errorf("data of %d bytes must be JSON of at most %d bytes", len(event.Data), maxEventDataSize)
	}
	return nil
}

// serveAppendEvent returns no result if the origin moves first. The caller then
// repeats the event at the new origin, whose tail has it if it was saved.
func (s *Service) serveAppendEvent(ctx context.Context, _ string, request appendEventRequest) (originReply[appendEventResult], error) {
	reply := originReply[appendEventResult]{HasOrigin: s.hasOrigin(request.Channel)}
	var current *show
	var needsHistory bool
	if !s.withShow(request.Channel, func(show *show) { current, needsHistory = show, !show.events.isComplete }) {
		return reply, nil
	}
	var history []*media.IndexEntry
	if needsHistory {
		var err error
		if history, err = s.readEventHistory(ctx, request.Channel); err != nil {
			return reply, err
		}
	}
	var record *eventRecord
	var err error
	s.withShow(request.Channel, func(show *show) {
		if show == current {
			record, err = show.addEvent(request.Event, history)
		}
	})
	switch {
	case errors.Is(err, ErrNotLive):
		reply.Result = &appendEventResult{Status: eventStatusNoShow}
	case err != nil:
		reply.Result = &appendEventResult{Status: eventStatusFull}
	case record != nil:
		select {
		case <-record.done:
			reply.Result = &appendEventResult{Status: eventStatusSaved, Saved: record.saved}
		case <-current.closed:
		case <-ctx.Done():
		}
	}
	reply.HasOrigin = true
	return reply, nil
}

// readEventHistory returns the saved entries whose event IDs are still reserved.
func (s *Service) readEventHistory(ctx context.Context, channel string) (entries []*media.IndexEntry, err error) {
	for record, err := range s.reader.ScanIndex(ctx, channel, s.env.Transport.Now().Add(-eventIDLifetime), time.Time{}) {
		if err != nil {
			return nil, fmt.Errorf("read the recent events of channel %s: %w", channel, err)
		}
		if len(record.Entry.Events) > 0 {
			entries = append(entries, &record.Entry)
		}
	}
	return entries, nil
}

func (s *show) addEvent(event media.Event, history []*media.IndexEntry) (*eventRecord, error) {
	for _, entry := range history {
		s.events.recordEntry(entry)
	}
	s.events.isComplete = true
	if record := s.events.byID[event.ID]; record != nil {
		return record, nil
	}
	if len(s.events.byID) >= maxRememberedIDs {
		return nil, ErrTooManyEvents
	}
	if err := s.cutter.AddEvent(event, s.service.env.Transport.Now()); err != nil {
		return nil, err
	}
	return s.events.getRecord(event.ID), nil
}

// eventLog holds a show's queued events and its recently saved ones.
type eventLog struct {
	byID map[string]*eventRecord
	// saved is about in order of program time.
	saved []*eventRecord
	// isComplete is true once the log has the events that precede the tail.
	isComplete bool
}

type eventRecord struct {
	// done is closed when saved is set.
	done  chan struct{}
	saved SavedEvent
}

func (l *eventLog) getRecord(id string) *eventRecord {
	if l.byID[id] == nil {
		l.byID[id] = &eventRecord{done: make(chan struct{})}
	}
	return l.byID[id]
}

func (l *eventLog) recordEntry(entry *media.IndexEntry) {
	for _, event := range entry.Events {
		if record := l.getRecord(event.ID); record.saved.ID == "" {
			record.saved = SavedEvent{Event: event, PartIndex: entry.Index, ProgramTime: entry.CaptureTime.Add(event.Time - entry.Start).UTC()}
			l.saved = append(l.saved, record)
			close(record.done)
		}
	}
}

func (l *eventLog) expire(now time.Time) {
	for len(l.saved) > 0 && now.Sub(l.saved[0].saved.ProgramTime) > eventIDLifetime {
		delete(l.byID, l.saved[0].saved.ID)
		l.saved = l.saved[1:]
	}
}

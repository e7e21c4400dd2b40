package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// eventLog holds a channel's queued events and its recently saved ones.
type eventLog struct {
	byID map[string]*eventRecord
	// saved is about in order of program time.
	saved []*eventRecord
}

type eventRecord struct {
	// done is closed when saved is set.
	done  chan struct{}
	saved SavedEvent
}

func newEventLog() *eventLog { return &eventLog{byID: map[string]*eventRecord{}} }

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

func (r *eventRecord) isExpired(now time.Time) bool {
	return now.Sub(r.saved.ProgramTime) > eventIDLifetime
}

func (l *eventLog) expire(now time.Time) {
	for len(l.saved) > 0 && l.saved[0].isExpired(now) {
		delete(l.byID, l.saved[0].saved.ID)
		l.saved = l.saved[1:]
	}
}

// historyKey names a channel's log as far as it preceded nextIndex.
type historyKey struct {
	channel   string
	nextIndex uint64
}

// findEarlierEvent returns the event called id that was saved before
// key.nextIndex and is still reserved, or nil. The calls for a key share one read of the log.
func (s *Service) findEarlierEvent(key historyKey, id string) (*appendEventResult, error) {
	// A *func is comparable, which CompareAndDelete needs.
	created := new(sync.OnceValues(func() (*eventLog, error) { return s.readEventHistory(key.channel) }))
	load, exists := s.histories.LoadOrStore(key, created)
	if !exists {
		time.AfterFunc(eventIDLifetime, func() { s.histories.CompareAndDelete(key, load) })
	}
	history, err := (*load.(*func() (*eventLog, error)))()
	if err != nil {
		s.histories.CompareAndDelete(key, load)
		return nil, err
	}
	if record := history.byID[id]; record != nil && !record.isExpired(s.env.Transport.Now()) {
		return &appendEventResult{Status: eventStatusSaved, Saved: record.saved}, nil
	}
	return nil, nil
}

func (s *Service) readEventHistory(channel string) (*eventLog, error) {
	ctx, cancel := context.WithTimeout(context.Background(), originCallTimeout)
	defer cancel()
	history := newEventLog()
	for record, err := range s.reader.ScanIndex(ctx, channel, s.env.Transport.Now().Add(-eventIDLifetime), time.Time{}) {
		if err != nil {
			return nil, fmt.Errorf("the id cannot be checked against the recent events of channel %s: %w", channel, err)
		}
		// The data would otherwise keep the record's audio in memory.
		for position, event := range record.Entry.Events {
			record.Entry.Events[position].Data = append([]byte(nil), event.Data...)
		}
		history.recordEntry(&record.Entry)
	}
	return history, nil
}

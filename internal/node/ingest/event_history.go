package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// eventLog holds a channel's queued events and its recently saved ones.
type eventLog struct {
	byID map[string]*eventRecord
	// saved is about in order of program time.
	saved []*eventRecord
	// lostBefore is the time before which entries were saved that no replica has any longer, or zero.
	lostBefore time.Time
	// showStartIndex is the first entry of the history's last show, or 0 if that is older than the history.
	showStartIndex uint64
	// earlierShowStartedAt is the start of the last show of the earlier generations, or zero if that is older than the history.
	earlierShowStartedAt time.Time
	// earlierEnd describes the last entry of the earlier generations, or is nil if the history has none.
	earlierEnd *showPosition
}

type eventRecord struct {
	// done is closed when saved is set.
	done  chan struct{}
	saved SavedEvent
	batch *eventBatch
}

func newEventLog() *eventLog { return &eventLog{byID: map[string]*eventRecord{}} }

func (l *eventLog) addRecord(id string) *eventRecord {
	l.byID[id] = &eventRecord{done: make(chan struct{})}
	return l.byID[id]
}

// findRecord returns the queued or saved event that request repeats, or nil.
func (l *eventLog) findRecord(request appendEventRequest) *eventRecord {
	record := l.byID[request.Event.ID]
	if record != nil && record.isSaved() && request.ReceivedAt.Sub(record.saved.ProgramTime) > eventIDLifetime {
		return nil
	}
	return record
}

func (r *eventRecord) isSaved() bool { return r.batch != nil }

// recordEntry returns nil if entry has no event.
func (l *eventLog) recordEntry(entry *media.IndexEntry) *eventBatch {
	if len(entry.Events) == 0 {
		return nil
	}
	batch := &eventBatch{events: listSavedEvents(entry)}
	l.recordBatch(batch)
	return batch
}

func listSavedEvents(entry *media.IndexEntry) (events []SavedEvent) {
	for _, event := range entry.Events {
		events = append(events, SavedEvent{Event: event, PartIndex: entry.Index, ProgramTime: entry.CaptureTime.Add(event.Time - entry.Start).UTC()})
	}
	return events
}

func (l *eventLog) recordBatch(batch *eventBatch) {
	for _, event := range batch.events {
		// An earlier event with the ID has expired, or is an earlier generation's copy that was never confirmed.
		record := l.byID[event.ID]
		if record == nil || record.isSaved() && record.saved.PartIndex < event.PartIndex {
			record = l.addRecord(event.ID)
		}
		if !record.isSaved() {
			record.saved, record.batch = event, batch
			l.saved = append(l.saved, record)
			close(record.done)
		}
	}
}

func (e SavedEvent) isExpired(now time.Time) bool { return now.Sub(e.ProgramTime) > eventRetention }

func (l *eventLog) expire(now time.Time) {
	for len(l.saved) > 0 && l.saved[0].saved.isExpired(now) {
		if id := l.saved[0].saved.ID; l.byID[id] == l.saved[0] {
			delete(l.byID, id)
		}
		l.saved = l.saved[1:]
	}
}

// historyKey names a channel's log as far as it preceded nextIndex.
type historyKey struct {
	channel   string
	nextIndex uint64
	// hasEntry is true once the generation has a saved entry. Its first one is the only evidence of a loss before it.
	hasEntry bool
}

func (s *show) getHistoryKey() historyKey {
	return historyKey{s.origin.Channel(), s.firstIndex, s.lastSaved != nil}
}

// continuesShowOf reports whether a show of the earlier generations in history was open at receivedAt, and is the current one.
func (s *show) continuesShowOf(history *eventLog, receivedAt time.Time) bool {
	last, channel := history.earlierEnd, s.origin.Channel()
	if last == nil {
		return !history.lostBefore.IsZero()
	}
	resumedAt := cmp.Or(s.generationStartedAt, s.service.env.Transport.Now())
	return !receivedAt.Before(history.earlierShowStartedAt) && s.service.isShowOpen(channel, last, receivedAt) &&
		s.service.isShowContinued(channel, last, s.cutter.Session(), resumedAt)
}

// loadEventHistory reads the log once for each key.
func (s *Service) loadEventHistory(key historyKey) (*eventLog, error) {
	return s.loadOnce(key, func() (*eventLog, error) { return s.readEventHistory(key) })
}

// partialHistoryKey names a log without the entries that only a silent replica may have.
type partialHistoryKey historyKey

// findRepeatedEvent returns the saved event that request repeats if the replicas that answer have it, and otherwise nil.
func (s *Service) findRepeatedEvent(key historyKey, request appendEventRequest) *eventRecord {
	history, err := s.loadOnce(partialHistoryKey(key), func() (*eventLog, error) {
		ctx, _ := replica.AllowOpenEnds(context.Background())
		return s.scanEventHistory(ctx, key)
	})
	if err != nil {
		return nil
	}
	return history.findRecord(request)
}

// loadOnce calls read once for each key, unless it fails.
func (s *Service) loadOnce(key any, read func() (*eventLog, error)) (*eventLog, error) {
	// A *func is comparable, which CompareAndDelete needs.
	created := new(sync.OnceValues(read))
	load, exists := s.histories.LoadOrStore(key, created)
	if !exists {
		time.AfterFunc(eventIDLifetime, func() { s.histories.CompareAndDelete(key, load) })
	}
	history, err := (*load.(*func() (*eventLog, error)))()
	if err != nil {
		s.histories.CompareAndDelete(key, load)
	}
	return history, err
}

// findEarlierEvent returns the event from before key.nextIndex that request repeats, or nil.
func (s *Service) findEarlierEvent(ctx context.Context, key historyKey, request appendEventRequest) (*appendEventResult, error) {
	history, err := s.loadEventHistory(key)
	if errors.Is(err, replica.ErrUnknown) {
		if record := s.findRepeatedEvent(key, request); record != nil {
			return s.confirmEvent(ctx, key.channel, record)
		}
	}
	if err != nil {
		return nil, err
	}
	if record := history.findRecord(request); record != nil {
		return s.confirmEvent(ctx, key.channel, record)
	}
	if request.ReceivedAt.Sub(history.lostBefore) < min(eventIDLifetime, s.env.Config.Retention) {
		return nil, fmt.Errorf("the id cannot be checked, because every copy of entries of channel %s before %s is lost", key.channel, history.lostBefore.UTC().Format(time.RFC3339))
	}
	return nil, nil
}

func startsGeneration(entry *media.IndexEntry) bool {
	return entry.Index == media.FirstIndex(media.GenerationOf(entry.Index))
}

func (s *Service) readEventHistory(key historyKey) (*eventLog, error) {
	return s.scanEventHistory(context.Background(), key)
}

func (s *Service) scanEventHistory(ctx context.Context, key historyKey) (*eventLog, error) {
	ctx, cancel := context.WithTimeout(ctx, originCallTimeout)
	defer cancel()
	history := newEventLog()
	var last *media.IndexRecord
	var previous *showPosition
	var showStartedAt time.Time
	for record, err := range s.reader.ScanIndex(ctx, key.channel, s.env.Transport.Now().Add(-eventRetention), time.Time{}) {
		var followsLoss bool
		if err == nil {
			followsLoss, err = s.followsLostEntries(ctx, key.channel, last, record)
		}
		if err != nil {
			return nil, fmt.Errorf("the event cannot be checked against the recent events and shows of channel %s: %w", key.channel, err)
		}
		if last = record; followsLoss {
			history.lostBefore = record.Entry.CaptureTime.Add(record.Entry.CutDelay)
		}
		entry, current := &record.Entry, newShowPosition(record)
		if previous == nil && startsGeneration(entry) && history.lostBefore.IsZero() ||
			previous != nil && (previous.endsShow || startsGeneration(entry) && !s.isShowContinued(key.channel, previous, current.session, getCutTime(entry))) {
			showStartedAt, history.showStartIndex = entry.CaptureTime, entry.Index
		}
		if previous = current; media.GenerationOf(entry.Index) < media.GenerationOf(key.nextIndex) {
			history.earlierShowStartedAt, history.earlierEnd = showStartedAt, current
		}
		// The data would otherwise keep the record's audio in memory.
		for position, event := range record.Entry.Events {
			record.Entry.Events[position].Data = append([]byte(nil), event.Data...)
		}
		history.recordEntry(&record.Entry)
	}
	batches, err := s.archive.fetchBatches(ctx, key.channel)
	for _, events := range batches {
		history.recordBatch(&eventBatch{events: events})
	}
	return history, err
}

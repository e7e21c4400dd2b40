package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/browser"
)

// maxStatusEventCount bounds a status, which shares the seller's connection with the acknowledgements.
const maxStatusEventCount = 20

// knownEvents is what an origin has in memory for a seller's status.
type knownEvents struct {
	events         []SavedEvent
	showStartIndex uint64
	// history is nil unless the show can have further events from before the origin's tail.
	history *historyKey
}

func (s *show) findKnownEvents(afterSequence uint64) knownEvents {
	known := knownEvents{showStartIndex: s.liveSinceIndex}
	var firstSequence uint64
	if s.lastSaved != nil {
		firstSequence = s.lastSaved.NextEventSequence
	}
	for _, record := range slices.Backward(s.events.saved) {
		if firstSequence = record.saved.Sequence; firstSequence <= afterSequence {
			break
		}
		known.events = append(known.events, record.saved)
	}
	mayLackEvents := s.lastSaved == nil || firstSequence > afterSequence+1
	if mayLackEvents && (s.liveSince.IsZero() || s.mayContinueShow) && time.Since(s.startedAt) < eventRetention {
		known.history = new(s.getHistoryKey())
	}
	return known
}

// listStatusEvents returns maxStatusEventCount events of the current show: the next ones for a caller that follows them, and otherwise the newest.
func (s *Service) listStatusEvents(known knownEvents, request browser.StatusRequest) (events []browser.Event, _ error) {
	if known.history != nil {
		history, err := s.loadEventHistory(*known.history)
		if err != nil {
			return nil, err
		}
		known.showStartIndex = history.showStartIndex
		for _, record := range history.saved {
			if record.saved.Sequence > request.AfterSequence && !record.saved.isExpired(s.env.Transport.Now()) {
				known.events = append(known.events, record.saved)
			}
		}
	}
	slices.SortFunc(known.events, func(a, b SavedEvent) int { return cmp.Compare(a.Sequence, b.Sequence) })
	for _, event := range slices.CompactFunc(known.events, func(a, b SavedEvent) bool { return a.Sequence == b.Sequence }) {
		if event.PartIndex >= known.showStartIndex {
			events = append(events, browser.Event{Sequence: event.Sequence, Type: event.Type, Data: event.Data, Time: event.ProgramTime})
		}
	}
	if !request.Waits {
		return events[max(len(events)-maxStatusEventCount, 0):], nil
	}
	return events[:min(len(events), maxStatusEventCount)], nil
}

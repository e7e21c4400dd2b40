package client

import (
	"bytes"
	"maps"
	"time"
)

// eventMemory is longer than any playlist lists an event.
const eventMemory = time.Minute

// eventQueue holds timed events until playout reaches them.
type eventQueue struct {
	// deliver is nil if nobody takes events.
	deliver func(TimedEvent)
	pending []pendingEvent
	// seen has the capture time of each recent event, by ID.
	seen     map[string]time.Duration
	prunedAt time.Duration
}

type pendingEvent struct {
	TimedEvent
	captured time.Duration
}

// add ignores a repetition. A playlist repeats its events, and a new generation
// repeats one whose request was retried after every copy of it had been lost.
func (q *eventQueue) add(now time.Duration, event TimedEvent, captured time.Duration) {
	if seenTime, isSeen := q.seen[event.ID]; q.deliver == nil || isSeen && now-seenTime <= eventMemory {
		return
	}
	if now-q.prunedAt > eventMemory {
		maps.DeleteFunc(q.seen, func(_ string, seenTime time.Duration) bool { return now-seenTime > eventMemory })
		q.prunedAt = now
	}
	if q.seen == nil {
		q.seen = map[string]time.Duration{}
	}
	q.seen[event.ID] = captured
	event.Data = bytes.Clone(event.Data) // It aliases a pooled or shared buffer.
	q.pending = append(q.pending, pendingEvent{event, captured})
}

// release delivers the events that were captured by playing.
func (q *eventQueue) release(playing time.Duration) {
	for len(q.pending) > 0 && q.pending[0].captured <= playing {
		q.deliver(q.pending[0].TimedEvent)
		q.pending = q.pending[1:]
	}
}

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
	seen map[string]time.Duration
}

type pendingEvent struct {
	TimedEvent
	captured time.Duration
}

func (q *eventQueue) add(event TimedEvent, captured time.Duration) {
	if q.deliver != nil {
		event.Data = bytes.Clone(event.Data) // It aliases a pooled or shared buffer.
		q.pending = append(q.pending, pendingEvent{event, captured})
	}
}

// addOnce is add for a playlist, which repeats its events.
func (q *eventQueue) addOnce(now time.Duration, event TimedEvent, captured time.Duration) {
	maps.DeleteFunc(q.seen, func(_ string, seenTime time.Duration) bool { return now-seenTime > eventMemory })
	if _, isSeen := q.seen[event.ID]; isSeen {
		return
	}
	if q.seen == nil {
		q.seen = map[string]time.Duration{}
	}
	q.seen[event.ID] = captured
	q.add(event, captured)
}

// release delivers the events that were captured by playing.
func (q *eventQueue) release(playing time.Duration) {
	for len(q.pending) > 0 && q.pending[0].captured <= playing {
		q.deliver(q.pending[0].TimedEvent)
		q.pending = q.pending[1:]
	}
}

package client

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// eventMemory is longer than any playlist lists an event.
	eventMemory = time.Minute
	// maxEventHold is how long the events after a hole wait for the next page of
	// its events. It covers an edge's failure after 3 s, and a slow read at another.
	maxEventHold = 6 * time.Second
	// generationOverlap covers the frames that a host sends again in a new generation.
	generationOverlap = 5 * time.Second
)

// entryPosition is an entry's index and its capture time on the cluster's clock.
type entryPosition struct {
	index       uint64
	captureTime time.Time
}

// entryHole is the entries between two positions, which the viewer has not
// received. before.captureTime is zero if any entry until now may be in the hole.
type entryHole struct {
	after, before entryPosition
	// foundTime is when the viewer noticed the hole.
	foundTime time.Duration
}

// eventQueue holds timed events until playout reaches them.
type eventQueue struct {
	// deliver is nil if nobody takes events.
	deliver func(TimedEvent)
	pending []pendingEvent
	// seen has the capture time of each recent event, by ID.
	seen     map[string]time.Duration
	prunedAt time.Duration
	// newest is the last entry whose events have arrived, and has no captureTime before the first.
	newest entryPosition
	// waitTime, unless zero, starts the hole before the first entry.
	waitTime time.Time
	// holes await their events, oldest first. The events after them are held until holdTime.
	holes    []entryHole
	holdTime time.Duration
}

type pendingEvent struct {
	TimedEvent
	// captured is programTime on the local clock, whose offset varies between events.
	programTime time.Time
	captured    time.Duration
	// index orders the event relative to the holes.
	index uint64
}

// observeEntries precedes the add of the events of the consecutive entries from first to last.
func (q *eventQueue) observeEntries(now time.Duration, first, last entryPosition) {
	hasNewest := !q.newest.captureTime.IsZero()
	if hasNewest && first.index > q.newest.index+1 && q.deliver != nil {
		hole := entryHole{q.newest, first, now}
		if !first.captureTime.IsZero() && media.GenerationOf(first.index) != media.GenerationOf(q.newest.index) {
			hole.after.captureTime = slices.MinFunc([]time.Time{q.newest.captureTime, first.captureTime}, time.Time.Compare).Add(-generationOverlap)
			hole.before.captureTime = time.Time{}
		}
		q.holes, q.holdTime = append(q.holes, hole), now+maxEventHold
	}
	if !hasNewest && !q.waitTime.IsZero() && first.index > 0 && q.deliver != nil {
		q.holes, q.holdTime = append(q.holes, entryHole{entryPosition{0, q.waitTime}, first, now}), now+maxEventHold
	}
	if !hasNewest || last.index > q.newest.index {
		q.newest = last
	}
}

// add takes an event of the newest entries.
func (q *eventQueue) add(now time.Duration, event TimedEvent, programTime time.Time, captured time.Duration) {
	q.insert(now, pendingEvent{event, programTime, captured, q.newest.index})
}

// insert ignores a repetition. A playlist repeats its events, and a new generation
// repeats one whose request was retried after every copy of it had been lost.
func (q *eventQueue) insert(now time.Duration, event pendingEvent) {
	if seenTime, isSeen := q.seen[event.ID]; q.deliver == nil || isSeen && (event.captured-seenTime).Abs() <= eventMemory {
		return
	}
	if now-q.prunedAt > eventMemory && len(q.holes) == 0 {
		maps.DeleteFunc(q.seen, func(_ string, seenTime time.Duration) bool { return now-seenTime > eventMemory })
		q.prunedAt = now
	}
	if q.seen == nil {
		q.seen = map[string]time.Duration{}
	}
	q.seen[event.ID] = event.captured
	event.Data = bytes.Clone(event.Data) // It aliases a pooled or shared buffer.
	// An event from a distant API node can be in a later entry than events with a later time.
	position := len(q.pending)
	for position > 0 && q.pending[position-1].programTime.After(event.programTime) {
		position--
	}
	q.pending = slices.Insert(q.pending, position, event)
}

// isHolding reports whether the events after the first hole still wait for it.
func (q *eventQueue) isHolding(now time.Duration) bool { return len(q.holes) > 0 && now < q.holdTime }

// release delivers the events that were captured by playing.
func (q *eventQueue) release(now, playing time.Duration) {
	for len(q.pending) > 0 && q.pending[0].captured <= playing && (!q.isHolding(now) || q.pending[0].index <= q.holes[0].after.index) {
		q.deliver(q.pending[0].TimedEvent)
		q.pending = q.pending[1:]
	}
}

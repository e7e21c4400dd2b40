// Package eventqueue decides when a player delivers each timed event, and which missed ones it requests.
// player/src/event-queue.ts follows the same rules, and both pass the vectors in testdata.
package eventqueue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// idMemory is longer than any playlist lists an event, and shorter than an ID is reserved.
	idMemory = time.Minute
	// maxTimeInversion exceeds the time for which a request can wait for its origin.
	// An event that precedes its predecessor by more shows that program time has stepped back.
	maxTimeInversion = 10 * time.Second
)

// Event is a timed event with the Value that the player delivers.
type Event[Value any] struct {
	// Sequence is 0 if a node of an earlier release has cut or served the event.
	Sequence uint64
	ID       string
	// DueTime is the playout position at which the event is delivered.
	DueTime time.Duration
	Value   Value
}

// Position describes the last of the entries that a player has just received.
type Position struct {
	Index       uint64
	CaptureTime time.Time
	EndsShow    bool
	// NextSequence is that of the first event after the entry, or 0 from a node of an earlier release.
	NextSequence uint64
}

// Hole is the sequence numbers [From, To) that a player has missed.
type Hole struct {
	// To is 0 if no entry has told the end.
	From, To uint64
	// Since, unless zero, excludes the entries that were captured before it.
	Since time.Time
	// FoundTime is when the player noticed the hole.
	FoundTime time.Duration
	// IsDeferred is true if only a silent replica may have events in the hole. Later events do not wait for it.
	IsDeferred bool
}

// Queue holds events until playout reaches them, and releases each once, in order of sequence.
// The zero value is ready to use.
type Queue[Value any] struct {
	pending []Event[Value]
	// Each sequence below nextSequence has arrived, is in holes, or precedes the viewing. It is 0 while unknown.
	nextSequence uint64
	// While nextSequence is 0, the viewing includes the entries from since on, unless that is zero.
	since  time.Time
	newest Position
	// isInterrupted is true from ObserveEnd until the next entry.
	isInterrupted bool
	// holes are in ascending order. The events after the first one wait until it is filled or given up.
	holes []Hole
	// deferredHoles are requested while holes is empty.
	deferredHoles []Hole
	// dueTimes has the DueTime of each recent event, by ID.
	dueTimes map[string]time.Duration
	prunedAt time.Duration
}

// ObserveWait records that the player, which has no entry yet, must get the events of the entries from captureTime on.
func (q *Queue[Value]) ObserveWait(captureTime time.Time) { q.since = captureTime }

// ObserveEntries takes the events of one or more consecutive entries that end at last. It reports whether last is new.
func (q *Queue[Value]) ObserveEntries(now time.Duration, last Position, events []Event[Value]) (isNew bool) {
	switch {
	case last.Index > q.newest.Index || q.newest.CaptureTime.IsZero():
	case q.isInterrupted && last.CaptureTime.After(q.newest.CaptureTime):
		q.nextSequence, q.since, q.holes, q.deferredHoles = 0, time.Time{}, nil, nil // Another cluster has the channel's name.
	default:
		return false
	}
	// The sequence alone tells the events of two shows apart, and a channel that was created again can reuse an ID.
	if (q.isInterrupted || q.newest.EndsShow) && q.newest.NextSequence > 0 && last.NextSequence > 0 {
		clear(q.dueTimes)
	}
	q.newest, q.isInterrupted = last, false
	q.holes = slices.DeleteFunc(q.holes, func(hole Hole) bool { return hole.To == 0 })
	for _, event := range events {
		if event.Sequence == 0 {
			q.insert(event)
		} else if q.advance(now, event.Sequence); event.Sequence == q.nextSequence {
			q.insert(event)
			q.nextSequence++
		}
	}
	if last.NextSequence == 0 {
		q.nextSequence, q.since = 0, last.CaptureTime
	} else {
		q.advance(now, last.NextSequence)
	}
	return true
}

// advance raises nextSequence to sequence, and records the numbers in between as a hole.
func (q *Queue[Value]) advance(now time.Duration, sequence uint64) {
	hole := Hole{From: q.nextSequence, To: sequence, FoundTime: now}
	if q.nextSequence == 0 && !q.since.IsZero() {
		hole.From, hole.Since = 1, q.since
	}
	if hole.From > 0 && hole.From < hole.To {
		q.holes = append(q.holes, hole)
	}
	q.nextSequence = max(q.nextSequence, sequence)
}

// ObserveEnd records that an edge has no further entry. The player may have missed the last ones of the show.
func (q *Queue[Value]) ObserveEnd(now time.Duration) {
	if !q.isInterrupted && !q.newest.EndsShow && q.nextSequence > 0 {
		q.holes = append(q.holes, Hole{From: q.nextSequence, FoundTime: now})
	}
	q.isInterrupted = true
}

// FindHole returns the hole whose events the player must request next.
func (q *Queue[Value]) FindHole() (hole Hole, found bool) {
	if len(q.holes) > 0 {
		return q.holes[0], true
	} else if len(q.deferredHoles) > 0 {
		return q.deferredHoles[0], true
	}
	return Hole{}, false
}

// findList returns the list that starts with requested, or nil if an entry has replaced that hole.
func (q *Queue[Value]) findList(requested Hole) *[]Hole {
	for _, list := range []*[]Hole{&q.holes, &q.deferredHoles} {
		if len(*list) > 0 && (*list)[0] == requested {
			return list
		}
	}
	return nil
}

// ObserveUnknownEnd takes the UnknownEnd of a page. Call it before ObservePage.
func (q *Queue[Value]) ObserveUnknownEnd(requested Hole, events []Event[Value], unknownEnd uint64) {
	rest := requested
	if len(events) > 0 {
		rest.From = max(rest.From, events[len(events)-1].Sequence+1)
	}
	rest.To, rest.IsDeferred = min(cmp.Or(rest.To, unknownEnd), unknownEnd), true
	if q.findList(requested) == &q.holes && rest.From < rest.To {
		q.deferredHoles = append(q.deferredHoles, rest)
	}
}

// ObservePage takes the response for requested, a result of FindHole. nextSequence is 0 on the last page.
func (q *Queue[Value]) ObservePage(requested Hole, events []Event[Value], nextSequence uint64) {
	list := q.findList(requested)
	if list == nil {
		return
	}
	hole := &(*list)[0]
	for _, event := range events {
		if event.Sequence >= hole.From && (hole.To == 0 || event.Sequence < hole.To) {
			q.insert(event)
			hole.From = event.Sequence + 1
		}
	}
	hole.From = max(hole.From, nextSequence)
	if hole.To == 0 {
		q.nextSequence = hole.From
	}
	if nextSequence <= requested.From || hole.To > 0 && hole.From >= hole.To {
		*list = (*list)[1:]
	}
}

// ObserveFailure takes a failed request for requested. It gives the hole up if an edge has refused it, or has its events no longer.
func (q *Queue[Value]) ObserveFailure(now time.Duration, requested Hole, isRefusal bool) {
	if list := q.findList(requested); list != nil && (isRefusal || now-requested.FoundTime >= push.MaxEventAge) {
		*list = (*list)[1:]
	}
}

// insert ignores an event whose ID is recent. An event without a sequence can arrive twice, and a
// new generation repeats one whose request was retried after every copy of it had been lost.
func (q *Queue[Value]) insert(event Event[Value]) {
	if dueTime, isSeen := q.dueTimes[event.ID]; isSeen && (event.DueTime-dueTime).Abs() <= idMemory {
		return
	}
	if q.dueTimes == nil {
		q.dueTimes = map[string]time.Duration{}
	}
	if len(q.holes)+len(q.deferredHoles) == 0 && (event.DueTime-q.prunedAt).Abs() > idMemory {
		maps.DeleteFunc(q.dueTimes, func(_ string, dueTime time.Duration) bool { return (event.DueTime - dueTime).Abs() > idMemory })
		q.prunedAt = event.DueTime
	}
	q.dueTimes[event.ID] = event.DueTime
	position := len(q.pending)
	for event.Sequence > 0 && position > 0 && q.pending[position-1].Sequence > event.Sequence {
		position--
	}
	q.pending = slices.Insert(q.pending, position, event)
	for ; position > 0 && q.pending[position-1].DueTime > event.DueTime+maxTimeInversion; position-- {
		q.pending[position-1].DueTime = event.DueTime
	}
}

// HasHole reports whether any missed event may still arrive, apart from those of a deferred hole.
func (q *Queue[Value]) HasHole() bool { return len(q.holes) > 0 }

// HasPending reports whether any event awaits its release.
func (q *Queue[Value]) HasPending() bool { return len(q.pending) > 0 }

// Release removes and returns the next event, if playout has reached it at playoutTime.
func (q *Queue[Value]) Release(playoutTime time.Duration) (value Value, found bool) {
	if len(q.pending) == 0 || q.pending[0].DueTime > playoutTime || q.HasHole() && q.pending[0].Sequence >= q.holes[0].From {
		return value, false
	}
	value, q.pending = q.pending[0].Value, q.pending[1:]
	return value, true
}

package ingest

import (
	"slices"
	"time"
)

// maxEventBurst is the time whose events a channel accepts at once.
const maxEventBurst = 2 * time.Second

// eventLimiter bounds what events add to the audio's share of every link. It applies the limits to
// their times of arrival at the API, since those that waited for an origin reach it together and in any order.
type eventLimiter struct {
	// recent is in order of arrival, and older has the arrivals before it.
	recent []eventArrival
	older  leakyBuckets
}

type eventArrival struct {
	// at is on the monotonic clock.
	at   time.Time
	size int
}

// leakyBuckets has the times at which the buckets of the event count and of the bytes are empty.
type leakyBuckets [2]time.Time

// addArrival reports whether both buckets are within maxEventBurst.
func (b *leakyBuckets) addArrival(arrival eventArrival) bool {
	for index, cost := range [...]time.Duration{time.Second / maxEventsPerSecond, time.Second * time.Duration(arrival.size) / maxEventBytesPerSecond} {
		b[index] = arrival.at.Add(max(b[index].Sub(arrival.at), 0) + cost)
	}
	return max(b[0].Sub(arrival.at), b[1].Sub(arrival.at)) <= maxEventBurst
}

func (l *eventLimiter) findPosition(at time.Time) int {
	position, _ := slices.BinarySearchFunc(l.recent, at, func(other eventArrival, at time.Time) int { return other.at.Compare(at) })
	return position
}

// hasRoom reports whether arrival and every accepted event together are within the limits.
func (l *eventLimiter) hasRoom(arrival eventArrival) bool {
	buckets, position := l.older, l.findPosition(arrival.at)
	exceedsLimit := func(next eventArrival) bool { return !buckets.addArrival(next) }
	return !slices.ContainsFunc(l.recent[:position], exceedsLimit) && !exceedsLimit(arrival) && !slices.ContainsFunc(l.recent[position:], exceedsLimit)
}

func (l *eventLimiter) addArrival(arrival eventArrival) {
	l.recent = slices.Insert(l.recent, l.findPosition(arrival.at), arrival)
	for ; arrival.at.Sub(l.recent[0].at) > maxRequestAge; l.recent = l.recent[1:] {
		l.older.addArrival(l.recent[0])
	}
}

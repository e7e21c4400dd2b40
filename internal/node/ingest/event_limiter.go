package ingest

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxEventBurst is the time whose events a channel accepts at once.
const maxEventBurst = 2 * time.Second

// eventQuota is the rate at which a channel accepts the events of one priority.
type eventQuota struct{ eventsPerSecond, bytesPerSecond int }

var (
	normalEventQuota  = eventQuota{eventsPerSecond: 100, bytesPerSecond: 40 << 10}
	controlEventQuota = eventQuota{eventsPerSecond: 10, bytesPerSecond: 8 << 10}
)

func getEventQuota(event media.Event) eventQuota {
	if event.Priority == media.EventPriorityControl {
		return controlEventQuota
	}
	return normalEventQuota
}

// eventLimiter bounds what events add to the audio's share of every link. It applies the limits to
// their times of arrival at the API, since those that waited for an origin reach it together and in any order.
type eventLimiter struct{ normal, control arrivalWindow }

// arrivalWindow has the accepted events of one priority.
type arrivalWindow struct {
	// recent is in order of arrival, and older has the arrivals before it.
	recent []eventArrival
	older  leakyBuckets
}

type eventArrival struct {
	// at is on the monotonic clock.
	at       time.Time
	priority media.EventPriority
	// costs are the times for which the event uses the quota of the event count and that of the bytes.
	costs [2]time.Duration
}

func measureEventSize(event media.Event) int {
	return len(event.ID) + len(event.Type) + len(event.Data)
}

func newEventArrival(event media.Event, at time.Time) eventArrival {
	quota, size := getEventQuota(event), measureEventSize(event)
	return eventArrival{at, event.Priority, [...]time.Duration{
		time.Second / time.Duration(quota.eventsPerSecond), time.Second * time.Duration(size) / time.Duration(quota.bytesPerSecond),
	}}
}

// leakyBuckets has the times at which the buckets of the event count and of the bytes are empty.
type leakyBuckets [2]time.Time

// addArrival reports whether both buckets are within maxEventBurst.
func (b *leakyBuckets) addArrival(arrival eventArrival) bool {
	for index, cost := range arrival.costs {
		b[index] = arrival.at.Add(max(b[index].Sub(arrival.at), 0) + cost)
	}
	return max(b[0].Sub(arrival.at), b[1].Sub(arrival.at)) <= maxEventBurst
}

// findPosition returns the window of arrival, and its position there.
func (l *eventLimiter) findPosition(arrival eventArrival) (window *arrivalWindow, position int) {
	if window = &l.normal; arrival.priority == media.EventPriorityControl {
		window = &l.control
	}
	position, _ = slices.BinarySearchFunc(window.recent, arrival.at, func(other eventArrival, at time.Time) int { return other.at.Compare(at) })
	return window, position
}

// hasRoom reports whether arrival and every accepted event of its priority together are within the quota.
func (l *eventLimiter) hasRoom(arrival eventArrival) bool {
	window, position := l.findPosition(arrival)
	buckets := window.older
	exceedsLimit := func(next eventArrival) bool { return !buckets.addArrival(next) }
	return !slices.ContainsFunc(window.recent[:position], exceedsLimit) && !exceedsLimit(arrival) && !slices.ContainsFunc(window.recent[position:], exceedsLimit)
}

func (l *eventLimiter) addArrival(arrival eventArrival) {
	window, position := l.findPosition(arrival)
	window.recent = slices.Insert(window.recent, position, arrival)
	for ; arrival.at.Sub(window.recent[0].at) > maxRequestAge; window.recent = window.recent[1:] {
		window.older.addArrival(window.recent[0])
	}
}

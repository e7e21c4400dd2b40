package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestEventLimitsApplyToTimesOfArrivalInAnyOrder(t *testing.T) {
	const seconds = 8
	maxEventsPerSecond, maxEventBytesPerSecond := normalEventQuota.eventsPerSecond, normalEventQuota.bytesPerSecond
	countAccepted := func(rate, size int) (count int) {
		limiter, start := eventLimiter{}, time.Now()
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(seconds * rate) {
			if arrival := newEventArrival(media.Event{Data: make([]byte, size)}, start.Add(time.Duration(index)*time.Second/time.Duration(rate))); limiter.hasRoom(arrival) {
				limiter.addArrival(arrival)
				count++
			}
		}
		return count
	}
	require.Equal(t, seconds*maxEventsPerSecond, countAccepted(maxEventsPerSecond, 100))
	require.LessOrEqual(t, countAccepted(3*maxEventsPerSecond, 100), (seconds+2)*maxEventsPerSecond)
	require.LessOrEqual(t, countAccepted(maxEventsPerSecond, 2048), (seconds+2)*maxEventBytesPerSecond/2048)
}

func TestEachPriorityHasItsOwnQuota(t *testing.T) {
	limiter, now := eventLimiter{}, time.Now()
	countAccepted := func(event media.Event) (count int) {
		for ; limiter.hasRoom(newEventArrival(event, now)); count++ {
			limiter.addArrival(newEventArrival(event, now))
		}
		return count
	}
	require.Equal(t, 200, countAccepted(media.Event{}))
	require.Equal(t, 20, countAccepted(media.Event{Priority: media.EventPriorityControl}))
	now = now.Add(time.Minute)
	require.Equal(t, 8, countAccepted(media.Event{Priority: media.EventPriorityControl, Data: make([]byte, maxEventDataSize)}))
	require.Equal(t, 200, countAccepted(media.Event{}))
}

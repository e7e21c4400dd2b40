package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventLimitsApplyToTimesOfArrivalInAnyOrder(t *testing.T) {
	const seconds = 8
	countAccepted := func(rate, size int) (count int) {
		limiter, start := eventLimiter{}, time.Now()
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(seconds * rate) {
			if arrival := (eventArrival{start.Add(time.Duration(index) * time.Second / time.Duration(rate)), size}); limiter.hasRoom(arrival) {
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

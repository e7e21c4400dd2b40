package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEventIsDeliveredOnceUntilItsIDIsReused(t *testing.T) {
	var times []time.Duration
	queue := eventQueue{deliver: func(event TimedEvent) { times = append(times, event.Time) }}
	for _, now := range []time.Duration{0, 3 * time.Second, 5 * time.Minute} {
		queue.add(now, TimedEvent{ID: "bid", Time: now}, now)
	}
	queue.release(0, math.MaxInt64)
	assert.Equal(t, []time.Duration{0, 5 * time.Minute}, times)
}

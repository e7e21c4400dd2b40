package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestEventIsDeliveredOnceUntilItsIDIsReused(t *testing.T) {
	var times []time.Duration
	queue := eventQueue{deliver: func(event TimedEvent) { times = append(times, event.Time) }}
	for _, now := range []time.Duration{0, 3 * time.Second, 5 * time.Minute} {
		queue.add(now, TimedEvent{ID: "bid", Time: now}, time.Unix(0, int64(now)), now)
	}
	queue.release(0, math.MaxInt64)
	assert.Equal(t, []time.Duration{0, 5 * time.Minute}, times)
}

func TestEventsAreDeliveredInOrderOfProgramTime(t *testing.T) {
	var ids []string
	queue := eventQueue{deliver: func(event TimedEvent) { ids = append(ids, event.ID) }}
	for position, milliseconds := range []int64{300, 100, 300, 200} {
		queue.add(0, TimedEvent{ID: "abcd"[position : position+1]}, time.UnixMilli(milliseconds), time.Duration(milliseconds)*time.Millisecond)
	}
	queue.release(0, 200*time.Millisecond)
	assert.Equal(t, []string{"b", "d"}, ids)
	queue.release(0, math.MaxInt64)
	assert.Equal(t, []string{"b", "d", "a", "c"}, ids)
}

func TestHoleAcrossGenerationsCoversTheirOverlap(t *testing.T) {
	queue := eventQueue{deliver: func(TimedEvent) {}}
	last, first := entryPosition{50, time.Unix(100, 0)}, entryPosition{media.FirstIndex(1) + 2, time.Unix(99, 0)}
	queue.observeEntries(0, last, last)
	queue.observeEntries(0, first, first)
	assert.Less(t, queue.holes[0].after.captureTime.Unix(), int64(98), "the new generation's first entries precede both")
	assert.Zero(t, queue.holes[0].before.captureTime, "the old generation's last entries follow both")
}

func TestEventThatArrivesAfterItsTimeIsDeliveredInOrder(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-22", func(t *testing.T) {
		var ids []string
		queue := eventQueue{deliver: func(event TimedEvent) { ids = append(ids, event.ID) }}
		queue.add(0, TimedEvent{ID: "later"}, time.UnixMilli(200), 200*time.Millisecond)
		queue.release(0, 300*time.Millisecond)
		queue.add(0, TimedEvent{ID: "earlier"}, time.UnixMilli(100), 100*time.Millisecond)
		queue.release(0, math.MaxInt64)
		assert.Equal(t, []string{"earlier", "later"}, ids)
	})
}

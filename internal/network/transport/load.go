package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// tickInterval is the time between measurements of the node's load.
	tickInterval = starvation.SampleInterval
	// lagSamples measurements make up most of the average lag.
	lagSamples = 8
	// Links gather messages for between these intervals, for as long as keeps the node under maxWriteRate writes a second.
	minBatchInterval, maxBatchInterval = 4 * time.Millisecond, 16 * time.Millisecond
	maxWriteRate                       = 4000
)

// loadMonitor holds what the node's links share about its load.
type loadMonitor struct {
	// lag is a time.Duration, and batchShift the number of times that minBatchInterval is doubled.
	lag, batchShift atomic.Int64
	// writeCount counts the batches since the last measurement.
	writeCount atomic.Int64
	// measureQueueDelay is the argument of SetQueueDelaySource, or nil.
	measureQueueDelay atomic.Pointer[func() time.Duration]
	starvation        starvationMonitor
}

func (m *loadMonitor) getBatchInterval() time.Duration {
	return minBatchInterval << m.batchShift.Load()
}

// GetLag returns how long this node's live work has recently waited for a thread or in a queue, on average.
// Its peers see it as PeerStatus.PeerLag.
func (t *Transport) GetLag() time.Duration { return time.Duration(t.load.lag.Load()) }

// SetQueueDelaySource makes GetLag include the result of measureQueueDelay, the age of the oldest work in
// a service's queues. A goroutine that waits for a lock is not runnable, so the scheduler does not show it.
func (t *Transport) SetQueueDelaySource(measureQueueDelay func() time.Duration) {
	t.load.measureQueueDelay.Store(&measureQueueDelay)
}

// monitorLoad returns when ctx ends.
func (t *Transport) monitorLoad(ctx context.Context) {
	var averageLag, previousLag time.Duration
	var averageWriteRate float64
	// A goroutine that the poller wakes runs after those that already wait.
	periodic.RunWithLateness(ctx, tickInterval, func(delay time.Duration) {
		now, elapsed := t.clock.Monotonic(), tickInterval+delay
		t.updateStarvation(now, delay)
		if measureQueueDelay := t.load.measureQueueDelay.Load(); measureQueueDelay != nil {
			delay = max(delay, (*measureQueueDelay)())
		}
		// A single pause, however long, is over when it is measured.
		averageLag += (min(delay, max(previousLag, lagSamples*tickInterval)) - averageLag) / lagSamples
		// A slow node takes few measurements, so two late ones in a row count at once. One pause does not.
		lag := max(averageLag, min(delay, previousLag))
		previousLag = delay
		for _, open := range t.sockets {
			if busySince := time.Duration(open.busySince.Load()); busySince != 0 {
				lag = max(lag, now-busySince)
			}
		}
		t.load.lag.Store(int64(lag))
		averageWriteRate += (float64(t.load.writeCount.Swap(0))/elapsed.Seconds() - averageWriteRate) / lagSamples
		if interval := t.load.getBatchInterval(); averageWriteRate > maxWriteRate && interval < maxBatchInterval {
			t.load.batchShift.Add(1)
			averageWriteRate /= 2
		} else if averageWriteRate < maxWriteRate/3 && interval > minBatchInterval {
			t.load.batchShift.Add(-1)
			averageWriteRate *= 2
		}
	})
}

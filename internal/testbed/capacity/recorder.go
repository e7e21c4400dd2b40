package capacity

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// maxRecordedDelay is the last bucket of the delay histogram.
const maxRecordedDelay = 2 * time.Second

// recorder collects what viewers observe.
type recorder struct {
	// buckets counts responses by milliseconds of delay.
	buckets       [maxRecordedDelay/time.Millisecond + 1]atomic.Int64
	deliveryCount atomic.Int64

	mutex        sync.Mutex // guards the fields below
	errorCount   int
	lastError    error
	wrongContent error
}

// observation is what a recorder collected since it was last read.
type observation struct {
	p99                        time.Duration
	sampleCount, deliveryCount int64
	errorCount                 int
	// lastError is the last of errorCount. wrongContent is never cleared.
	lastError, wrongContent error
}

func (r *recorder) recordDelay(sendTime time.Time) {
	r.buckets[min(max(time.Since(sendTime), 0), maxRecordedDelay)/time.Millisecond].Add(1)
}

// recordDelivery counts a part, or a video frame if the protocol delivers single frames.
func (r *recorder) recordDelivery(sendTime time.Time) {
	r.deliveryCount.Add(1)
	r.recordDelay(sendTime)
}

func (r *recorder) recordError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.errorCount, r.lastError = r.errorCount+1, err
	if errors.Is(err, errWrongContent) {
		r.wrongContent = err
	}
}

func (r *recorder) takeObservation() observation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := observation{deliveryCount: r.deliveryCount.Swap(0), errorCount: r.errorCount, lastError: r.lastError, wrongContent: r.wrongContent}
	r.errorCount, r.lastError = 0, nil
	var cumulative [len(r.buckets)]int64
	var total int64
	for index := range r.buckets {
		total += r.buckets[index].Swap(0)
		cumulative[index] = total
	}
	result.sampleCount = total
	for _, count := range cumulative {
		if 100*count < 99*total {
			result.p99 += time.Millisecond
		}
	}
	return result
}

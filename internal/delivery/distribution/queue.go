package distribution

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// workQueue passes values from any goroutine to one consumer, in order.
type workQueue[T any] struct {
	// signal has a capacity of 1.
	signal    chan struct{}
	isPending atomic.Bool

	mutex  sync.Mutex // guards values
	values []T
}

func (q *workQueue[T]) push(value T) {
	q.mutex.Lock()
	q.values = append(q.values, value)
	q.mutex.Unlock()
	if !q.isPending.Swap(true) {
		select {
		case q.signal <- struct{}{}:
		default:
		}
	}
}

func (q *workQueue[T]) process(handle func(T)) {
	if !q.isPending.Load() {
		return
	}
	q.isPending.Store(false)
	q.mutex.Lock()
	values := q.values
	q.values = nil
	q.mutex.Unlock()
	for _, value := range values {
		handle(value)
	}
}

// run processes the queue, at most once in each interval, until ctx ends.
func (q *workQueue[T]) run(ctx context.Context, interval time.Duration, handle func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.signal:
			q.process(handle)
			time.Sleep(interval)
		}
	}
}

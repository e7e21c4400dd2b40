package emulator

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"time"
)

type delayed[T any] struct {
	value   T
	arrival time.Duration
}

// arrivalHeap implements heap.Interface, earliest arrival first.
type arrivalHeap[T any] []delayed[T]

func (h arrivalHeap[T]) Len() int           { return len(h) }
func (h arrivalHeap[T]) Less(a, b int) bool { return h[a].arrival < h[b].arrival }
func (h arrivalHeap[T]) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *arrivalHeap[T]) Push(entry any)    { *h = append(*h, entry.(delayed[T])) }
func (h *arrivalHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// delayQueue holds packets until their arrival times.
type delayQueue[T any] struct {
	// earlier signals that the first arrival time has changed.
	earlier chan struct{}

	mutex   sync.Mutex // guards pending
	pending arrivalHeap[T]
}

// startDelayQueue returns a queue that calls deliver on one goroutine, until ctx ends.
func startDelayQueue[T any](ctx context.Context, deliver func(T)) *delayQueue[T] {
	q := &delayQueue[T]{earlier: make(chan struct{}, 1)}
	go func() {
		for timer := time.NewTimer(time.Hour); ; {
			value, wait := q.popArrived()
			if wait <= 0 {
				deliver(value)
				continue
			}
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-q.earlier:
			case <-ctx.Done():
				return
			}
		}
	}()
	return q
}

func (q *delayQueue[T]) push(value T, arrival time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	heap.Push(&q.pending, delayed[T]{value, arrival})
	if q.pending[0].arrival == arrival && len(q.earlier) == 0 {
		q.earlier <- struct{}{}
	}
}

// popArrived returns the first value, or a positive wait if it has not arrived.
func (q *delayQueue[T]) popArrived() (value T, wait time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		return value, time.Hour
	}
	if wait = q.pending[0].arrival - readClock(); wait <= 0 {
		value = heap.Pop(&q.pending).(delayed[T]).value
	}
	return value, wait
}

package transport

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"
)

// maxQueueTime is how long a message of each class may wait for its connection.
var maxQueueTime = [...]time.Duration{Control: 5 * time.Second, Audio: 5 * time.Second, Video: 5 * time.Second, RedundantAudio: 5 * time.Second, Bulk: 30 * time.Second}

// maxQueueBytes limits each of a link's queues. An empty queue accepts any message.
const maxQueueBytes = 64 << 20

// item is a queued Message. Its times are monotonic.
type item struct {
	frame
	class Class
	// shedOrder is the ShedRank and then the ShedKey.
	shedOrder uint32
	queuedAt  time.Duration
	deadline  time.Duration
	// hasDeadline distinguishes the sender's deadline from maxQueueTime.
	hasDeadline bool
	onDrop      func()
	// call, if set, is the context of the call that the message belongs to.
	call context.Context
}

func (i *item) isExpired(now time.Duration) bool {
	return now > i.deadline || i.call != nil && i.call.Err() != nil
}

// queue is a list of items that knows their total size.
type queue struct {
	items []item
	head  int
	bytes int
	// isRanked orders the items by shedOrder before their deadline.
	isRanked bool
}

func (q *queue) isEmpty() bool { return q.head == len(q.items) }

func (q *queue) peek() *item { return &q.items[q.head] }

// measureWait returns how long the first item has been queued, or 0.
func (q *queue) measureWait(now time.Duration) time.Duration {
	if q.isEmpty() {
		return 0
	}
	return now - q.peek().queuedAt
}

func (q *queue) hasRoom(next *item) bool { return q.isEmpty() || q.bytes+next.size() <= maxQueueBytes }

func (q *queue) push(next item) {
	q.items = append(q.items, next)
	q.bytes += next.size()
}

func (q *queue) compare(a, b *item) int {
	if q.isRanked && a.shedOrder != b.shedOrder {
		return cmp.Compare(a.shedOrder, b.shedOrder)
	}
	return cmp.Compare(a.deadline, b.deadline)
}

// insertInOrder keeps a queue in the order of compare, and equal items in arrival order.
func (q *queue) insertInOrder(next item) {
	index := q.head + sort.Search(len(q.items)-q.head, func(offset int) bool { return q.compare(&q.items[q.head+offset], &next) > 0 })
	q.items = slices.Insert(q.items, index, next)
	q.bytes += next.size()
}

func (q *queue) setRanked(isRanked bool) {
	if q.isRanked != isRanked {
		q.isRanked = isRanked
		slices.SortStableFunc(q.items[q.head:], func(a, b item) int { return q.compare(&a, &b) })
	}
}

func (q *queue) pop() item {
	first := q.items[q.head]
	q.items[q.head] = item{}
	q.head++
	q.bytes -= first.size()
	if 2*q.head >= len(q.items) {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return first
}

// removeIf passes each item, first to last, to remove and removes those for which it returns true.
func (q *queue) removeIf(remove func(*item) bool) {
	kept := 0
	for index := q.head; index < len(q.items); index++ {
		if candidate := &q.items[index]; remove(candidate) {
			q.bytes -= candidate.size()
		} else {
			q.items[kept] = *candidate
			kept++
		}
	}
	clear(q.items[kept:])
	q.items, q.head = q.items[:kept], 0
}

// shed drops the last items until limit bytes or one item remain.
func (q *queue) shed(limit int, drop func(*item)) {
	for last := len(q.items) - 1; q.bytes > limit && last > q.head; last-- {
		q.bytes -= q.items[last].size()
		drop(&q.items[last])
		q.items = slices.Delete(q.items, last, last+1)
	}
}

package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// Priority orders the parts that wait for the disk, lowest value first. That of a
// live rendition is the number of renditions below it in its channel's ladder.
type Priority uint8

const (
	// PriorityLowestRendition is also that of live entries and audio.
	PriorityLowestRendition Priority = 0
	// PriorityBackground is for backlog and repair.
	PriorityBackground Priority = media.MaxRenditions
)

// liveLifetime is the wait after which a part is of no use to live viewers.
const liveLifetime = 700 * time.Millisecond

// maxSpareSlots exceeds the slots of a commit while the disk keeps up.
const maxSpareSlots = 1024

// deferredSlot has the queued writes of a slot whose part yields to the lowest renditions.
type deferredSlot struct {
	// writes are in order of arrival.
	writes   []replication.Write
	class    int
	queuedAt time.Time
}

// writeQueue orders the writes of one log by strict priority, and those of one slot
// by arrival. It does no I/O and is not safe for concurrent use.
type writeQueue struct {
	// urgent is first in, first out, with the time of each write in urgentAt. A write
	// stays there until it is flushed.
	urgent   []replication.Write
	urgentAt []time.Time
	// live has the higher renditions. backlog has background writes, and the live
	// ones that have waited for liveLifetime or are shed. deferred indexes both.
	live, backlog []*deferredSlot
	deferred      map[media.PartKey]*deferredSlot
	// spareSlots have been taken, and are reused.
	spareSlots []*deferredSlot
	shedder    shedder
	// unflushedBytes counts every payload, and deferredBytes those in live and backlog.
	unflushedBytes, deferredBytes int
}

func (q *writeQueue) push(write *replication.Write, priority Priority, now time.Time) {
	key, size := write.Stream.Key(write.Slot), getPayloadSize(write)
	q.unflushedBytes += size
	slot := q.deferred[key]
	if slot == nil && (priority == PriorityLowestRendition || write.Kind != replication.WritePart) {
		q.urgent, q.urgentAt = append(q.urgent, *write), append(q.urgentAt, now)
		return
	}
	if slot == nil {
		slot = q.takeSpareSlot()
		slot.class, slot.queuedAt = getClass(priority, key.Channel), now
		if q.deferred[key] = slot; priority < PriorityBackground && q.shedder.offer(slot.class, size) {
			q.live = append(q.live, slot)
		} else {
			q.backlog = append(q.backlog, slot)
		}
	}
	slot.writes, q.deferredBytes = append(slot.writes, *write), q.deferredBytes+size
}

func (q *writeQueue) takeSpareSlot() (slot *deferredSlot) {
	last := len(q.spareSlots) - 1
	if last < 0 {
		return &deferredSlot{}
	}
	slot, q.spareSlots = q.spareSlots[last], q.spareSlots[:last]
	return slot
}

// takeBatch appends the next commit to batch: the urgent writes, of which it returns
// the number, and then others until the payloads reach limit. It takes at least one.
func (q *writeQueue) takeBatch(batch []replication.Write, limit int, now time.Time) (_ []replication.Write, urgentCount int) {
	size := 0
	for ; urgentCount < len(q.urgent) && size < maxBatchBytes; urgentCount++ {
		size += getPayloadSize(&q.urgent[urgentCount])
	}
	batch = append(batch, q.urgent[:urgentCount]...)
	q.live = slices.DeleteFunc(q.live, func(slot *deferredSlot) bool {
		isLate := now.Sub(slot.queuedAt) > liveLifetime
		if isLate {
			q.backlog = append(q.backlog, slot)
			q.shedder.shed(slot.class)
		}
		return isLate
	})
	if size+q.deferredBytes > limit {
		slices.SortStableFunc(q.live, func(a, b *deferredSlot) int { return cmp.Compare(a.class, b.class) })
	}
	// limit <= maxBatchBytes, so nothing overtakes an urgent write that was left.
	takeFrom := func(slots []*deferredSlot) (count int) {
		for ; count < len(slots) && (size < limit || len(batch) == 0); count++ {
			writes := slots[count].writes
			slotSize := sumPayloadSizes(writes)
			batch, size, q.deferredBytes = append(batch, writes...), size+slotSize, q.deferredBytes-slotSize
			delete(q.deferred, writes[0].Stream.Key(writes[0].Slot))
			if len(q.spareSlots) < maxSpareSlots {
				clear(writes)
				slots[count].writes, q.spareSlots = writes[:0], append(q.spareSlots, slots[count])
			}
		}
		return count
	}
	q.live = slices.Delete(q.live, 0, takeFrom(q.live))
	liveSize := size
	q.backlog = slices.Delete(q.backlog, 0, takeFrom(q.backlog))
	q.shedder.observeBatch(size, size-liveSize, len(q.deferred) == 0, now)
	return batch, urgentCount
}

// finishBatch records that the result of takeBatch is flushed.
func (q *writeQueue) finishBatch(urgentCount, payloadBytes int) {
	q.urgent, q.urgentAt = slices.Delete(q.urgent, 0, urgentCount), slices.Delete(q.urgentAt, 0, urgentCount)
	q.unflushedBytes -= payloadBytes
}

// getLag returns the age of the oldest urgent write.
func (q *writeQueue) getLag(now time.Time) time.Duration {
	if len(q.urgentAt) == 0 {
		return 0
	}
	return now.Sub(q.urgentAt[0])
}

// getLiveDelay returns the age of the oldest live write of any priority, and at least liveLifetime while the disk is behind.
func (q *writeQueue) getLiveDelay(now time.Time) time.Duration {
	delay := q.getLag(now)
	for _, slot := range q.live {
		delay = max(delay, now.Sub(slot.queuedAt))
	}
	if q.getBacklogBytes(now) > 0 {
		delay = max(delay, liveLifetime)
	}
	return delay
}

// getBacklogBytes returns the queued payload bytes if the disk is behind, and otherwise 0.
func (q *writeQueue) getBacklogBytes(now time.Time) int {
	if q.getLag(now) > liveLifetime || len(q.backlog) > 0 && now.Sub(q.backlog[0].queuedAt) > liveLifetime {
		return q.unflushedBytes
	}
	return 0
}

func sumPayloadSizes(writes []replication.Write) (size int) {
	for position := range writes {
		size += getPayloadSize(&writes[position])
	}
	return size
}

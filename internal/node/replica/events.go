package replica

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// The event queue of each shard takes chunks, then video parts, and then entries and notices up to these sizes.
	// A dropped chunk follows in its part, and a relay gets a dropped part from another replica.
	maxChunkQueueBytes, maxVideoQueueBytes, maxEventQueueBytes = 16 << 20, 48 << 20, 64 << 20
	// eventOverheadBytes is the size of an event without its payload.
	eventOverheadBytes = 256
)

type eventKind uint8

const (
	eventChunk eventKind = iota
	eventChunksSaved
	eventPart
	eventSaved
)

// event is a call of the observers, which must run without the lock of its shard.
type event struct {
	kind        eventKind
	notice      media.SaveNotice
	epoch       uint64
	payload     []byte
	chunk       *media.Chunk
	chunkNotice *media.ChunkNotice
}

// getCost returns the memory that e retains, and the size up to which a queue takes it.
func (e *event) getCost() (byteCount, maxQueueBytes int) {
	switch {
	case e.kind == eventChunk:
		return eventOverheadBytes + len(e.chunk.Payload), maxChunkQueueBytes
	case e.kind == eventChunksSaved:
		return eventOverheadBytes, maxChunkQueueBytes
	case e.notice.Track != media.TrackIndex:
		return eventOverheadBytes + len(e.payload), maxVideoQueueBytes
	}
	return eventOverheadBytes + len(e.payload), maxEventQueueBytes
}

// eventQueue has the events that dispatchEvents has not taken yet.
type eventQueue struct {
	wake          chan struct{}
	meter         queueMeter
	droppedEvents prometheus.Counter

	mutex     sync.Mutex // guards the fields below
	events    []event
	byteCount int
}

// add copies those of events that the queue has room for.
func (q *eventQueue) add(events []event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.events) == 0 {
		q.meter.markQueued()
		notify(q.wake)
	}
	for index := range events {
		if byteCount, maxQueueBytes := events[index].getCost(); q.byteCount < maxQueueBytes {
			q.events, q.byteCount = append(q.events, events[index]), q.byteCount+byteCount
		} else {
			q.droppedEvents.Inc()
		}
	}
}

// takeBatch returns all events, and continues in buffer.
func (q *eventQueue) takeBatch(buffer []event) (batch []event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.meter.startBatch()
	batch, q.events, q.byteCount = q.events, buffer[:0], 0
	return batch
}

func (s *shard) dispatchEvents(ctx context.Context) {
	var events []event
	for {
		select {
		case <-s.eventQueue.wake:
		case <-ctx.Done():
			return
		}
		events = s.eventQueue.takeBatch(events)
		for position := range events {
			s.dispatchEvent(&events[position])
		}
		clear(events)
		s.eventQueue.meter.finishBatch()
	}
}

func (s *shard) dispatchEvent(e *event) {
	for _, observer := range s.service.observers {
		switch e.kind {
		case eventChunk:
			observer.OnChunk(e.chunk)
		case eventChunksSaved:
			observer.OnChunksSaved(e.chunkNotice)
		case eventPart:
			observer.OnPart(media.Part{PartKey: e.notice.PartKey, Payload: e.payload}, e.epoch)
		default:
			observer.OnSaved(e.notice)
		}
	}
	// A viewer that changes its rendition waits for the new demand, so each audio chunk checks it too.
	if stream, slot := replication.SplitKey(e.notice.PartKey); (e.kind == eventPart || e.kind == eventSaved) && slot.IsEntry() {
		s.renewDemand(stream, e.kind == eventPart)
	} else if e.kind == eventChunk && !e.chunk.Track.IsVideo() {
		s.renewDemand(replication.StreamID{Channel: e.chunk.Channel, Generation: media.GenerationOf(e.chunk.Epoch)}, false)
	}
}

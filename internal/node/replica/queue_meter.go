package replica

import (
	"cmp"
	"sync/atomic"
	"time"
)

// maxInlineTime is the time for the actions of all shards in one tick up to which waking a shard's goroutine costs more than it gains.
const maxInlineTime = tickInterval / 3

// busyAverageTicks is the time constant of queueMeter.averageBusyTime.
const busyAverageTicks = 16

// meterEpoch is the origin of the times in a queueMeter, in which 0 means none.
var meterEpoch = time.Now().Add(-time.Second)

func readMeterClock() int64 { return int64(time.Since(meterEpoch)) }

// queueMeter measures a queue that one goroutine at a time takes in whole batches. Such a
// stage can be saturated while the process has idle threads. Reading a queueMeter takes no lock.
type queueMeter struct {
	// queuedAt and batchQueuedAt are the arrival of the oldest item in the queue and in the running batch.
	queuedAt, batchQueuedAt atomic.Int64
	// batchStartedAt is the time from which busyTime lacks the running batch.
	batchStartedAt, busyTime atomic.Int64
	// averageBusyTime is that of recent ticks. Only busiestStage uses it.
	averageBusyTime time.Duration
}

// markQueued records the arrival of an item at the empty queue. It requires the queue's mutex.
func (m *queueMeter) markQueued() { m.queuedAt.Store(readMeterClock()) }

// startBatch records that all items have left the queue. It requires the queue's mutex.
func (m *queueMeter) startBatch() {
	m.batchQueuedAt.Store(m.queuedAt.Load())
	m.queuedAt.Store(0)
	m.startWork()
}

// startWork records the start of a batch that has not waited.
func (m *queueMeter) startWork() { m.batchStartedAt.Store(readMeterClock()) }

func (m *queueMeter) hasQueuedItems() bool { return m.queuedAt.Load() != 0 }

func (m *queueMeter) finishBatch() {
	if startedAt := m.batchStartedAt.Swap(0); startedAt != 0 {
		m.busyTime.Add(readMeterClock() - startedAt)
	}
	m.batchQueuedAt.Store(0)
}

// measureDelay returns the age of the oldest item that is not finished, or 0.
func (m *queueMeter) measureDelay() time.Duration {
	queuedAt := m.queuedAt.Load()
	if queuedAt = cmp.Or(m.batchQueuedAt.Load(), queuedAt); queuedAt == 0 {
		return 0
	}
	return time.Duration(readMeterClock() - queuedAt)
}

// takeBusyTime returns the time in which batches have run since its last call.
func (m *queueMeter) takeBusyTime() time.Duration {
	if startedAt, now := m.batchStartedAt.Load(), readMeterClock(); startedAt != 0 && m.batchStartedAt.CompareAndSwap(startedAt, now) {
		m.busyTime.Add(now - startedAt)
	}
	return time.Duration(m.busyTime.Swap(0))
}

// measureQueueDelay returns the age of the oldest live work that waits for the lock of a shard or for the observers.
func (s *Service) measureQueueDelay() (delay time.Duration) {
	for _, shard := range s.shards {
		delay = max(delay, shard.queue.meter.measureDelay(), shard.eventQueue.meter.measureDelay())
	}
	return delay
}

// busiestStage finds, in one tick, the busy time of the stage that has lately been the busiest.
// The largest time of each tick would add up the bursts of different stages.
type busiestStage struct{ averageBusyTime, busyTime time.Duration }

func (b *busiestStage) add(meter *queueMeter, busyTime time.Duration) {
	if meter.averageBusyTime += (busyTime - meter.averageBusyTime) / busyAverageTicks; meter.averageBusyTime > b.averageBusyTime {
		*b = busiestStage{meter.averageBusyTime, busyTime}
	}
}

// measureBusyTime returns a value for replication.NodeState.BusyTime, and updates s.needsParallelism. Only tick calls it.
func (s *Service) measureBusyTime() time.Duration {
	var total time.Duration
	var busiest busiestStage
	exclusiveTime := s.exclusiveMeter.takeBusyTime()
	for _, shard := range s.shards {
		actionTime := shard.queue.meter.takeBusyTime()
		total += actionTime
		busiest.add(&shard.queue.meter, exclusiveTime+actionTime)
		busiest.add(&shard.eventQueue.meter, shard.eventQueue.meter.takeBusyTime())
	}
	s.needsParallelism.Store(len(s.shards) > 1 && total > maxInlineTime)
	s.busyTime += busiest.busyTime
	return s.busyTime
}

package replica

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// maxQueuedActions is the length of a shard's queue at which its submitters wait.
	maxQueuedActions = 1 << 14
	// actionsPerFlush is the number of actions after which neither their effects nor Service.lock wait for the rest of a batch.
	actionsPerFlush = 256
)

// action is work for a shard. If it has an origin, it runs only while that is not closed.
type action struct {
	origin *Origin
	run    func()
}

func (a action) runIfOpen() {
	if a.origin == nil || !a.origin.isClosed {
		a.run()
	}
}

// actionQueue has the work that the next holder of a shard's lock does for other goroutines. With hundreds of
// waiters, a mutex passes from one to the next at the pace of the scheduler, and is idle in between.
type actionQueue struct {
	mutex   sync.Mutex // guards actions
	actions []action
	// spare is the previous value of actions. shard.mutex guards it.
	spare []action
	wake  chan struct{}
	// hasWaitingCaller is true while a goroutine in shard.call waits for shard.mutex.
	hasWaitingCaller atomic.Bool
	// meter counts the time in which the shard's lock is held as busy.
	meter queueMeter
}

// add appends next, and returns the length of the queue.
func (q *actionQueue) add(next action) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.actions = append(q.actions, next); len(q.actions) == 1 {
		q.meter.markQueued()
	}
	return len(q.actions)
}

// tryLock acquires the shard's lock if it is free and no action is queued.
func (s *shard) tryLock() bool {
	if s.queue.meter.hasQueuedItems() || !s.mutex.TryLock() {
		return false
	}
	if !s.service.mutex.TryRLock() {
		s.mutex.Unlock()
		return false
	}
	s.queue.meter.startWork()
	return true
}

func (s *shard) unlock() {
	s.flushEffects()
	s.queue.meter.finishBatch()
	s.service.mutex.RUnlock()
	s.mutex.Unlock()
}

// tryRun runs next on this goroutine if it need not wait, and reports whether it did.
func (s *shard) tryRun(next action) bool {
	if !s.tryLock() {
		return false
	}
	defer s.unlock()
	next.runIfOpen()
	return true
}

// enqueue leaves next to serveActions, and returns the length of the queue.
func (s *shard) enqueue(next action) int {
	length := s.queue.add(next)
	if length == 1 {
		notify(s.queue.wake)
	}
	return length
}

// submit runs next under the shard's lock, now or soon, and after the actions that were submitted before.
// It waits only if the queue is full.
func (s *shard) submit(next action) {
	if !s.tryRun(next) {
		s.enqueueOrWait(next)
	}
}

// tryLockShared is tryLock for a goroutine that serves all shards, such as a link's or a log's.
// On a busy node, running their actions would make that goroutine the bottleneck.
func (s *shard) tryLockShared() bool { return !s.service.needsParallelism.Load() && s.tryLock() }

// submitShared is submit for such a goroutine.
func (s *shard) submitShared(run func()) {
	if !s.tryLockShared() {
		s.enqueueOrWait(action{run: run})
		return
	}
	defer s.unlock()
	run()
}

func (s *shard) enqueueOrWait(next action) {
	if s.enqueue(next) >= maxQueuedActions {
		s.call(func() {})
	}
}

// call is submit that returns once run has returned.
func (s *shard) call(run func()) {
	if s.tryRun(action{run: run}) {
		return
	}
	done := make(chan struct{})
	s.queue.add(action{run: func() { run(); close(done) }})
	if s.queue.hasWaitingCaller.CompareAndSwap(false, true) {
		s.mutex.Lock()
		s.queue.hasWaitingCaller.Store(false)
		s.runActionsAndUnlock()
	}
	<-done
}

// runActionsAndUnlock requires s.mutex, and releases it.
func (s *shard) runActionsAndUnlock() {
	s.service.mutex.RLock()
	defer s.unlock()
	s.queue.mutex.Lock()
	actions := s.queue.actions
	s.queue.actions = s.queue.spare[:0]
	s.queue.meter.startBatch()
	s.queue.mutex.Unlock()
	for index, next := range actions {
		if next.runIfOpen(); (index+1)%actionsPerFlush == 0 {
			s.flushEffects()
			s.service.mutex.RUnlock()
			s.service.mutex.RLock()
		}
	}
	clear(actions)
	s.queue.spare = actions
}

// runExclusively lets an action of the shard call run under Service.mutex. Anything that Service.mutex guards may change meanwhile.
func (s *shard) runExclusively(run func()) {
	s.service.mutex.RUnlock()
	defer s.service.mutex.RLock()
	s.service.lock()
	defer s.service.unlock()
	run()
}

// serveActions runs the actions that their submitters have not run.
func (s *shard) serveActions(ctx context.Context) {
	for {
		select {
		case <-s.queue.wake:
			s.mutex.Lock()
			s.runActionsAndUnlock()
		case <-ctx.Done():
			return
		}
	}
}

// lock acquires s.mutex, which stops all shards. Work that each channel or request does uses call.
func (s *Service) lock() {
	s.mutex.Lock()
	s.exclusiveMeter.startWork()
}

// unlock carries out the pending effects and releases s.mutex.
func (s *Service) unlock() {
	for _, shard := range s.shards {
		shard.flushEffects()
	}
	s.exclusiveMeter.finishBatch()
	s.mutex.Unlock()
}

// notify wakes the goroutine that receives from wake, which has a buffer of one.
func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

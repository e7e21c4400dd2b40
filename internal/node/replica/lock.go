package replica

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// maxQueuedActions is the length of the action queue at which submit waits for Service.mutex.
	maxQueuedActions = 1 << 14
	// actionsPerFlush is the number of actions after which their effects do not wait for the rest of a batch.
	actionsPerFlush = 256
)

// actionQueue has the work that the next holder of Service.mutex does for other goroutines. With hundreds of
// waiters, a mutex passes from one to the next at the pace of the scheduler, and is idle in between.
type actionQueue struct {
	mutex   sync.Mutex // guards actions
	actions []func()
	// spare is the previous value of actions. Service.mutex guards it.
	spare []func()
	wake  chan struct{}
	// hasWaitingCaller is true while a goroutine in Service.call waits for Service.mutex.
	hasWaitingCaller atomic.Bool
	// meter counts the time in which Service.mutex is held as busy.
	meter queueMeter
}

// add appends action, and returns the length of the queue.
func (q *actionQueue) add(action func()) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.actions = append(q.actions, action); len(q.actions) == 1 {
		q.meter.markQueued()
	}
	return len(q.actions)
}

// submit runs action under s.mutex, now or soon, and after the actions that were submitted before.
// It waits only if the queue is full.
func (s *Service) submit(action func()) {
	switch length := s.queue.add(action); {
	case length >= maxQueuedActions:
		s.call(func() {})
	case length == 1 && s.mutex.TryLock():
		s.runActions()
		s.unlock()
	default:
		notify(s.queue.wake)
	}
}

// call is submit that returns once action has run. Use it in place of lock for work that each channel or request does.
func (s *Service) call(action func()) {
	if s.mutex.TryLock() {
		defer s.unlock()
		s.runActions()
		action()
		return
	}
	done := make(chan struct{})
	s.queue.add(func() { action(); close(done) })
	if s.queue.hasWaitingCaller.CompareAndSwap(false, true) {
		s.mutex.Lock()
		s.queue.hasWaitingCaller.Store(false)
		s.runActions()
		s.unlock()
	}
	<-done
}

// lock acquires s.mutex and runs the submitted actions.
func (s *Service) lock() {
	s.mutex.Lock()
	s.runActions()
}

func (s *Service) runActions() {
	s.queue.mutex.Lock()
	actions := s.queue.actions
	s.queue.actions = s.queue.spare[:0]
	s.queue.meter.startBatch()
	s.queue.mutex.Unlock()
	for index, action := range actions {
		if action(); (index+1)%actionsPerFlush == 0 {
			s.flushEffects()
		}
	}
	clear(actions)
	s.queue.spare = actions
}

// unlock carries out the pending effects and releases s.mutex.
func (s *Service) unlock() {
	s.flushEffects()
	s.queue.meter.finishBatch()
	s.mutex.Unlock()
}

func (s *Service) flushEffects() {
	for position := 0; position < len(s.changedStreams); position++ {
		s.updateOrigin(s.changedStreams[position])
	}
	s.changedStreams = s.changedStreams[:0]
	s.outbox.Flush()
	s.streaming.Flush()
	if len(s.events) > 0 {
		s.eventQueue.add(s.events)
		clear(s.events)
		s.events = s.events[:0]
	}
}

// serveActions runs the actions that were submitted while s.mutex was held.
func (s *Service) serveActions(ctx context.Context) {
	for {
		select {
		case <-s.queue.wake:
			s.lock()
			s.unlock()
		case <-ctx.Done():
			return
		}
	}
}

// notify wakes the goroutine that receives from wake, which has a buffer of one.
func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

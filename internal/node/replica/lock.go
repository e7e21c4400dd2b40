package replica

import (
	"context"
	"sync"
)

// maxQueuedActions is the length of the action queue at which a caller waits for Service.mutex.
const maxQueuedActions = 1 << 14

// actionQueue has the work of callers that must not wait for Service.mutex: the links' reader,
// whose delay would look like congestion, and hundreds of hosts, which would queue up before it.
type actionQueue struct {
	mutex   sync.Mutex // guards actions
	actions []func()
	// spare is the previous value of actions. Service.mutex guards it.
	spare []func()
	wake  chan struct{}
}

// submit runs action under s.mutex, now or soon, and after the actions that were submitted before.
func (s *Service) submit(action func()) {
	s.queue.mutex.Lock()
	s.queue.actions = append(s.queue.actions, action)
	isFull := len(s.queue.actions) >= maxQueuedActions
	s.queue.mutex.Unlock()
	switch {
	case isFull:
		s.lock()
		s.unlock()
	case s.mutex.TryLock():
		s.runActions()
		s.unlock()
	default:
		notify(s.queue.wake)
	}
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
	s.queue.mutex.Unlock()
	for _, action := range actions {
		action()
	}
	clear(actions)
	s.queue.spare = actions
}

// unlock carries out the pending effects and releases s.mutex.
func (s *Service) unlock() {
	defer s.mutex.Unlock()
	for position := 0; position < len(s.changedStreams); position++ {
		s.updateOrigin(s.changedStreams[position])
	}
	s.changedStreams = s.changedStreams[:0]
	s.outbox.Flush()
	s.streaming.Flush()
	if len(s.events) > 0 {
		notify(s.eventsQueued)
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

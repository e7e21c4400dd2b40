package httpserver

import "sync"

// Topic selects some of a Signal's waiters. It is less than TopicCount.
type Topic uint8

// TopicSet has bit n set for Topic n.
type TopicSet uint8

const (
	// TopicCount is the number of topics of a Signal.
	TopicCount = 8
	// AllTopics selects every waiter.
	AllTopics TopicSet = 1<<TopicCount - 1
)

// Signal wakes waiting exchanges. The zero value is ready to use.
type Signal struct {
	mutex     sync.Mutex // guards the fields below
	listeners map[listener]struct{}
	// groupOwner is the event loop to which the last groupMemberCount waiters have moved.
	groupOwner       any
	groupMemberCount int
}

// listener stands for all waiters of one goroutine. notify must not block.
type listener interface{ notify(topics TopicSet) }

// Broadcast schedules a Poll of each exchange that waits for one of topics. An
// exchange does not miss a broadcast that follows a change its last Poll did not see.
func (s *Signal) Broadcast(topics TopicSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for listener := range s.listeners {
		listener.notify(topics)
	}
}

// subscribe also notifies added, which may have missed a broadcast since its Poll.
func (s *Signal) subscribe(added listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listeners == nil {
		s.listeners = map[listener]struct{}{}
	}
	s.listeners[added] = struct{}{}
	added.notify(AllTopics)
}

func (s *Signal) unsubscribe(removed listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.listeners, removed)
}

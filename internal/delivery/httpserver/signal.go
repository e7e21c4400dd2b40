package httpserver

import (
	"slices"
	"sync"
)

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
	listeners []listener
	// groupOwner is the event loop to which the last groupMemberCount waiters have moved.
	groupOwner       any
	groupMemberCount int
}

// listener stands for all waiters of one goroutine. Its methods must not block.
type listener interface {
	// getTopics returns the topics that the listener needs. After it adds one, it must notify itself.
	getTopics() TopicSet
	notify(topics TopicSet)
}

// Broadcast schedules a Poll of each exchange that waits for one of topics. An
// exchange does not miss a broadcast that follows a change its last Poll did not see.
func (s *Signal) Broadcast(topics TopicSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listener := range s.listeners {
		if awaited := topics & listener.getTopics(); awaited != 0 {
			listener.notify(awaited)
		}
	}
}

// GetAwaitedTopics returns the topics for which exchanges have waited lately. An
// exchange that starts to wait for another one is polled again without a broadcast.
func (s *Signal) GetAwaitedTopics() (topics TopicSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listener := range s.listeners {
		topics |= listener.getTopics()
	}
	return topics
}

func (s *Signal) subscribe(added listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listeners = append(s.listeners, added)
}

func (s *Signal) unsubscribe(removed listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listeners = slices.DeleteFunc(s.listeners, func(other listener) bool { return other == removed })
}

package transport

import (
	"math"
	"sync"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

// loopback delivers the node's messages to itself, all classes in the order sent.
type loopback struct {
	transport *Transport
	wakeups   chan struct{}

	mutex       sync.Mutex // guards the fields below
	queue       []Message
	queuedBytes int
	// overflowCount is the PeerStatus.Session of the node itself.
	overflowCount uint64
}

func newLoopback(t *Transport) *loopback {
	return &loopback{transport: t, wakeups: make(chan struct{}, 1)}
}

func (l *loopback) push(message Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := len(message.Header) + len(message.Payload)
	if l.queuedBytes+size > MaxMessageBytes || l.transport.lifetime.Err() != nil {
		l.overflowCount++
		l.transport.handleDrop(&message, link.DropOverflow)
		return
	}
	l.queue, l.queuedBytes = append(l.queue, message), l.queuedBytes+size
	select {
	case l.wakeups <- struct{}{}:
	default:
	}
}

func (l *loopback) run() {
	t := l.transport
	var messages []Message
	for {
		select {
		case <-t.lifetime.Done():
			return
		case <-l.wakeups:
		}
		l.mutex.Lock()
		messages, l.queue, l.queuedBytes = l.queue, messages[:0], 0
		l.mutex.Unlock()
		for index := range messages {
			if next := &messages[index]; !next.Deadline.IsZero() && t.Now().After(next.Deadline) || next.IsCanceled != nil && next.IsCanceled() {
				t.handleDrop(next, link.DropExpired)
			} else {
				t.deliver(t.self.Name, link.Delivery{Kind: next.Kind, Header: next.Header, Payload: next.Payload})
			}
		}
		clear(messages)
	}
}

func (l *loopback) getStatus() PeerStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := l.transport
	return PeerStatus{
		Name: t.self.Name, Alive: true, Incarnation: t.incarnation, Session: l.overflowCount + 1, LastHeard: t.Now(),
		PeerLag: t.GetLag(), PeerStarvation: t.GetStarvation(), BitsPerSecond: math.MaxInt64, Cutoff: NoCutoff, PeerCutoff: NoCutoff,
	}
}

package httpserver

import (
	"sync"
	"time"
)

// LagMonitor measures how long the event loops keep connections waiting, whether
// for other connections or for a processor. The zero value is ready to use.
type LagMonitor struct {
	mutex  sync.Mutex // guards timers
	timers []*passTimer
}

// TakeLag returns the longest pass of any loop since the last call. A pass serves
// the connections that were waiting at its start. One that is not over counts as
// at least as long as the pass that it follows without a break.
func (m *LagMonitor) TakeLag() (lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, timer := range m.timers {
		lag = max(lag, timer.takeLongest())
	}
	return lag
}

// newTimer returns the timer of a new loop. m may be nil.
func (m *LagMonitor) newTimer() *passTimer {
	timer := &passTimer{}
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.timers = append(m.timers, timer)
	}
	return timer
}

// passTimer times the passes of one loop.
type passTimer struct {
	mutex sync.Mutex // guards the fields below
	// start is zero between passes. previous is 0 if the last pass emptied the queue.
	start             time.Time
	previous, longest time.Duration
}

func (t *passTimer) startPass(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.start = now
}

func (t *passTimer) endPass(isQueueEmpty bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.previous, t.start = time.Since(t.start), time.Time{}
	if t.longest = max(t.longest, t.previous); isQueueEmpty {
		t.previous = 0
	}
}

func (t *passTimer) takeLongest() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	longest := max(t.longest, t.previous)
	if t.longest = 0; !t.start.IsZero() {
		longest = max(longest, time.Since(t.start))
	}
	return longest
}

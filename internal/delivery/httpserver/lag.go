package httpserver

import (
	"sync"
	"time"
)

// Lag describes the slowest event loop over some time. Both fields include the
// time in which the loop had work but no processor.
type Lag struct {
	// LongestPass is the longest time that a loop took to serve the connections
	// that were waiting for it at some moment. A pass that is not over counts as at
	// least as long as the one that it follows without a break.
	LongestPass time.Duration
	// BusyTime is the sum of one loop's passes.
	BusyTime time.Duration
}

// LagMonitor measures how long the event loops keep connections waiting. The zero value is ready to use.
type LagMonitor struct {
	mutex  sync.Mutex // guards timers
	timers []*passTimer
}

// TakeLag returns the Lag since the last call.
func (m *LagMonitor) TakeLag() (worst Lag) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, timer := range m.timers {
		lag := timer.takeLag()
		worst = Lag{max(worst.LongestPass, lag.LongestPass), max(worst.BusyTime, lag.BusyTime)}
	}
	return worst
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
	// start is zero while the loop is idle. lag includes the time until countedUntil.
	start, countedUntil time.Time
	lag                 Lag
	// previous is the length of the pass that ended at start, if there was one.
	previous time.Duration
}

// startPass does nothing unless the loop was idle.
func (t *passTimer) startPass(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.start.IsZero() {
		t.start, t.countedUntil = now, now
	}
}

// endPass starts the next pass, unless isIdle.
func (t *passTimer) endPass(isIdle bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.count(now)
	if t.start, t.previous = now, now.Sub(t.start); isIdle {
		t.start, t.previous = time.Time{}, 0
	}
}

func (t *passTimer) count(now time.Time) {
	t.lag = Lag{max(t.lag.LongestPass, now.Sub(t.start)), t.lag.BusyTime + now.Sub(t.countedUntil)}
	t.countedUntil = now
}

func (t *passTimer) takeLag() Lag {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.start.IsZero() {
		t.count(time.Now())
	}
	lag := Lag{max(t.lag.LongestPass, t.previous), t.lag.BusyTime}
	t.lag = Lag{}
	return lag
}

package load

import (
	"context"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/history"
)

const lagInterval = 20 * time.Millisecond

// lagMeter knows when this process last failed to run in time.
type lagMeter struct {
	mutex sync.Mutex // guards the fields below
	// The timer fires next at dueTime, which is 0 until it has fired once.
	dueTime time.Duration
	// The process paused for pauseDuration, until pauseEnd.
	pauseDuration, pauseEnd time.Duration
}

// observeTimer records that the timer for dueTime has fired at now.
func (m *lagMeter) observeTimer(dueTime, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if lag := now - dueTime; lag > m.findRecentPause(now) {
		m.pauseDuration, m.pauseEnd = lag, now
	}
	m.dueTime = dueTime + lagInterval
}

// findRecentPause returns the duration of the last pause for twice as long again, in which a process
// at two thirds of its capacity works off what has arrived meanwhile.
func (m *lagMeter) findRecentPause(now time.Duration) time.Duration {
	if now-m.pauseEnd > 2*m.pauseDuration {
		return 0
	}
	return m.pauseDuration
}

// findLag returns how long a response that is read at now may have waited in this process.
func (m *lagMeter) findLag(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.dueTime == 0 {
		return 0
	}
	return max(m.findRecentPause(now), now-m.dueTime)
}

// measureLag records how late this process wakes up, which delays every client in it.
func (g *Generator) measureLag(ctx context.Context) {
	for at := time.Duration(0); g.sleepUntil(ctx, at); at += lagInterval {
		now := g.readClock()
		g.lag.observeTimer(at, now)
		g.Recorder.Record(&history.Event{Kind: history.KindLag, Requested: at, Time: now})
	}
	g.lag.stop()
}

// stop keeps the timer that no longer runs from counting as overdue.
func (m *lagMeter) stop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dueTime = 0
}

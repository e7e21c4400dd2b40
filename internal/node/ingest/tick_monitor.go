package ingest

import (
	"math"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
)

// tickMonitor knows since when the node has been timely enough to take a host.
type tickMonitor struct {
	mutex sync.Mutex // guards the fields below
	// tickTime is that of the latest tick, and lateTickTime that of the latest one that was late. Each is zero without one.
	tickTime, lateTickTime time.Time
}

func (m *tickMonitor) isLate(now time.Time) bool {
	return !m.tickTime.IsZero() && now.Sub(m.tickTime) > timeline.MaxTimelyInterval
}

func (m *tickMonitor) observeTick(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLate(now) {
		m.lateTickTime = now
	}
	m.tickTime = now
}

// measureTimelyDuration returns for how long no tick has been late.
func (m *tickMonitor) measureTimelyDuration(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isLate(now):
		return 0
	case m.lateTickTime.IsZero():
		return math.MaxInt64
	}
	return now.Sub(m.lateTickTime)
}

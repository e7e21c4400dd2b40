// Package batchpoll serves the TCP connections of a busy listener in rounds, so that one wake-up of the process reads many.
//
// Go's poller wakes a thread for each packet, and each read ends with a call that fails with EAGAIN. A Conn is not registered
// there. Its listener polls all of them at most once in an interval, and wakes their goroutines together. The interval
// grows with the rate of input, so a listener with few peers adds no delay. journal/ingest-wake-ups.md has the gain.
package batchpoll

import "time"

const (
	// maxInterval is the longest that input waits for a round.
	maxInterval = 4 * time.Millisecond
	// minBusyRate is the number of events a second from which they wait. A round then has about two.
	minBusyRate = 500
	// rateWindow is the time over which that rate is measured.
	rateWindow = 250 * time.Millisecond
)

// rateMeter decides whether a listener is busy.
type rateMeter struct {
	windowStart time.Time
	eventCount  int
	isBusy      bool
}

// addRound takes the number of events of a round at now, and reports whether the listener is busy.
func (m *rateMeter) addRound(eventCount int, now time.Time) (isBusy bool) {
	m.eventCount += eventCount
	if elapsed := now.Sub(m.windowStart); elapsed >= rateWindow {
		*m = rateMeter{windowStart: now, isBusy: float64(m.eventCount) >= minBusyRate*elapsed.Seconds()}
	}
	return m.isBusy
}

// Package periodic runs a process's periodic tasks at common instants, so that
// one wake-up serves all that are due. journal/wake-ups.md has the gain.
package periodic

import (
	"context"
	"math/rand/v2"
	"time"
)

// phase is added to the monotonic clock before it is divided into intervals.
// Tasks whose interval divides 50 ms run at multiples of it on the wall clock as
// it was at the start, in all of a machine's processes. Slower ones are spread over a second.
var phase = time.Duration(time.Now().UnixNano()) - readMonotonicClock() + rand.N[time.Duration](20)*50*time.Millisecond

// findNextCall returns the first instant after now, on the monotonic clock, at which a task with interval is due.
func findNextCall(now, interval time.Duration) time.Duration {
	return now - (now+phase)%interval + interval
}

// RunWithLateness is Run for a task that takes the time since the first call that was due after its previous one.
func RunWithLateness(ctx context.Context, interval time.Duration, task func(lateness time.Duration)) {
	dueAt := findNextCall(readMonotonicClock(), interval)
	Run(ctx, interval, func() {
		// A timer that expires between its read and that of the clock causes a second call for the same instant.
		if now := readMonotonicClock(); now >= dueAt {
			lateness := now - dueAt
			dueAt = findNextCall(now, interval)
			task(lateness)
		}
	})
}

// runWithTimer is Run with a time.Timer.
func runWithTimer(ctx context.Context, interval time.Duration, task func()) {
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		now := readMonotonicClock()
		timer.Reset(findNextCall(now, interval) - now)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			task()
		}
	}
}

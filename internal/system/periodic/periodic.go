// Package periodic runs a process's periodic tasks at common instants, so that
// one wake-up serves all that are due. journal/wake-ups.md has the gain.
package periodic

import (
	"context"
	"time"
)

// runWithTicker is Run with a time.Ticker, which shares no wake-ups.
func runWithTicker(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			task()
		}
	}
}

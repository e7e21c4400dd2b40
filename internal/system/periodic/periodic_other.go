//go:build !linux

package periodic

import (
	"context"
	"time"
)

var processStart = time.Now()

func readMonotonicClock() time.Duration { return time.Since(processStart) }

// Run calls task at every interval until ctx ends.
func Run(ctx context.Context, interval time.Duration, task func()) {
	runWithTimer(ctx, interval, task)
}

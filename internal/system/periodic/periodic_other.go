//go:build !linux

package periodic

import (
	"context"
	"time"
)

// Run calls task at every interval until ctx ends.
func Run(ctx context.Context, interval time.Duration, task func()) {
	runWithTicker(ctx, interval, task)
}

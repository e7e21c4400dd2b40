// Package gcpacing sizes the garbage collector's headroom by the cost of a collection.
//
// By default Go lets the heap grow to twice its live size. A regional node's heap is mostly
// media, which has no pointers and is cheap to collect, so most of that headroom
// saves little CPU. journal/regional-memory.md has the figures.
package gcpacing

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/sobel-market/livedge/internal/periodic"
)

const (
	updateInterval = time.Second
	// The headroom is scanFactor times the memory that a collection scans, plus
	// fixedHeadroom for its fixed cost, and from minPercent to defaultPercent of the heap.
	scanFactor     = 2
	fixedHeadroom  = 16 << 20
	minPercent     = 10
	defaultPercent = 100
)

// Adapt varies the collector's percentage until ctx ends. It leaves a GOGC from the environment in force.
func Adapt(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}, defaultPercent
	periodic.Run(ctx, updateInterval, func() {
		metrics.Read(samples)
		// SetGCPercent stops the world, so small changes are left out.
		if next := choosePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); 5*max(next-current, current-next) > current {
			current = next
			debug.SetGCPercent(current)
		}
	})
}

func choosePercent(liveBytes, scannedBytes uint64) int {
	return int(min(max(100*(scanFactor*scannedBytes+fixedHeadroom)/max(liveBytes, 1), minPercent), defaultPercent))
}

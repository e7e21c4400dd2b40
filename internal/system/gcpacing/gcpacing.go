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

	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	updateInterval = time.Second
	// The headroom is scanFactor times the memory that a collection scans, plus
	// fixedHeadroom for its fixed cost, and from a minimum to defaultPercent of the heap.
	scanFactor     = 5
	fixedHeadroom  = 16 << 20
	defaultPercent = 100
	// An edge allocates more for each byte that it holds, and its cost is mostly CPU.
	minRegionalPercent, minEdgePercent = 10, 70
)

// Adapt varies the collector's percentage on a regional node until ctx ends. It leaves a GOGC from the environment in force.
func Adapt(ctx context.Context) { adaptPercent(ctx, minRegionalPercent) }

// AdaptOnEdge is Adapt for an edge node.
func AdaptOnEdge(ctx context.Context) { adaptPercent(ctx, minEdgePercent) }

func adaptPercent(ctx context.Context, minPercent int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}, defaultPercent
	periodic.Run(ctx, updateInterval, func() {
		metrics.Read(samples)
		// SetGCPercent stops the world, so small changes are left out.
		if next := max(choosePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()), minPercent); 5*max(next-current, current-next) > current {
			current = next
			debug.SetGCPercent(current)
		}
	})
}

func choosePercent(liveBytes, scannedBytes uint64) int {
	return int(min(100*(scanFactor*scannedBytes+fixedHeadroom)/max(liveBytes, 1), defaultPercent))
}

package gcpacing

import (
	"math"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsThePointersInTheHeap(t *testing.T) {
	const heapBytes = 128 << 20
	t.Setenv("GOGC", "")
	go Adapt(t.Context())
	requireGrowth := func(held any, expected float64) {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		require.Eventually(t, func() bool {
			metrics.Read(samples)
			return math.Abs(float64(samples[0].Value.Uint64())/heapBytes-expected) < 0.1
		}, 20*updateInterval, 50*time.Millisecond, "the heap goal should be %v times a heap of %T", expected, held)
		runtime.KeepAlive(held)
	}
	requireGrowth(make([]byte, heapBytes), 1.15)
	requireGrowth(make([]*byte, heapBytes/8), 2)
}

package planclient

import (
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/sobel-market/livedge/internal/system/threads"
)

// coreCount follows the CPU affinity and the cgroup's quota. It is read before threads.Adapt lowers it.
var coreCount = runtime.GOMAXPROCS(0)

// processUsage is the resource use of this process up to time.
type processUsage struct {
	time        time.Time
	cpuTime     time.Duration
	memoryBytes int64
}

func readProcessUsage() processUsage {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(samples)
	return processUsage{
		time:        time.Now(),
		cpuTime:     threads.ReadCPUTime(),
		memoryBytes: int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64()),
	}
}

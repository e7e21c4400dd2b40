package planclient

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// processUsage is the resource use of this process up to time.
type processUsage struct {
	time        time.Time
	cpuTime     time.Duration
	memoryBytes int64
}

func readProcessUsage() processUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(samples)
	return processUsage{
		time:        time.Now(),
		cpuTime:     time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
		memoryBytes: int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64()),
	}
}

// Package childlimit watches the CPU time and the memory of a child process. It needs /proc.
package childlimit

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

const sampleInterval = 250 * time.Millisecond

// Limits bound one process.
type Limits struct {
	// Cores is the sustained CPU use. The process may be ahead of that by Burst of CPU time.
	Cores float64
	Burst time.Duration
	// ResidentBytes includes the shared libraries.
	ResidentBytes int
}

// Watch returns an error once the process exceeds limits, and the caller then kills it.
// It returns nil when ctx ends or the process cannot be read, as after its exit.
func Watch(ctx context.Context, processID int, limits Limits) error {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var cpuSeconds, excessSeconds float64
	for sampledAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		stat, err := readStat(processID)
		if err != nil {
			return nil //nolint:nilerr // There is nothing to limit.
		}
		excessSeconds = max(excessSeconds+stat.CPUTime()-cpuSeconds-limits.Cores*time.Since(sampledAt).Seconds(), 0)
		if cpuSeconds, sampledAt = stat.CPUTime(), time.Now(); excessSeconds > limits.Burst.Seconds() {
			return fmt.Errorf("the process is %.1f s of CPU time above its limit of %g cores", excessSeconds, limits.Cores)
		} else if stat.ResidentMemory() > limits.ResidentBytes {
			return fmt.Errorf("the process has %d MiB resident, above its limit of %d MiB", stat.ResidentMemory()>>20, limits.ResidentBytes>>20)
		}
	}
}

func readStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

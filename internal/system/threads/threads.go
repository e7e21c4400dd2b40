// Package threads keeps GOMAXPROCS near what a process needs, and its threads asleep.
//
// While Go has an idle processor, nearly every goroutine that becomes runnable
// wakes another thread, which searches for work and sleeps again. That doubles
// the CPU time of a process that needs half a core. journal/wake-ups.md has the figures.
package threads

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sobel-market/livedge/internal/system/periodic"
)

// TimerSlack is how late the kernel may end a node's timeouts. After each disk
// write, Go's monitor thread polls at 20 µs plus the slack, which is 50 µs by default.
const TimerSlack = 300 * time.Microsecond

const (
	sampleInterval = 50 * time.Millisecond
	// A sample that is maxLateness late shows a burst. It multiplies the thread
	// count by burstFactor, and the count does not fall for the policy's burstMemory.
	maxLateness = 15 * time.Millisecond
	burstFactor = 4
	usageWindow = time.Second
	// maxSingleThreadUsage is the usage in cores, measured on two threads, that one can carry.
	maxSingleThreadUsage = 0.9
	// maxReportedUtilization is the mean of ReportUtilization in a usageWindow above which the count rises.
	maxReportedUtilization = 0.7
)

// policy is what a kind of process pays to be ready for bursts.
type policy struct {
	minCount int
	// The CPU time of each usageWindow should be at most targetUtilization of the threads'.
	targetUtilization float64
	burstMemory       time.Duration
}

var (
	defaultPolicy = policy{minCount: 1, targetUtilization: 0.7, burstMemory: 3 * time.Second}
	// A garbage collection takes a quarter of the threads, which must not delay frames. GOMAXPROCS cannot
	// change during one, so a node whose collections delay its timers keeps its threads until the next.
	mediaPolicy = policy{minCount: 2, targetUtilization: 0.55, burstMemory: 10 * time.Second}
)

// adaptedLimit is GOMAXPROCS from before the adaptation, or 0 without one.
var adaptedLimit atomic.Int64

// GetLimit returns the number of threads that the process may use at once.
func GetLimit() int { return cmp.Or(int(adaptedLimit.Load()), runtime.GOMAXPROCS(0)) }

// reportedUtilization has the latest argument of ReportUtilization, or nil.
var reportedUtilization atomic.Pointer[float64]

// ReportUtilization takes the share of the last moments in which the busiest goroutines ran or waited for a thread. That
// exceeds their CPU time where other programs take the processors. It returns the share to expect with all threads.
func ReportUtilization(utilization float64) float64 {
	reportedUtilization.Store(&utilization)
	return utilization * float64(runtime.GOMAXPROCS(0)) / float64(GetLimit())
}

// Adapt varies GOMAXPROCS between 1 and its present value until ctx ends, and then
// restores it. It returns at once if another call is in progress.
func Adapt(ctx context.Context) { adaptCount(ctx, defaultPolicy) }

// AdaptForMedia is Adapt for a node that carries media.
func AdaptForMedia(ctx context.Context) { adaptCount(ctx, mediaPolicy) }

func adaptCount(ctx context.Context, policy policy) {
	limit := runtime.GOMAXPROCS(0)
	if limit <= policy.minCount || !adaptedLimit.CompareAndSwap(0, int64(limit)) {
		return
	}
	defer adaptedLimit.Store(0)
	defer runtime.GOMAXPROCS(limit)
	startedAt := time.Now()
	c := controller{policy: policy, limit: limit, count: limit, windowCPUTime: ReadCPUTime()}
	periodic.Run(ctx, sampleInterval, func() {
		if utilization := reportedUtilization.Swap(nil); utilization != nil {
			c.addUtilization(*utilization)
		}
		if previous := c.count; c.update(time.Since(startedAt), ReadCPUTime) != previous {
			runtime.GOMAXPROCS(c.count)
		}
	})
}

// controller chooses the thread count. It does no I/O.
type controller struct {
	policy
	limit, count       int
	sampledAt, burstAt time.Duration
	// windowCPUTime is the process's CPU time at windowStart.
	windowStart, windowCPUTime time.Duration
	// busyThreadSum adds up the threads that reportCount reports of the window found busy.
	busyThreadSum float64
	reportCount   int
}

func (c *controller) addUtilization(utilization float64) {
	c.busyThreadSum, c.reportCount = c.busyThreadSum+utilization*float64(c.count), c.reportCount+1
}

// update takes a sample that was due sampleInterval after the last, and returns the count.
func (c *controller) update(now time.Duration, readCPUTime func() time.Duration) int {
	if now-c.sampledAt > sampleInterval+maxLateness {
		c.count, c.burstAt = min(burstFactor*c.count, c.limit), now
	}
	if c.sampledAt = now; now-c.windowStart < usageWindow {
		return c.count
	}
	cpuTime := readCPUTime()
	cores := float64(cpuTime-c.windowCPUTime) / float64(now-c.windowStart)
	c.windowStart, c.windowCPUTime = now, cpuTime
	required := min(int(math.Ceil(cores/c.targetUtilization)), c.limit)
	// Much of the usage of two threads is the cost of waking each other.
	if c.count == 2 && cores < maxSingleThreadUsage {
		required = 1
	}
	busyThreads := c.busyThreadSum / float64(max(c.reportCount, 1))
	c.busyThreadSum, c.reportCount = 0, 0
	if required = max(required, c.minCount, min(int(math.Ceil(busyThreads/maxReportedUtilization)), c.limit)); required > c.count || now-c.burstAt >= c.burstMemory {
		c.count = required
	}
	return c.count
}

// ReadCPUTime returns the user and system time that this process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

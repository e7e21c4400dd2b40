package starvation

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// Steal time is read every stealInterval, and only while minLateShare of the timers are late, because that takes 100 µs.
	stealInterval, minLateShare = 500 * time.Millisecond, 0.002
	// maxProbeThreadShare of the threads is the most that a probe asks for. They are few while the node has no work.
	maxProbeThreadShare = 0.5
)

// Monitor connects a Detector to this process and its machine. Only one goroutine may call Update.
type Monitor struct {
	detector Detector
	// stealShare was measured at stealReadAt, when the machine's times were processorTimes.
	stealShare        float64
	stealReadAt       time.Duration
	processorTimes    procfs.CPUStat
	hasProbeSucceeded atomic.Bool
	// level and lateShare, in float64 bits, copy the detector's.
	level     atomic.Uint32
	lateShare atomic.Uint64
}

// GetLevel returns the verdict on this process.
func (m *Monitor) GetLevel() Level { return Level(m.level.Load()) }

// GetLateShare returns Detector.GetLateShare.
func (m *Monitor) GetLateShare() float64 { return math.Float64frombits(m.lateShare.Load()) }

// Update takes the lateness of a timer with SampleInterval, in a process that may use cores.
func (m *Monitor) Update(now, lateness time.Duration, cores float64) {
	if m.detector.GetLateShare() < minLateShare {
		m.stealShare, m.processorTimes = 0, procfs.CPUStat{}
	} else if now >= m.stealReadAt+stealInterval {
		times := readProcessorTimes()
		m.stealShare, m.processorTimes, m.stealReadAt = measureStealShare(m.processorTimes, times), times, now
	}
	m.detector.Update(now, Sample{Lateness: lateness, CPUTime: threads.ReadCPUTime(), Cores: cores, StealShare: m.stealShare})
	if m.hasProbeSucceeded.Swap(false) {
		m.detector.Recover(now)
	}
	if probeCores, isDue := m.detector.StartProbe(now); isDue {
		go func() { m.hasProbeSucceeded.Store(runProbe(probeCores)) }()
	}
	m.level.Store(uint32(m.detector.GetLevel()))
	m.lateShare.Store(math.Float64bits(m.detector.GetLateShare()))
}

// readProcessorTimes returns the zero value on a system without /proc/stat.
func readProcessorTimes() procfs.CPUStat {
	files, _ := procfs.NewDefaultFS()
	statistics, _ := files.Stat()
	return statistics.CPUTotal
}

// measureStealShare returns 0 if either argument is the zero value.
func measureStealShare(before, after procfs.CPUStat) float64 {
	sumTimes := func(t procfs.CPUStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal
	}
	if sumTimes(before) == 0 || sumTimes(after) <= sumTimes(before) {
		return 0
	}
	return (after.Steal - before.Steal) / (sumTimes(after) - sumTimes(before))
}

// runProbe reports whether the process gets cores for ProbeDuration. It yields to all other goroutines, and stops once it has that CPU time.
func runProbe(cores float64) bool {
	cores = min(cores, maxProbeThreadShare*float64(runtime.GOMAXPROCS(0)))
	deadline, targetTime := time.Now().Add(ProbeDuration), threads.ReadCPUTime()+time.Duration(cores*float64(ProbeDuration))
	var hasSucceeded atomic.Bool
	var workers sync.WaitGroup
	for range max(int(math.Ceil(cores/maxProbeThreadShare)), 1) {
		workers.Go(func() {
			for ; !hasSucceeded.Load(); runtime.Gosched() {
				if cpuTime := threads.ReadCPUTime(); time.Now().After(deadline) {
					return
				} else if cpuTime >= targetTime {
					hasSucceeded.Store(true)
				}
			}
		})
	}
	workers.Wait()
	return hasSucceeded.Load()
}

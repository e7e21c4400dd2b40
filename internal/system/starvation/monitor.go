package starvation

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/system/threads"
)

// maxProbeThreadShare of the threads is the most that a probe asks for. They are few while the node has no work.
const maxProbeThreadShare = 0.5

// Monitor connects a Detector to this process and its machine. Only one goroutine may call Update.
type Monitor struct {
	detector          Detector
	steal             stealMeter
	hasProbeSucceeded atomic.Bool
	// level and lateShare, in float64 bits, copy the detector's.
	level     atomic.Uint32
	lateShare atomic.Uint64
}

// GetLevel returns the verdict on this process.
func (m *Monitor) GetLevel() Level { return Level(m.level.Load()) }

// GetLateShare returns Detector.GetLateShare.
func (m *Monitor) GetLateShare() float64 { return math.Float64frombits(m.lateShare.Load()) }

// GetStealShare returns the last Sample.StealShare. Only the goroutine that calls Update may call it.
func (m *Monitor) GetStealShare() float64 { return m.steal.share }

// Update adds the CPU time and the steal time to sample, and takes it.
func (m *Monitor) Update(now time.Duration, sample Sample) {
	m.steal.update(now)
	sample.CPUTime, sample.StealShare = threads.ReadCPUTime(), m.steal.share
	m.detector.Update(now, sample)
	if m.hasProbeSucceeded.Swap(false) {
		m.detector.Recover(now)
	}
	if probeCores, isDue := m.detector.StartProbe(now); isDue {
		go func() { m.hasProbeSucceeded.Store(runProbe(probeCores)) }()
	}
	m.level.Store(uint32(m.detector.GetLevel()))
	m.lateShare.Store(math.Float64bits(m.detector.GetLateShare()))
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

package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// saturationLag is the duration of a part. An event loop that takes longer to
	// serve its viewers once never empties its queue.
	saturationLag = 200 * time.Millisecond
	// busyLag counts as a load of 1 when nodes compare their loads. Lag stays low
	// until a node is nearly saturated, so it must act early.
	busyLag = 100 * time.Millisecond
	// Lag counts once lagSampleCount samples in a row have it. A pause, however
	// long, is one sample.
	lagSampleCount = 4
	// Refusing viewers cannot relieve a node that lags with fewer than minViewerLimit.
	minViewerLimit = 50
	// t seconds after it was saturated, a node admits 1 + limitGrowth·t² times
	// the viewers that it had then. After limitMemory it has no such limit.
	limitGrowth = 0.02
	limitMemory = 4 * time.Second
	// maxCPUUtilization is where a node with Limits.HasCPULimit is full.
	maxCPUUtilization = 0.95
	// smoothingWeight is that of each sample in the means of CPU time and viewers.
	smoothingWeight = 0.25

	unlimited = math.MaxInt32
)

// loadEstimator derives a node's load and its limit on viewers from lag, CPU
// time and the stated number of viewers.
type loadEstimator struct {
	limits Limits
	// lagSamples has the newest sample first, and lag is the least of them.
	lagSamples [lagSampleCount]time.Duration
	lag        time.Duration
	// cpuUtilization and meanViewerCount are smoothed alike, so their ratio is the cost of a viewer.
	cpuUtilization, meanViewerCount float64
	// The node had saturatedViewerCount viewers at saturationTime, when it was last saturated.
	saturationTime       time.Duration
	saturatedViewerCount int
}

func (e *loadEstimator) update(now time.Duration, sample Sample) {
	copy(e.lagSamples[1:], e.lagSamples[:])
	e.lagSamples[0] = sample.Lag
	if e.lag = slices.Min(e.lagSamples[:]); e.isSaturated() {
		e.saturationTime, e.saturatedViewerCount = now, sample.ViewerCount
	}
	e.cpuUtilization += smoothingWeight * (sample.CPUUtilization - e.cpuUtilization)
	e.meanViewerCount += smoothingWeight * (float64(sample.ViewerCount) - e.meanViewerCount)
}

func (e *loadEstimator) isSaturated() bool { return e.lag >= saturationLag }

// isLagRising reports whether the two newest samples may be the start of saturation.
func (e *loadEstimator) isLagRising() bool {
	return min(e.lagSamples[0], e.lagSamples[1]) >= busyLag
}

func (e *loadEstimator) lagLoad() float64 { return float64(e.lag) / float64(saturationLag) }

// measure returns the load of the node with viewerCount viewers.
func (e *loadEstimator) measure(viewerCount int) float64 {
	load := max(float64(e.lag)/float64(busyLag), e.cpuUtilization/maxCPUUtilization)
	if e.limits.Viewers > 0 {
		load = max(load, float64(viewerCount)/float64(e.limits.Viewers))
	}
	return load
}

// findViewerLimit returns the number of viewers at which the node is known to be full.
func (e *loadEstimator) findViewerLimit(now time.Duration) int {
	limit := unlimited
	if e.limits.Viewers > 0 {
		limit = e.limits.Viewers
	}
	if elapsed := now - e.saturationTime; elapsed < limitMemory {
		growth := 1 + limitGrowth*elapsed.Seconds()*elapsed.Seconds()
		limit = min(limit, max(minViewerLimit, int(growth*float64(e.saturatedViewerCount))))
	}
	// Fixed costs inflate the cost of a viewer at a low utilization.
	if e.limits.HasCPULimit && e.cpuUtilization >= handoverLoad {
		limit = min(limit, max(minViewerLimit, int(e.meanViewerCount*maxCPUUtilization/e.cpuUtilization)))
	}
	return limit
}

// estimateCapacity extrapolates the number of viewers at a load of 1.
func (e *loadEstimator) estimateCapacity() float64 {
	measured := max(e.lagLoad(), e.cpuUtilization/maxCPUUtilization)
	return min(unlimited, max(e.meanViewerCount, minViewerLimit)/measured)
}

package admission

import (
	"math"
	"time"
)

const (
	// partDuration is the period of an event loop's work. A loop whose lag exceeds
	// it sends video more slowly than it arrives.
	partDuration = 200 * time.Millisecond
	// Utilization is the mean of sampleCount samples, which spans the usual keyframe
	// interval. Lag counts once lagSampleCount samples in a row have it. A pause,
	// however long, spoils at most three samples.
	sampleCount    = 5
	lagSampleCount = 4
	// A node is full at maxLoopUtilization. One whose CPUUtilization is below
	// contentionRatio times that of its loop is waiting for processors. Its supply
	// varies and its other work does not show, so it is full at contendedUtilization.
	maxLoopUtilization   = 0.97
	contendedUtilization = 0.85
	contentionRatio      = 0.9
	// A node is saturated if it is full and has saturatedLag. busyLag counts as a
	// load of 1 when nodes compare their loads.
	saturatedLag = 150 * time.Millisecond
	busyLag      = 100 * time.Millisecond
	// For backlogTime after a node has turned a join away, refused viewers are waiting
	// to return. It admits them into backlogGain of its spare capacity at a time,
	// so that one idle moment does not let in more than it can serve.
	backlogTime = 3 * time.Second
	backlogGain = 0.2
	// Refusing viewers cannot relieve a node that has fewer than minViewerLimit.
	minViewerLimit = 50
	// maxCPUUtilization is where a node with Limits.HasCPULimit is full.
	maxCPUUtilization = 0.95
	// smoothingWeight is that of each sample in the means of CPU time and viewers.
	smoothingWeight = 0.15

	unlimited = math.MaxInt32
)

// loopLoad is the state of a node's busiest event loop.
type loopLoad struct {
	lag                      time.Duration
	utilization, viewerCount float64
}

// loadEstimator derives a node's load and its limit on viewers from its event
// loops, its CPU time and its stated number of viewers. It remembers nothing
// for more than a few seconds, so no fault outlasts its cause.
type loadEstimator struct {
	limits Limits
	// samples has the newest first, and loopLoad summarizes them.
	samples [sampleCount]loopLoad
	loopLoad
	// cpuUtilization and meanViewerCount are smoothed alike, so their ratio is the cost of a viewer.
	cpuUtilization, meanViewerCount float64
	machine                         Machine
}

// update counts viewers by weightedViewerCount, so every limit is the number that fit with whole parts.
func (e *loadEstimator) update(sample Sample, weightedViewerCount float64) {
	copy(e.samples[1:], e.samples[:])
	e.samples[0] = loopLoad{sample.Lag, min(1, max(sample.LoopUtilization, float64(sample.Lag)/float64(partDuration))), weightedViewerCount}
	e.loopLoad = loopLoad{lag: sample.Lag}
	for index, recent := range e.samples {
		e.viewerCount += recent.viewerCount / sampleCount
		if e.utilization += recent.utilization / sampleCount; index < lagSampleCount {
			e.lag = min(e.lag, recent.lag)
		}
	}
	e.cpuUtilization += smoothingWeight * (sample.CPUUtilization - e.cpuUtilization)
	e.machine.ID = sample.Machine.ID
	e.machine.Utilization += smoothingWeight * (sample.Machine.Utilization - e.machine.Utilization)
	e.meanViewerCount += smoothingWeight * (weightedViewerCount - e.meanViewerCount)
}

// measureLoop returns the loop's utilization as a share of that at which the node is full.
func (e *loadEstimator) measureLoop() float64 {
	if e.cpuUtilization < contentionRatio*e.utilization {
		return e.utilization / contendedUtilization
	}
	return e.utilization / maxLoopUtilization
}

// measureProcessors returns the higher of the loop's and the process's utilization, each as a share of its limit.
func (e *loadEstimator) measureProcessors() float64 {
	return max(e.measureLoop(), e.cpuUtilization/maxCPUUtilization)
}

func (e *loadEstimator) isSaturated() bool {
	return e.lag >= saturatedLag && e.measureLoop() >= 1
}

// isLagRising reports whether the two newest samples may be the start of saturation.
func (e *loadEstimator) isLagRising() bool {
	return min(e.samples[0].lag, e.samples[1].lag) >= busyLag
}

// estimateOverload returns the CPU time that a saturated node needs, as a multiple of what it gets.
func (e *loadEstimator) estimateOverload() float64 {
	return max(1, float64(e.lag)/float64(partDuration))
}

// measure returns the load of the node with viewerCount viewers.
func (e *loadEstimator) measure(viewerCount int) float64 {
	load := max(float64(e.lag)/float64(busyLag), e.measureProcessors())
	if e.limits.Viewers > 0 {
		load = max(load, float64(viewerCount)/float64(e.limits.Viewers))
	}
	return load
}

// findViewerLimit returns the number of viewers at which the node is full.
func (e *loadEstimator) findViewerLimit(hasBacklog bool) int {
	// Joins, pauses and channels inflate the cost of a viewer, so it is extrapolated only near the limit.
	limit := float64(unlimited)
	if hasBacklog || e.measureLoop() >= maxOfferedLoad {
		limit = min(limit, max(minViewerLimit, e.viewerCount)/e.measureLoop())
	}
	if e.limits.HasCPULimit && (e.cpuUtilization >= maxCPUUtilization || hasBacklog && e.cpuUtilization >= maxOfferedLoad) {
		limit = min(limit, e.meanViewerCount*maxCPUUtilization/e.cpuUtilization)
	}
	if e.isSaturated() {
		limit = 0
	} else if hasBacklog {
		limit = min(limit, e.viewerCount+backlogGain*(limit-e.viewerCount))
	}
	if limit = max(minViewerLimit, limit); e.limits.Viewers > 0 {
		limit = min(limit, float64(e.limits.Viewers))
	}
	return int(limit)
}

// estimateCapacity extrapolates the number of viewers that would keep the node's processors busy.
func (e *loadEstimator) estimateCapacity() float64 {
	return min(unlimited, max(e.viewerCount, minViewerLimit)/e.measureProcessors())
}

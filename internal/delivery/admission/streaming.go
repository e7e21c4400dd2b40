package admission

import "time"

// MaxWriteInterval is the WriteInterval of a node that sends only whole parts.
const MaxWriteInterval = partDuration

const (
	// frameInterval is the usual time between two writes to a viewer that gets single frames.
	frameInterval = time.Second / 30
	// singleFrameCost is the CPU time of such a viewer, as a multiple of one that gets whole parts.
	singleFrameCost = 2.0
	// The write interval grows by lengthenStep in each Interval above lengthenLoad, which
	// players can follow without a stall. It falls by shortenStep in each one below shortenLoad.
	lengthenLoad = 0.85
	lengthenStep = 20 * time.Millisecond
	shortenLoad  = 0.8
	shortenStep  = 8 * time.Millisecond
)

// weighViewers returns the number of viewers with whole parts that cost as much as those of sample.
// A streaming viewer's further cost is proportional to its further writes.
func weighViewers(sample Sample, writeInterval time.Duration) float64 {
	countFurtherWrites := func(interval time.Duration) float64 { return float64(partDuration)/float64(interval) - 1 }
	furtherCost := (singleFrameCost - 1) * countFurtherWrites(max(writeInterval, frameInterval)) / countFurtherWrites(frameInterval)
	return float64(sample.ViewerCount) + furtherCost*float64(min(sample.StreamingViewerCount, sample.ViewerCount))
}

// updateWriteInterval gives up the delay of streaming viewers before the node becomes full.
// The load of other programs does not count, since longer chunks would hardly lower it.
func (c *Controller) updateWriteInterval(sample Sample) {
	switch load := c.load.measureProcessors(); {
	case c.egress.displacedChunkViewers > 0:
		c.writeInterval = min(MaxWriteInterval, max(frameInterval, c.writeInterval)+lengthenStep)
	case load < shortenLoad && c.reduction == 0:
		c.writeInterval = max(0, c.writeInterval-shortenStep)
	case load < lengthenLoad || sample.StreamingViewerCount == 0 || sample.ViewerCount < minViewerLimit:
	case c.load.isLagRising():
		c.writeInterval = MaxWriteInterval
	default:
		c.writeInterval = min(MaxWriteInterval, max(frameInterval, c.writeInterval)+lengthenStep)
	}
}

// WriteInterval returns the least time between two writes of chunks to one viewer.
func (c *Controller) WriteInterval() time.Duration { return c.writeInterval }

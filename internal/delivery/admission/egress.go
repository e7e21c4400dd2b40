package admission

import (
	"math"
	"time"
)

// NoMaxBitrate is the MaxBitrate of a node that withholds no rendition.
const NoMaxBitrate = math.MaxInt32

const (
	// maxEgressUtilization leaves room for framing, keyframes and the backlog of joins.
	maxEgressUtilization = 0.93
	// A withheld rendition returns once it would leave the egress at raiseUtilization,
	// and viewers have had raiseDelay to follow the last change.
	raiseUtilization = 0.8
	raiseDelay       = 3 * time.Second
	// chunkOverheadBitrate is what the headers of a viewer's chunks add to those of its parts, in bit/s.
	chunkOverheadBitrate = 63_000
	// Chunks end if they would exceed the capacity, and return once they would leave the egress at chunkReturnUtilization.
	chunkReturnUtilization = 0.96
)

// Audience is the viewers of one channel, or of several with the same ladder.
type Audience struct {
	// Bitrates are in bit/s, audio included, highest first.
	Bitrates []int
	// ViewerCounts has the number of viewers that request each of Bitrates.
	ViewerCounts []int
	// ReservedBitrate, for viewers without video, is that of their channel's lowest rendition. The
	// node's own congestion may have taken their video, and they return to it without a join.
	ReservedBitrate int
}

// selectRendition returns the index of the best rendition that maxBitrate allows.
func (a Audience) selectRendition(maxBitrate int) (index int) {
	for index < len(a.Bitrates)-1 && a.Bitrates[index] > maxBitrate {
		index++
	}
	return index
}

// egressAllocator keeps a node's egress within its capacity by withholding the
// highest renditions of all channels alike.
type egressAllocator struct {
	// capacity is in bit/s, or 0 if there is no limit.
	capacity   float64
	maxBitrate int
	changeTime time.Duration
	// load is the share of the usable capacity that the viewerCount viewers of the audiences
	// would take with no rendition withheld, and minLoad with the lowest rendition each.
	load, minLoad float64
	viewerCount   int
	// displacedChunkViewers, unless 0, is the number of viewers whose chunk headers did not fit.
	displacedChunkViewers int
}

func (a *egressAllocator) update(now time.Duration, audiences []Audience, streamingViewerCount int) {
	if a.capacity == 0 {
		*a = egressAllocator{maxBitrate: NoMaxBitrate, changeTime: never}
		return
	}
	usable := maxEgressUtilization * a.capacity
	a.minLoad, a.viewerCount = 0, 0
	for _, audience := range audiences {
		for _, count := range audience.ViewerCounts {
			a.minLoad += float64(count) * float64(max(audience.Bitrates[len(audience.Bitrates)-1], audience.ReservedBitrate)) / usable
			a.viewerCount += count
		}
	}
	a.load = max(a.predictEgress(audiences, NoMaxBitrate)/usable, a.minLoad)
	if a.predictEgress(audiences, a.maxBitrate) > usable {
		a.setMaxBitrate(now, a.findMaxBitrate(audiences, usable))
	} else if a.maxBitrate != NoMaxBitrate && now-a.changeTime >= raiseDelay {
		a.setMaxBitrate(now, max(a.maxBitrate, a.findMaxBitrate(audiences, raiseUtilization*a.capacity)))
	}
	egress := a.predictEgress(audiences, a.maxBitrate)
	if egress+float64(streamingViewerCount)*chunkOverheadBitrate > a.capacity {
		a.displacedChunkViewers = max(a.displacedChunkViewers, streamingViewerCount)
	} else if egress+float64(min(a.displacedChunkViewers, a.viewerCount))*chunkOverheadBitrate <= chunkReturnUtilization*a.capacity {
		a.displacedChunkViewers = 0
	}
}

// ExpectBitrate takes the lowest bitrate of the channel of the next join. It limits a crowd that arrives before any viewer is sampled.
func (c *Controller) ExpectBitrate(bitrate int) {
	if a := &c.egress; a.capacity > 0 && a.viewerCount == 0 && bitrate > 0 {
		a.minLoad, a.viewerCount = float64(bitrate)/(maxEgressUtilization*a.capacity), 1
	}
}

func (a *egressAllocator) setMaxBitrate(now time.Duration, maxBitrate int) {
	if maxBitrate != a.maxBitrate {
		a.maxBitrate, a.changeTime = maxBitrate, now
	}
}

// predictEgress returns the egress in bit/s under maxBitrate. A viewer of the best
// rendition that is offered now would take a better one. Any other has a slow last mile.
func (a *egressAllocator) predictEgress(audiences []Audience, maxBitrate int) (egress float64) {
	for _, audience := range audiences {
		offered, best := audience.selectRendition(a.maxBitrate), audience.selectRendition(maxBitrate)
		for index, viewerCount := range audience.ViewerCounts {
			if index <= offered || index < best {
				index = best
			}
			egress += float64(viewerCount) * float64(audience.Bitrates[index])
		}
	}
	return egress
}

// findMaxBitrate returns the highest limit that keeps the egress within budget, or 0.
func (a *egressAllocator) findMaxBitrate(audiences []Audience, budget float64) int {
	if a.predictEgress(audiences, NoMaxBitrate) <= budget {
		return NoMaxBitrate
	}
	// The limit lies between two renditions, so a measured bitrate that varies a little stays on its side.
	const step = 1.1
	maxBitrate := 0
	for _, audience := range audiences {
		maxBitrate = max(maxBitrate, audience.Bitrates[0])
	}
	for maxBitrate > 0 && a.predictEgress(audiences, maxBitrate) > budget {
		maxBitrate = int(float64(maxBitrate) / step)
	}
	return maxBitrate
}

// viewerLimit returns the number of viewers that fit at the lowest renditions, and at least 1.
func (a *egressAllocator) viewerLimit() int { return max(1, extrapolate(a.viewerCount, a.minLoad)) }

// extrapolate returns the number of viewers at a load of 1, given that viewerCount cause load.
func extrapolate(viewerCount int, load float64) int {
	if load == 0 || viewerCount == 0 {
		return unlimited
	}
	return int(min(unlimited, float64(viewerCount)/load))
}

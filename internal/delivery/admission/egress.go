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
)

// Audience is the viewers of one channel, or of several with the same ladder.
type Audience struct {
	// Bitrates are in bit/s, audio included, highest first.
	Bitrates []int
	// ViewerCounts has the number of viewers that request each of Bitrates.
	ViewerCounts []int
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
	// load is the share of the usable capacity that viewerCount viewers would take
	// with no rendition withheld, and minLoad with all but the lowest.
	load, minLoad float64
	viewerCount   int
}

func (a *egressAllocator) update(now time.Duration, audiences []Audience, viewerCount int) {
	if a.capacity == 0 {
		*a = egressAllocator{maxBitrate: NoMaxBitrate, changeTime: never}
		return
	}
	usable := maxEgressUtilization * a.capacity
	a.load, a.minLoad, a.viewerCount = a.predictEgress(audiences, NoMaxBitrate)/usable, a.predictEgress(audiences, 0)/usable, viewerCount
	if a.predictEgress(audiences, a.maxBitrate) > usable {
		a.setMaxBitrate(now, a.findMaxBitrate(audiences, usable))
	} else if a.maxBitrate != NoMaxBitrate && now-a.changeTime >= raiseDelay {
		a.setMaxBitrate(now, max(a.maxBitrate, a.findMaxBitrate(audiences, raiseUtilization*a.capacity)))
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

// viewerLimit returns the number of viewers that fit at the lowest renditions.
func (a *egressAllocator) viewerLimit() int { return extrapolate(a.viewerCount, a.minLoad) }

// extrapolate returns the number of viewers at a load of 1, given that viewerCount cause load.
func extrapolate(viewerCount int, load float64) int {
	if load == 0 || viewerCount == 0 {
		return unlimited
	}
	return int(min(unlimited, float64(viewerCount)/load))
}

package adaptation

import (
	"cmp"
	"math"
	"time"
)

// A path shows its capacity only while it is busy. A probe therefore pads the response to a bitrate
// that rises until a queue forms. It rises slowly, since the queue grows for a round trip before it shows.

const (
	// A probe starts at probeStartRatio times the response's bitrate, or at minProbeShare of the next
	// rendition's if the last probe has not ended below that. It grows by the factor e in probeRoundTrips, within 1 to 2
	// minProbeTimeConstant, up to probeOvershoot times what it has to prove.
	probeStartRatio      = 1.2
	minProbeShare        = 0.4
	probeRoundTrips      = 9
	minProbeTimeConstant = 500 * time.Millisecond
	probeOvershoot       = 1.2
	maxProbeDuration     = 4 * time.Second
	// A probe proves the highest mean delivery rate of any two consecutive checkpointInterval.
	checkpointInterval = 200 * time.Millisecond
	// A rendition needs upHeadroom times its bitrate. The lowest is better than none, and needs only lowestHeadroom.
	upHeadroom     = 1.15
	lowestHeadroom = 0.8
	// A probe ends at maxProbeLag, or after a further round trip while a loss is repaired.
	maxProbeLag = 50 * time.Millisecond
	// The interval between probes doubles from minProbeInterval to maxProbeInterval. Without video it is minProbeInterval.
	minProbeInterval = time.Second
	maxProbeInterval = 3 * time.Second
	// Each switch costs switchCost of a credit that grows with time, up to maxCredit. A step up needs
	// that credit, unless the path has spareRatio times the top bitrate, so that it will not be undone.
	switchCost = 16 * time.Second
	maxCredit  = time.Minute
	spareRatio = 3.0
	// maxPaddingBurst bounds the padding of one write, as time at the probe's bitrate.
	maxPaddingBurst = 50 * time.Millisecond
)

// checkpoint is what the path had delivered at a time.
type checkpoint struct {
	time           time.Duration
	deliveredBytes int64
}

type probe struct {
	// bitrate is 0 unless a probe is running. By the last sample, the response should have written dueBytes.
	bitrate, dueBytes float64
	startTime         time.Duration
	// checkpoints are the last two, newest first.
	checkpoints   [2]checkpoint
	provenBitrate float64

	// freeCount probes need no credit, because they correct a join or a return from audio only.
	freeCount int
	// isRecovering is true after a step down.
	isRecovering bool

	nextTime, interval time.Duration
	// The credit at any time is the time since creditTime.
	creditTime time.Duration
}

func newProbe(now time.Duration) probe {
	return probe{nextTime: now + minProbeInterval, interval: minProbeInterval, creditTime: now}
}

func (p *probe) observeStepDown(now time.Duration) {
	p.bitrate, p.provenBitrate, p.interval, p.nextTime = 0, 0, minProbeInterval, now+minProbeInterval
	p.freeCount, p.isRecovering = 0, true
}

func (p *probe) chargeSwitch(now time.Duration) {
	p.creditTime = min(max(p.creditTime, now-maxCredit), now) + switchCost
}

// measureDelivery raises provenBitrate to the rate since the older checkpoint.
func (p *probe) measureDelivery(now time.Duration, deliveredBytes int64) {
	if older := p.checkpoints[1]; now-older.time >= 3*checkpointInterval/2 {
		p.provenBitrate = max(p.provenBitrate, transfer{float64(deliveredBytes - older.deliveredBytes), now - older.time}.getBitrate())
	}
	if now-p.checkpoints[0].time >= checkpointInterval {
		p.checkpoints = [2]checkpoint{{now, deliveredBytes}, p.checkpoints[0]}
	}
}

// getRequiredBitrate returns what a probe must prove for a step up to rendition.
func (l *Ladder) getRequiredBitrate(rendition int) float64 {
	if rendition == l.findLowest() {
		return lowestHeadroom * l[rendition]
	}
	return upHeadroom * l[rendition]
}

// updateProbe takes the interval since the previous sample.
func (c *Controller) updateProbe(now, interval time.Duration, ladder *Ladder, video Video, lag time.Duration) {
	p, higher := &c.probe, ladder.findHigher(c.rendition)
	mayStepUp := video.Rendition == AudioOnly || ladder[video.Rendition] == 0 || now-p.creditTime >= switchCost || p.freeCount > 0
	if p.bitrate == 0 {
		// Without credit, the first probes look for a path that has recovered from a collapse.
		isUseful := mayStepUp || p.isRecovering && p.interval < maxProbeInterval
		// A path that the video itself keeps busy has shown its capacity, and has no room for a queue.
		if capacity := c.path.getCapacity(now); capacity > 0 && capacity < upHeadroom*upHeadroom*video.Bitrate && video.Rendition != AudioOnly {
			return
		}
		if now >= p.nextTime && higher >= 0 && c.rendition == video.Rendition && !c.path.isBusy() && lag <= maxProbeLag && isUseful {
			start := checkpoint{now + c.path.getBaseRoundTrip(), c.path.WrittenBytes}
			p.bitrate, p.dueBytes = max(probeStartRatio*video.Bitrate, min(minProbeShare*ladder[higher], cmp.Or(p.provenBitrate, math.Inf(1)))), float64(c.path.WrittenBytes)
			p.startTime, p.checkpoints, p.provenBitrate = now, [2]checkpoint{start, start}, 0
		}
		return
	}
	p.measureDelivery(now, c.path.DeliveredBytes)
	top, maxLag := ladder.selectRendition(math.Inf(1)), maxProbeLag
	if higher < 0 {
		c.finishProbe(now, ladder, false)
		return
	}
	if c.rendition == AudioOnly && now-p.startTime >= minProbeInterval && p.provenBitrate >= ladder.getRequiredBitrate(higher) && higher != top {
		c.rendition, p.freeCount = higher, 2 // The picture returns while the probe continues, but its backlog may end that.
	}
	goal := ladder.getRequiredBitrate(top)
	if !mayStepUp {
		goal = spareRatio * ladder[top]
	}
	if c.path.IsRecovering {
		maxLag += c.path.getBaseRoundTrip()
	} else if c.path.queueDelay <= maxProbeLag {
		timeConstant := min(max(probeRoundTrips*c.path.getBaseRoundTrip(), minProbeTimeConstant), 2*minProbeTimeConstant)
		p.bitrate = min(p.bitrate*math.Exp(interval.Seconds()/timeConstant.Seconds()), probeOvershoot*goal)
	}
	p.dueBytes = min(p.dueBytes+p.bitrate/8*interval.Seconds(), float64(c.path.WrittenBytes)+p.bitrate/8*maxPaddingBurst.Seconds())
	isFull := c.path.queueDelay > maxLag && c.path.busyTime == now && c.path.getCapacity(now) < p.bitrate || lag > 5*maxProbeLag
	if isFull || p.provenBitrate >= goal || now-p.startTime > maxProbeDuration {
		c.finishProbe(now, ladder, mayStepUp || p.provenBitrate >= goal)
	}
}

func (c *Controller) finishProbe(now time.Duration, ladder *Ladder, mayStepUp bool) {
	p := &c.probe
	for higher := ladder.findHigher(c.rendition); mayStepUp && higher >= 0 && p.provenBitrate >= ladder.getRequiredBitrate(higher); higher = ladder.findHigher(higher) {
		c.rendition = higher
	}
	p.freeCount = max(0, p.freeCount-1)
	if p.bitrate, p.interval = 0, min(2*p.interval, maxProbeInterval); c.rendition == AudioOnly {
		p.interval = minProbeInterval
	}
	p.nextTime = now + p.interval
}

// IsProbing reports whether the caller should sample the connection often, even if it has no media to write.
func (c *Controller) IsProbing() bool { return c.probe.bitrate > 0 }

// GetPadding returns the bytes that should follow the writtenBytes that the response has written after the last sample.
func (c *Controller) GetPadding(writtenBytes int) int {
	if c.join != nil {
		return max(0, c.getJoinWindow()-writtenBytes)
	}
	if c.probe.bitrate == 0 || c.path.queueDelay > maxProbeLag {
		return 0
	}
	return max(0, int(c.probe.dueBytes)-int(c.path.WrittenBytes)-writtenBytes)
}

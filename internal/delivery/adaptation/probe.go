package adaptation

import "time"

// A path shows its capacity only while it is busy. A probe therefore pads the response
// to the bitrate of one higher rendition after another, and stops when a queue forms.

const (
	// Each stage of a probe lasts for stageDuration, at upHeadroom times its rendition's
	// bitrate. The lowest rendition is better than none, and needs only lowestHeadroom.
	stageDuration  = 800 * time.Millisecond
	upHeadroom     = 1.35
	lowestHeadroom = 0.85
	// A probe has failed at maxProbeLag.
	maxProbeLag = 50 * time.Millisecond
	// The interval between probes doubles from minProbeInterval to maxProbeInterval. Without video it is minProbeInterval.
	minProbeInterval = time.Second
	maxProbeInterval = 4 * time.Second
	// Each switch costs switchCost of a credit that grows with time, up to maxCredit. A step up needs
	// that credit, unless the path has spareRatio times the top bitrate, so that it will not be undone.
	switchCost = 16 * time.Second
	maxCredit  = time.Minute
	spareRatio = 3.0
	// A stage that has sent less than minProbeShare of its bitrate, for lack of writes, proves nothing.
	minProbeShare = 0.75
	// maxPaddingBurst bounds the padding of one write, as time at the probe's bitrate.
	maxPaddingBurst = 50 * time.Millisecond
)

// spareStage is the stage after the top rendition's.
const spareStage = -1

type probe struct {
	// bitrate is 0 unless a stage is running. That tests the rendition stage, since startTime and startBytes.
	bitrate    float64
	stage      int
	startTime  time.Duration
	startBytes int64
	// proven is the best rendition that this probe has found room for, and provenBitrate the rate of its stage.
	proven        int
	provenBitrate float64

	// followsJoin is true until the first probe after a join ends. That probe corrects the join, and needs no credit.
	followsJoin bool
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
	p.followsJoin, p.isRecovering = false, true
}

func (p *probe) chargeSwitch(now time.Duration) {
	p.creditTime = min(max(p.creditTime, now-maxCredit), now) + switchCost
}

func (c *Controller) updateProbe(now time.Duration, ladder *Ladder, video Video, lag time.Duration) {
	p := &c.probe
	mayStepUp := video.Rendition == AudioOnly || ladder[video.Rendition] == 0 || now-p.creditTime >= switchCost
	switch {
	case p.bitrate == 0:
		higher := ladder.findHigher(c.rendition)
		// Without credit, the first probes look for an error of the join, or for a path that has recovered from a collapse.
		isUseful := mayStepUp || p.followsJoin || p.isRecovering && p.interval < maxProbeInterval
		if now < p.nextTime || higher < 0 || c.rendition != video.Rendition || c.path.isBusy() || lag > maxProbeLag || !isUseful {
			return
		}
		p.proven, p.provenBitrate = c.rendition, 0
		c.startStage(now, ladder, higher)
	case c.path.queueDelay > maxProbeLag && c.path.busyTime == now && c.path.getCapacity(now) < p.bitrate || lag > 5*maxProbeLag:
		c.finishProbe(now, mayStepUp)
	case now-p.startTime < stageDuration || c.path.queueDelay > maxProbeLag:
	case 8*float64(c.path.WrittenBytes-p.startBytes) < minProbeShare*p.bitrate*(now-p.startTime).Seconds():
		c.finishProbe(now, mayStepUp)
	case p.stage == spareStage:
		c.finishProbe(now, true)
	default:
		if p.proven, p.provenBitrate = p.stage, p.bitrate; ladder.findHigher(p.stage) < 0 && (mayStepUp || !p.isRecovering) {
			c.finishProbe(now, mayStepUp)
		} else {
			c.startStage(now, ladder, ladder.findHigher(p.stage))
		}
	}
}

func (c *Controller) startStage(now time.Duration, ladder *Ladder, stage int) {
	p := &c.probe
	switch p.stage, p.startTime, p.startBytes = stage, now, c.path.WrittenBytes; stage {
	case spareStage:
		p.bitrate = p.bitrate / upHeadroom * spareRatio
	case ladder.findLowest():
		p.bitrate = lowestHeadroom * ladder[stage]
	default:
		p.bitrate = upHeadroom * ladder[stage]
	}
}

func (c *Controller) finishProbe(now time.Duration, mayStepUp bool) {
	p := &c.probe
	if mayStepUp || p.followsJoin {
		c.rendition = p.proven
	}
	p.followsJoin = false
	if p.bitrate, p.interval = 0, min(2*p.interval, maxProbeInterval); c.rendition == AudioOnly {
		p.interval = minProbeInterval
	}
	p.nextTime = now + p.interval
}

// IsProbing reports whether the caller should sample the connection often, even if it has no media to write.
func (c *Controller) IsProbing() bool { return c.probe.bitrate > 0 }

// GetPadding returns the bytes that should follow the writtenBytes that the response has written after the last sample.
func (c *Controller) GetPadding(now time.Duration, writtenBytes int) int {
	p := &c.probe
	if c.join != nil {
		return max(0, c.getJoinWindow()-writtenBytes)
	}
	if p.bitrate == 0 || c.path.queueDelay > maxProbeLag {
		return 0
	}
	due := p.bitrate / 8 * (now - p.startTime).Seconds()
	return max(0, int(min(due-float64(c.path.WrittenBytes-p.startBytes), p.bitrate/8*maxPaddingBurst.Seconds()))-writtenBytes)
}

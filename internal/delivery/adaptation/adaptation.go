// Package adaptation chooses the rendition of one push response from what its
// connection delivers, and keeps the connection's queue short.
//
// It has no I/O or clock: each method takes the time since an arbitrary origin.
// Before each write, the caller passes a Sample of the socket to Update, and the socket
// to TuneSocket. It applies the Decision, writes video as far as GetWindow allows, and then adds
// the bytes of GetPadding.
package adaptation

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// AudioOnly is the rendition of a response without video. It is below every other.
const AudioOnly = media.MaxRenditions

const never = time.Duration(math.MinInt64 / 2)

const (
	// maxQueueDelay is the data, beyond a round trip's, that a response commits to its connection.
	maxQueueDelay = 60 * time.Millisecond
	// minSteadyWindow is one TLS record of a steady path, in bytes. At a low bitrate, a part's
	// audio would otherwise fill the window, and its video would need a second write.
	minSteadyWindow = 4 << 10
	// A rendition is too high once a busy path has fallen behind its bitrate by maxDeficit and half a round trip, which a
	// retransmission can cost, over at least minShortfall.
	// It also is if video is maxSteadyLag late and the path has no downHeadroom to catch up.
	maxDeficit   = 90 * time.Millisecond
	minShortfall = 200 * time.Millisecond
	maxSteadyLag = 400 * time.Millisecond
	downHeadroom = 1.15
	// A player absorbs minRewindLag in its buffer, and up to maxLag by playing more slowly.
	minRewindLag = 250 * time.Millisecond
	maxLag       = 700 * time.Millisecond
	// No player waits for video that is older than maxAge, unless the path catches up at catchUpRatio times its bitrate.
	catchUpRatio = 2
	maxAge       = 1200 * time.Millisecond
	// keyframeDuration is the usual size of a keyframe beyond that of another frame, as time at the bitrate.
	keyframeDuration = 100 * time.Millisecond
	// The lowest rendition is given up below audioOnlyRatio of its bitrate.
	audioOnlyRatio = 0.7
	// shortfallMemory lasts until a response that has lost its video is counted as audio only.
	shortfallMemory = 2 * time.Second
	// A step down is likely for constraintMemory after a path has left bytes undelivered at under constraintRatio times the top bitrate.
	constraintRatio  = 4
	constraintMemory = 20 * time.Second
	// absenceTimeout is how long a response waits for an absent lowest rendition before it steps up without a measured capacity.
	absenceTimeout = 4 * time.Second
)

// Ladder has the bit/s that each rendition takes on the connection, audio included. It is 0 for one that the viewer cannot get.
type Ladder [media.MaxRenditions]float64

// selectRendition returns the best rendition that bitrate carries, or else the lowest, or AudioOnly if there is none.
func (l *Ladder) selectRendition(bitrate float64) int {
	selected := AudioOnly
	for rendition, needed := range l {
		if needed > 0 {
			if selected = rendition; needed <= bitrate {
				break
			}
		}
	}
	return selected
}

func (l *Ladder) findLowest() int { return l.selectRendition(0) }

// findHigher returns the next rendition above rendition, or -1.
func (l *Ladder) findHigher(rendition int) int {
	for rendition--; rendition >= 0 && l[rendition] == 0; rendition-- {
	}
	return rendition
}

// Video is the position of a response.
type Video struct {
	// Rendition is the one that is being sent, at Bitrate on the connection. It can be
	// other than that of the last Decision: until a keyframe, or while that is unavailable.
	Rendition int
	Bitrate   float64
	// Backlog is how long the oldest unsent frame has waited, at most since the last Rewind.
	Backlog time.Duration
	// Age is the time since that frame was captured.
	Age time.Duration
	// SinceKeyframe is the media that has been sent from the last keyframe on.
	SinceKeyframe, KeyframeInterval time.Duration
}

// Method is the way in which a response gets to another rendition.
type Method uint8

const (
	// AtKeyframe continues the present rendition until the other has a keyframe.
	AtKeyframe Method = iota
	// Rewind continues at once, with the other rendition's previous keyframe.
	Rewind
	// Skip drops the unsent video before the newest keyframe, if there is any.
	Skip
)

// Decision is the rendition that a response should carry.
type Decision struct {
	Rendition int
	Method    Method
}

// Controller makes the decisions of one response.
type Controller struct {
	path      path
	rendition int
	// join is nil once the path is measured.
	join *join
	// deficit is the time by which the path has fallen behind the rendition during shortfall.
	deficit   time.Duration
	shortfall transfer
	probe     probe
	// shortTime is when the path last fell behind the lowest rendition, which had lowestBitrate at the last Update.
	shortTime     time.Duration
	lowestBitrate float64
	// constrainedTime is when the path was last the limit. Being busy is not enough, since the backlog of a join makes any path busy.
	constrainedTime time.Duration
	tuning          tuning
	// isResuming is true before the first Update of a response that starts on the viewer's own choice.
	isResuming bool
	keyframes  keyframeLimits
}

// New returns the Controller of a response that starts with rendition. isJoin is true if the viewer is not playing yet.
func New(now time.Duration, sample Sample, rendition int, isJoin bool) *Controller {
	c := &Controller{path: newPath(now, sample), rendition: rendition, probe: newProbe(now), shortTime: never, constrainedTime: never}
	if isJoin {
		c.join = &join{startTime: now, startBytes: sample.WrittenBytes}
	} else {
		c.probe.isRecovering, c.isResuming = true, true
		c.path.slowStartEnd = now + slowStartRoundTrips*sample.RoundTrip
	}
	return c
}

// Update takes the state of the connection and of the response.
func (c *Controller) Update(now time.Duration, sample Sample, ladder *Ladder, video Video) Decision {
	interval := now - c.path.sampleTime
	busy := c.path.update(now, sample, c.join == nil && video.Backlog > maxSampleInterval)
	if busy.duration > 0 && c.path.writeCount > 0 && c.path.recent.getBitrate() < constraintRatio*slices.Max(ladder[:]) {
		c.constrainedTime = now
	}
	if c.join != nil {
		return c.updateJoin(now, ladder)
	}
	if c.isResuming {
		c.isResuming = false
		c.tuning.limitBacklog(now, ladder, video)
	}
	if now < c.keyframes.expiry {
		ladder, video = c.applyKeyframeLimits(now, *ladder, video)
	}
	lag := video.Backlog + c.path.queueDelay
	c.updateDeficit(busy, video.Bitrate)
	c.takeNewRendition(ladder)
	if video.Rendition != AudioOnly {
		c.stepDown(now, ladder, video, lag)
	}
	c.updateProbe(now, interval, ladder, video, lag)
	return c.selectMethod(now, ladder, video, lag)
}

// updateDeficit is a cumulative sum that finds the time at which the path fell below bitrate, and its rate since then.
func (c *Controller) updateDeficit(busy transfer, bitrate float64) {
	c.shortfall.add(busy)
	if c.deficit += busy.duration - time.Duration(8*busy.bytes/bitrate*float64(time.Second)); c.deficit <= 0 || !c.path.isBusy() {
		c.deficit, c.shortfall = 0, transfer{}
	}
}

// adoptShortfall forgets the capacity from before the shortfall.
func (c *Controller) adoptShortfall() {
	c.path.recent = transfer{}
	c.path.addRecent(c.shortfall)
	c.deficit, c.shortfall = 0, transfer{}
}

func (c *Controller) stepDown(now time.Duration, ladder *Ladder, video Video, lag time.Duration) {
	hasDeficit := c.deficit > maxDeficit+c.path.getBaseRoundTrip()/2 && c.shortfall.duration >= minShortfall
	if hasDeficit {
		c.adoptShortfall()
	}
	capacity, lowest := c.path.getCapacity(now), ladder.findLowest()
	switch {
	case c.rendition > video.Rendition && lag < jitterTolerance && (capacity == 0 || capacity > upHeadroom*video.Bitrate):
		c.rendition = video.Rendition // The path has recovered before the keyframe.
	case capacity == 0 || lowest == AudioOnly:
	case c.rendition > video.Rendition && c.rendition != AudioOnly:
		// The measurement continues until the keyframe.
		c.rendition = ladder.selectRendition(min(capacity/downHeadroom, video.Bitrate-1))
	case video.Rendition >= lowest:
		if hasDeficit {
			c.shortTime = now
		}
		if lag > maxLag && capacity < audioOnlyRatio*video.Bitrate {
			c.lower(now, AudioOnly)
		}
	case hasDeficit || lag > maxSteadyLag && c.path.isBusy() && capacity < downHeadroom*video.Bitrate:
		c.lower(now, ladder.selectRendition(min(capacity/downHeadroom, video.Bitrate-1)))
	}
}

// takeNewRendition resumes video without a probe if the ladder has gained a rendition that the path carried when it was last busy.
func (c *Controller) takeNewRendition(ladder *Ladder) {
	lowest, previousBitrate := ladder.findLowest(), c.lowestBitrate
	if lowest == AudioOnly {
		return
	}
	c.lowestBitrate = ladder[lowest]
	if c.rendition == AudioOnly && c.lowestBitrate < audioOnlyRatio*previousBitrate && c.path.recent.duration >= minBusyTime {
		if capacity := c.path.recent.getBitrate(); capacity >= c.lowestBitrate {
			c.rendition, c.probe.bitrate, c.probe.provenBitrate = ladder.selectRendition(capacity/downHeadroom), 0, capacity
		}
	}
}

// NeedsLowerRendition reports whether the path has lately fallen behind the lowest rendition.
func (c *Controller) NeedsLowerRendition(now time.Duration) bool {
	return now-c.shortTime < shortfallMemory
}

func (c *Controller) lower(now time.Duration, rendition int) {
	if rendition > c.rendition {
		c.rendition = rendition
		c.probe.observeStepDown(now)
	}
}

// selectMethod compares the lags that the ways to a lower rendition cause.
func (c *Controller) selectMethod(now time.Duration, ladder *Ladder, video Video, lag time.Duration) Decision {
	decision, capacity := Decision{Rendition: c.rendition}, c.path.getCapacity(now)
	if lag > minRewindLag && video.Age+c.path.queueDelay > maxAge && capacity > 0 && capacity < catchUpRatio*video.Bitrate {
		decision.Method = Skip
	}
	if c.rendition <= video.Rendition || c.rendition == AudioOnly || capacity == 0 || !c.path.isBusy() {
		return decision
	}
	scale := func(duration time.Duration, factor float64) time.Duration {
		return time.Duration(float64(duration) * factor)
	}
	bestLag := lag + scale(max(0, video.KeyframeInterval-video.SinceKeyframe), video.Bitrate/capacity-1)
	for rendition, tolerated := c.rendition, minRewindLag; rendition < AudioOnly && bestLag > tolerated; rendition++ {
		if rewindLag := lag + scale(video.SinceKeyframe+keyframeDuration, ladder[rendition]/capacity); ladder[rendition] > 0 && rewindLag < bestLag {
			decision, bestLag = Decision{rendition, Rewind}, rewindLag
		}
		tolerated = maxLag
	}
	c.rendition = decision.Rendition
	return decision
}

// ObserveSwitch records that the viewer has changed from one rendition to another.
func (c *Controller) ObserveSwitch(now time.Duration) {
	if c.deficit, c.shortfall = 0, (transfer{}); c.probe.freeCount == 0 {
		c.probe.chargeSwitch(now)
	}
}

// IsConstrained reports whether the path has recently been the limit, so that a step down is likely.
func (c *Controller) IsConstrained(now time.Duration) bool {
	return now-c.constrainedTime < constraintMemory
}

// CanCarryLowest reports whether the response may step up to a rendition of bitrate that has been the lowest for the duration absence.
func (c *Controller) CanCarryLowest(now, absence time.Duration, bitrate float64) bool {
	return float64(c.GetCapacity(now)) >= lowestHeadroom*bitrate || absence >= absenceTimeout && !c.IsConstrained(now)
}

// GetCapacity returns the estimated bit/s of the path, or 0 if it is unknown.
func (c *Controller) GetCapacity(now time.Duration) int {
	return int(max(c.path.getCapacity(now), c.probe.provenBitrate))
}

// GetWindow returns how many bytes the response may write after the last sample, at a rendition with bitrate.
// A message that starts within them may exceed them.
func (c *Controller) GetWindow(now time.Duration, bitrate float64) int {
	if c.join != nil {
		return c.getJoinWindow()
	}
	capacity := c.path.getCapacity(now)
	if capacity == 0 || !c.path.isBusy() {
		capacity = max(capacity, 1.5*bitrate)
	}
	capacity = max(capacity, 1.5*c.probe.bitrate) // Padding must not keep video waiting.
	queueDelay := maxQueueDelay
	if c.path.isBusy() && c.deficit < jitterTolerance && now-c.path.overflowTime > constraintMemory {
		queueDelay = maxRouteChange // Any less would limit the rate after a change of route, which would look like congestion.
	}
	window := max(capacity, bitrate/2) / 8 * (c.path.floorRoundTrip + queueDelay).Seconds()
	if c.rendition != AudioOnly && c.IsSteady(now) {
		window = max(window, minSteadyWindow)
	}
	return int(window) - int(c.path.WrittenBytes-c.path.DeliveredBytes)
}

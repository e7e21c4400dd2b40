package adaptation

import (
	"math"
	"time"
)

// A join starts on the viewer's rendition, usually the lowest, whose first frame is the soonest.
// That video and padding measure the path. If the result comes before the viewer starts
// to play, the join starts again on the right rendition, and no switch is visible.

const (
	// The first rendition has joinHeadroom, since it has a backlog to catch up.
	joinHeadroom = 1.4
	// A path that delivers joinSampleDuration of the top rendition without a queue carries it.
	joinSampleDuration = 140 * time.Millisecond
	// A player waits for a round trip and about restartDuration after its first video.
	restartDuration = 110 * time.Millisecond
	// maxJoinDuration, plus a round trip, ends the measurement of a path that delivers nearly nothing.
	maxJoinDuration = 250 * time.Millisecond
)

const (
	// initialWindow is below TCP's. It doubles in each round trip, as that does.
	initialWindow = 12 << 10
	// joinQueueBytes is what a join may have waiting ahead of the keyframe of its next rendition.
	joinQueueBytes = 7 << 10
)

type join struct {
	startTime  time.Duration
	startBytes int64
	topBitrate float64
	hasQueued  bool
}

// IsJoining reports whether the path is still unknown. The caller then samples the connection often.
func (c *Controller) IsJoining() bool { return c.join != nil }

// updateJoin ends the join once the path has shown which rendition it carries.
func (c *Controller) updateJoin(now time.Duration, ladder *Ladder) Decision {
	delivered := transfer{float64(c.path.DeliveredBytes - c.join.startBytes), now - c.join.startTime - c.path.getBaseRoundTrip()}
	selected, isKnown := c.selectJoinRendition(now, ladder, delivered)
	if !isKnown {
		return Decision{Rendition: c.rendition}
	}
	c.join, c.probe = nil, newProbe(now)
	c.probe.followsJoin = true
	if selected > c.rendition || delivered.duration < restartDuration || c.rendition == AudioOnly {
		c.rendition = selected
		return Decision{selected, Rewind}
	}
	if ladder.findHigher(selected) < 0 {
		c.rendition = selected
	}
	return Decision{Rendition: c.rendition}
}

func (c *Controller) selectJoinRendition(now time.Duration, ladder *Ladder, delivered transfer) (rendition int, isKnown bool) {
	top, lowest := ladder.selectRendition(math.Inf(1)), ladder.findLowest()
	if lowest == AudioOnly {
		return c.rendition, true
	}
	c.join.topBitrate, c.join.hasQueued = ladder[top], c.join.hasQueued || c.path.queueDelay > maxProbeLag
	switch capacity := c.path.getCapacity(now); {
	case top == lowest:
		return top, true
	case capacity > 0 && c.path.busyTime == now:
		return ladder.selectRendition(capacity / joinHeadroom), true
	case !c.join.hasQueued && 8*delivered.bytes >= ladder[top]*joinSampleDuration.Seconds():
		return top, true
	}
	// Slow start has kept the mean below the capacity, so it needs no headroom.
	return ladder.selectRendition(delivered.getBitrate()), delivered.duration > maxJoinDuration
}

func (c *Controller) getJoinWindow() int {
	if c.path.queueDelay > maxProbeLag {
		return 0
	}
	pipeBytes := int64(2 * c.join.topBitrate / 8 * c.path.getBaseRoundTrip().Seconds())
	window := min(initialWindow+c.path.DeliveredBytes-c.join.startBytes, joinQueueBytes+pipeBytes)
	return int(window - (c.path.WrittenBytes - c.path.DeliveredBytes))
}

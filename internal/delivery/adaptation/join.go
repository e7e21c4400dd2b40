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
	joinHeadroom = 1.25
	// The measurement ends once the path has delivered joinSampleDuration of the top rendition.
	joinSampleDuration = 180 * time.Millisecond
	// minJoinBusyTime gives the capacity to about a fifth, although acknowledgements come in bursts.
	minJoinBusyTime = 90 * time.Millisecond
	// A player waits for a round trip and about restartDuration after its first video.
	restartDuration = 190 * time.Millisecond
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
	// firstHalf is what the path had delivered at half of joinSampleDuration.
	firstHalf transfer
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
	c.probe.freeCount = 1
	decision := Decision{Rendition: selected}
	if selected > c.rendition || delivered.duration < restartDuration {
		decision.Method = Rewind
	}
	c.rendition = selected
	return decision
}

func (c *Controller) selectJoinRendition(now time.Duration, ladder *Ladder, delivered transfer) (rendition int, isKnown bool) {
	top, lowest := ladder.selectRendition(math.Inf(1)), ladder.findLowest()
	if lowest == AudioOnly {
		return c.rendition, true
	}
	c.join.topBitrate = ladder[top]
	sampleBytes := ladder[top] / 8 * joinSampleDuration.Seconds()
	switch capacity := c.path.getCapacity(now); {
	case top == lowest:
		return top, true
	case c.path.recent.duration >= minJoinBusyTime && c.path.busyTime == now:
		return ladder.selectRendition(capacity / joinHeadroom), true
	case delivered.bytes < sampleBytes/2:
	case c.join.firstHalf.bytes == 0:
		c.join.firstHalf = delivered
	case delivered.bytes >= c.join.firstHalf.bytes+sampleBytes/2:
		// Buffers may have taken the first half. The second may have waited a round trip for the window.
		duration := max(delivered.duration-c.join.firstHalf.duration-c.path.getBaseRoundTrip(), time.Microsecond)
		return ladder.selectRendition(transfer{delivered.bytes - c.join.firstHalf.bytes, duration}.getBitrate() / joinHeadroom), true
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

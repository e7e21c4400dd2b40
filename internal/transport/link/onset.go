package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/transport/ratecontrol"
)

const (
	// maxSparseRate is the demand, in bytes per second, up to which a link sends only a few bursts in a round trip.
	maxSparseRate = 1e6
	// onsetOverdue covers the wait for an acknowledgement and the queue of a keyframe.
	onsetOverdue = 70 * time.Millisecond
	// minDelayChange is the least change of a delay that is not jitter.
	minDelayChange = 40 * time.Millisecond
	// minLevelTime is the time in which a queue that drains changes the delay by more than that.
	minLevelTime = 150 * time.Millisecond
	// After a queue, a link sends at most resumeRatio times its demand for resumeTime.
	resumeRatio, resumeTime = 1.25, time.Second
)

// onsetDetector tells a new queue from a longer path within two acknowledgements. A link
// with little traffic has too few of them for its estimator to do that in time.
type onsetDetector struct {
	// delay is the one-way delay, plus the clocks' offset, of the datagram that last changed it, sent at changedAt.
	delay, changedAt time.Duration
	// hasRisen is set from a rise of the delay that has held video until the round trip is normal.
	hasRisen bool
	// levelRTT is the last round trip if the delay has risen and then stayed level, or 0.
	levelRTT time.Duration
	// queuedUntil is resumeTime after the delay last changed again, as only that of a queue does.
	queuedUntil time.Duration
}

// observe takes the delays of an acknowledged datagram. wasHeld reports that video had to wait for it.
func (d *onsetDetector) observe(now time.Duration, feedback ratecontrol.Feedback, roundTrip, minRoundTrip time.Duration, wasHeld bool) {
	d.levelRTT = 0
	switch delay := feedback.ArrivedAt - feedback.SentAt; {
	case roundTrip < minRoundTrip+minDelayChange:
		d.delay, d.hasRisen = delay, false
	case !d.hasRisen:
		if d.hasRisen = wasHeld && delay > d.delay+minDelayChange; d.hasRisen {
			d.delay, d.changedAt = delay, feedback.SentAt
		}
	case (delay - d.delay).Abs() > minDelayChange:
		d.delay, d.changedAt, d.queuedUntil = delay, feedback.SentAt, now+resumeTime
	case now >= d.queuedUntil && feedback.SentAt-d.changedAt >= minLevelTime:
		d.levelRTT = roundTrip
	}
}

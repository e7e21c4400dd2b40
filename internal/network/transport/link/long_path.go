package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/ratecontrol"
)

const (
	// A round trip between these excesses over Config.RoundTrip is a path once it has stayed
	// within maxPathJitter for longPathTime. Over a longer path, no audio would be under 2 s old.
	minLongPathExtension, maxLongPathExtension = maxPathExtension - maxPathJitter, 2600 * time.Millisecond
	maxPathJitter, longPathTime                = 80 * time.Millisecond, 600 * time.Millisecond
	// A full queue is level too, but it loses more than 1 in fullQueueLossDivisor datagrams.
	fullQueueLossDivisor = 10
	// A longer path raises the round trip in one step for each direction, and a queue in many. After a rise
	// through minQueueStepCount steps of maxPathJitter, the round trip must stay level for gradualPathTime.
	minQueueStepCount, gradualPathTime = 5, 4 * time.Second
)

// longPathDetector recognizes a path that is longer than maxPathExtension allows. A
// link sends almost nothing at such a delay, so a queue would drain, grow or overflow.
type longPathDetector struct {
	// extension is the recognized excess of the round trip over Config.RoundTrip, or 0.
	extension time.Duration
	// The excess has been between lowest and highest since the datagram of first.
	lowest, highest time.Duration
	first           ratecontrol.Feedback
	// previousShare is the link's share when the excess last was at most minLongPathExtension.
	previousShare float64
	// The excess has risen to peak in stepCount steps since it last was at most maxPathJitter.
	peak      time.Duration
	stepCount int
}

// observe reports whether feedback has revealed a long path.
func (d *longPathDetector) observe(feedback ratecontrol.Feedback, excess time.Duration, share float64) (isNew bool) {
	if excess <= minLongPathExtension || d.previousShare == 0 {
		d.previousShare = share
	}
	if excess <= maxPathJitter {
		d.peak, d.stepCount = 0, 0
	} else if excess > d.peak+maxPathJitter {
		d.peak, d.stepCount = excess, d.stepCount+1
	}
	levelTime := longPathTime
	if d.stepCount >= minQueueStepCount {
		levelTime = gradualPathTime
	}
	if excess < d.extension-maxPathJitter {
		d.extension = 0
	}
	if d.lowest, d.highest = min(d.lowest, excess), max(d.highest, excess); d.highest-d.lowest > maxPathJitter {
		d.lowest, d.highest, d.first = excess, excess, feedback
	}
	isOverflowing := fullQueueLossDivisor*(feedback.LostCount-d.first.LostCount) > int64(feedback.SentCount-d.first.SentCount)
	if feedback.SentAt-d.first.SentAt >= levelTime && d.lowest > minLongPathExtension && d.lowest < maxLongPathExtension && !isOverflowing {
		isNew, d.extension = d.extension == 0, d.lowest
	}
	return isNew
}

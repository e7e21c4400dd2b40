package congestion

import (
	"slices"
	"time"
)

// The methods in this file interpret the history and change nothing.

// detectRepair reports that data which was held up without a queue has arrived.
// A retransmission takes a round trip, so below 20 ms it does no harm.
func (c *Controller) detectRepair() bool {
	last, previous := c.fromEnd(0), c.fromEnd(1)
	recovered := previous.AudioLag - last.AudioLag
	if !c.congested {
		// On a congested link, probes and pacing move these two as well.
		recovered = max(recovered, previous.getForwardDelay()-last.getForwardDelay(), previous.VideoLag-last.VideoLag)
	} else if previous.getForwardDelay() > c.baseDelay+queueThreshold {
		return false
	}
	return c.minRTT >= 20*time.Millisecond && recovered > max(c.minRTT/2, 30*time.Millisecond)
}

// isBacklogged reports a lag that retransmissions do not explain. Without a
// queue it must last longer, because TCP's slow start looks the same.
func (c *Controller) isBacklogged() bool {
	limit := 150*time.Millisecond + c.minRTT*3/2
	if c.measureQueue(0) < queueThreshold/2 {
		return c.findMinimum(standingWindow+6*c.minRTT, Feedback.getLag) > limit
	}
	return c.findMinimum(standingWindow, Feedback.getLag) > limit ||
		c.findMinimum(0, Feedback.getLag) > 400*time.Millisecond+2*(c.fromEnd(0).RoundTrip+c.minRTT)
}

// measureQueueAge returns for how long the peer has received queued pings, up
// to standingWindow. In that time it has received at the path's capacity.
func (c *Controller) measureQueueAge() (age time.Duration) {
	for _, past := range slices.Backward(c.samples) {
		if past.getForwardDelay() < c.baseDelay+queueThreshold/2 {
			break
		}
		age = c.fromEnd(0).ReceivedAt - past.ReceivedAt
	}
	if age == 0 {
		return standingWindow
	}
	return min(age, standingWindow)
}

// findStep returns the number of pings since the delay rose in one step to a
// level that it has kept, or 0. A queue fills gradually unless the overload is severe.
func (c *Controller) findStep() int {
	level := c.measureQueue(0)
	for index := 1; index < len(c.samples) && level > queueThreshold; index++ {
		if queue := c.fromEnd(index).getForwardDelay() - c.baseDelay; queue < level/4 {
			return index
		} else if queue < level*3/4 {
			break
		}
	}
	return 0
}

// detectPathChange reports a step in delay after which video has been seen to keep up.
func (c *Controller) detectPathChange() bool {
	pingCount := c.findStep()
	if pingCount < 3 {
		return false
	}
	// Under loss, a link that keeps up lags by a retransmission or two.
	lag := c.fromEnd(0).VideoLag
	return lag < queueThreshold/2 || lag <= c.fromEnd(2).VideoLag+queueThreshold/3 && lag < 2*c.fromEnd(0).RoundTrip
}

// isTrickling reports that video keeps arriving at less than half of its rate.
// While it waits for a retransmission, none arrives.
func (c *Controller) isTrickling() bool {
	for index := range 2 {
		later, earlier := c.fromEnd(index), c.fromEnd(index+1)
		if !later.VideoAdvanced || later.VideoLag-earlier.VideoLag < (later.SentAt-earlier.SentAt)/2 {
			return false
		}
	}
	return c.fromEnd(2).VideoLag > 0
}

// detectOnset requires more than a rise in delay, which a longer path also
// causes: video must fall behind, unless audio is already starved.
func (c *Controller) detectOnset() bool {
	last, previous := c.fromEnd(0), c.fromEnd(1)
	lagLimit := 100*time.Millisecond + c.minRTT
	if c.isTrickling() {
		lagLimit = 2 * queueThreshold
	} else if c.findStep() > 0 {
		// The path may have become longer and lossy at once.
		lagLimit = 100*time.Millisecond + c.findMinimum(0, getRoundTrip)*3/2
	}
	fallingBehind := last.VideoLag > lagLimit && last.VideoLag > previous.VideoLag && previous.VideoLag > 0
	return fallingBehind && c.measureQueue(c.minRTT/2) > queueThreshold ||
		c.isBacklogged() || c.measureQueue(standingWindow/2) > starvedThreshold
}

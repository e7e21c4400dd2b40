package adaptation

import (
	"math"
	"time"
)

// A live stream rarely fills its connection, so BBR stays in its startup and sends each message as a burst at several
// times the path's rate. It also pauses for 200 ms and two round trips in every 10 s, and takes seconds to pass a
// probe's bitrate once it has seen a slower path. The Controller, which knows the queue, corrects all three.

const (
	// restartInterval is below BBR's 10 s, also if a restart waits for the repair of a loss.
	restartInterval = 5 * time.Second
	// pacingGain times the capacity lets the estimate rise, and keeps a message from overflowing the path's buffer.
	pacingGain = 1.15
	// maxBacklogSpeed bounds the first bursts of a response that does not start on the top rendition, as a multiple of its bitrate.
	maxBacklogSpeed = 3
	// A limit changes only by more than pacingTolerance of its value.
	pacingTolerance = 0.08
)

// Socket is the part of httpserver.Socket that a Controller sets.
type Socket interface {
	RestartCongestionControl()
	LimitPacingRate(bitrate int)
}

// tuning is what a Controller has set on its Socket.
type tuning struct {
	restartTime time.Duration
	pacingRate  float64
	// initialRate applies until initialEnd, while the capacity is unknown.
	initialRate float64
	initialEnd  time.Duration
}

// limitBacklog paces the start of a response for a viewer that has found its path too slow for a higher rendition.
func (t *tuning) limitBacklog(now time.Duration, ladder *Ladder, video Video) {
	if higher := ladder.findHigher(video.Rendition); higher >= 0 {
		t.initialRate, t.initialEnd = min(maxBacklogSpeed*video.Bitrate, joinHeadroom*ladder[higher]), now+capacityLifetime
	}
}

// TuneSocket follows Update.
func (c *Controller) TuneSocket(now time.Duration, socket Socket) {
	isNewProbe := c.IsProbing() && c.tuning.restartTime < c.probe.startTime
	if !c.path.IsRecovering && (isNewProbe || now-c.tuning.restartTime >= restartInterval) {
		c.tuning.restartTime = now
		socket.RestartCongestionControl()
	}
	var rate float64
	if capacity := c.path.getCapacity(now); capacity > 0 && c.join == nil && c.path.hasNetworkQueue(now) {
		rate = pacingGain * max(capacity, c.probe.bitrate)
	}
	if rate == 0 && now < c.tuning.initialEnd {
		rate = max(c.tuning.initialRate, pacingGain*c.probe.bitrate)
	}
	if math.Abs(rate-c.tuning.pacingRate) > pacingTolerance*c.tuning.pacingRate {
		c.tuning.pacingRate = rate
		socket.LimitPacingRate(int(rate))
	}
}

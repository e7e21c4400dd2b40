package timing

import (
	"slices"
	"time"
)

const (
	// delayWindow is the period over which the smallest arrival delay is taken.
	delayWindow = time.Second
	// maxSlewPerWindow is how fast capture times follow a slow encoder clock.
	maxSlewPerWindow = 10 * time.Millisecond
	// maxSteadyDelay is the largest delay that is slewed away rather than stepped.
	maxSteadyDelay = 300 * time.Millisecond
	// maxDelayNoise is how much the smallest delay changes between windows without a queue.
	maxDelayNoise = 30 * time.Millisecond
	// backlogWindowCount is the number of windows for which the signs of a backlog count.
	backlogWindowCount = 6
	// A delay that stays within maxDelayVariation for steadyWindowCount windows is no backlog, whatever the other signs.
	maxDelayVariation = 250 * time.Millisecond
	steadyWindowCount = 10
	// On a connection with spare capacity, a delay is also constant if the minima of delayBlockCount equal blocks
	// of minBlockLength to maxBlockLength windows differ by at most maxDelayTrend for each window between them.
	delayBlockCount = 5
	minBlockLength  = 2
	maxBlockLength  = 60
	maxDelayTrend   = 32 * time.Millisecond
	// minUnqueuedCount is the number of consecutive windows that show an uplink without a queue.
	minUnqueuedCount = 2
	// minStallDuration is the growth of a delay that starts another backlog.
	minStallDuration = time.Second
	// maxSaturatedIdleTime is how long a saturated connection is between two messages in one window.
	maxSaturatedIdleTime = delayWindow / 8
	// maxQueuedIdleTime is that time if the queue is never empty, and a segment only happens to end with a message.
	maxQueuedIdleTime = delayWindow / 50
)

// delayFilter tells the two causes of a lasting arrival delay apart. A backlog on the
// uplink keeps its capture times. An encoder whose timestamps paused or run slowly does not.
// Pings decide if the encoder answers them. Otherwise the trend of the delay and the pacing of the packets do.
type delayFilter struct {
	windowStart time.Duration
	// minDelay and previousMinDelay are the smallest delays of this window and the last.
	minDelay, previousMinDelay time.Duration
	// firstDelay is the first of this window.
	firstDelay time.Duration
	// gain and previousGain are how far the media has run ahead of real time in this window and the last.
	gain, previousGain time.Duration
	// busyTime is how long the connection has been inside a message in this window.
	busyTime time.Duration
	pacing   pacingMeter
	pings    roundTripMeter
	// unqueuedCount is the number of latest windows with pacingTimestamps, and queuedCount of those without idle time.
	unqueuedCount, queuedCount int
	// backlogCount is the number of further windows in which the delay counts as a backlog.
	backlogCount int
	// lowestDelay is the smallest delay since the last stall.
	lowestDelay time.Duration
	// hasShrunk is true if it has fallen since then. Only a fall beyond the path's variation counts again.
	hasShrunk bool
	// The smallest delay has been about steadyDelay for steadyCount windows.
	steadyDelay time.Duration
	steadyCount int
	// history has the windows of the current backlog, oldest first.
	history []windowDelay
}

// windowDelay is the smallest delay of one window.
type windowDelay struct {
	delay       time.Duration
	isSaturated bool
}

func (f *delayFilter) addEvidence(uplink Uplink, lead, now time.Duration) {
	f.busyTime += uplink.BusyTime
	f.pacing.addPacket(uplink.ReadSize, lead, now)
	f.pings.addEvidence(uplink)
}

// addDelay takes a frame's delay, which is not negative, and returns how much later the capture times must be.
func (f *delayFilter) addDelay(delay time.Duration, now time.Duration) (adjustment time.Duration) {
	windowLength := now - f.windowStart
	if f.pings.addDelay(delay, now); windowLength < delayWindow {
		f.minDelay = min(f.minDelay, delay)
		return 0
	}
	if f.steadyCount++; (f.minDelay - f.steadyDelay).Abs() > maxDelayVariation {
		f.steadyDelay, f.steadyCount = f.minDelay, 0
	}
	isSaturated := windowLength-f.busyTime < maxSaturatedIdleTime
	f.countPacing(windowLength - f.busyTime)
	f.history = append(f.history[max(len(f.history)+1-delayBlockCount*maxBlockLength, 0):], windowDelay{f.minDelay, isSaturated})
	// A backlog shrinks, or fills the connection. It does not keep one length, unlike the delay after a pause.
	isShrinking := f.minDelay < f.lowestDelay-maxDelayVariation || !f.hasShrunk && f.minDelay < f.lowestDelay-maxDelayNoise
	if f.backlogCount--; isShrinking || isSaturated {
		f.backlogCount = backlogWindowCount
	}
	if isShrinking || f.lowestDelay == 0 || f.minDelay > f.lowestDelay+minStallDuration {
		f.lowestDelay, f.hasShrunk = f.minDelay, isShrinking
	}
	isFalling := f.minDelay <= f.previousMinDelay-maxDelayNoise
	trend := delayTrend{hasStepped: f.minDelay > f.previousMinDelay+2*maxSteadyDelay, isSteady: (delay - f.firstDelay).Abs() <= maxSteadyDelay}
	trend.mayHaveUnsentMedia, trend.isSaturated = f.queuedCount > 0 || delay > f.minDelay+minStallDuration, isSaturated
	trend.isAhead, f.previousGain, f.gain = max(f.gain, f.previousGain) > maxDelayNoise, f.gain, 0
	if f.minDelay <= maxSteadyDelay || f.previousMinDelay <= maxSteadyDelay {
		adjustment = min(f.minDelay, maxSlewPerWindow)
	} else {
		adjustment = f.inferPause(isFalling)
		if trend.seemsPause = adjustment > 0; f.pings.isAnswering(f.minDelay) {
			adjustment = f.verifyPause(adjustment, now, isFalling, isSaturated)
		}
		adjustment = min(adjustment, f.minDelay, delay)
	}
	if f.minDelay-adjustment <= maxSteadyDelay {
		f.backlogCount, f.lowestDelay, f.history = 0, 0, f.history[:0]
	}
	for index := range f.history {
		f.history[index].delay = max(f.history[index].delay-adjustment, 0)
	}
	trend.minDelay, trend.wasAdjusted = f.minDelay-adjustment, adjustment > maxSlewPerWindow
	f.pings.endWindow(trend, now)
	f.windowStart, f.previousMinDelay, f.minDelay, f.busyTime = now, f.minDelay-adjustment, max(delay-adjustment, 0), 0
	f.firstDelay = f.minDelay
	return adjustment
}

// inferPause returns the share of the delay that its trend and the pacing of the packets show to be a pause.
func (f *delayFilter) inferPause(isFalling bool) time.Duration {
	// With packets that follow their timestamps, only the encoder itself can still have a backlog, which would shrink.
	if f.backlogCount <= 0 || f.steadyCount >= steadyWindowCount || f.unqueuedCount >= minUnqueuedCount && !isFalling {
		return f.minDelay
	}
	return f.findConstantDelay()
}

// verifyPause returns the share that pings show to be a pause. They only confirm inferred if the uplink may block the encoder.
func (f *delayFilter) verifyPause(inferred, now time.Duration, isFalling, isSaturated bool) time.Duration {
	if pause := f.pings.findPause(f.windowStart, now, isFalling); pause > maxSteadyDelay {
		return pause
	} else if isSaturated || !f.pings.showsShortQueue() {
		return 0
	}
	return inferred
}

// countPacing ends a window in which the connection was between two messages for idleTime.
func (f *delayFilter) countPacing(idleTime time.Duration) {
	measured := f.pacing.takePacing()
	if f.unqueuedCount++; measured != pacingTimestamps || idleTime < maxSaturatedIdleTime {
		f.unqueuedCount = 0
	}
	if f.queuedCount++; idleTime > maxQueuedIdleTime {
		f.queuedCount = 0
	}
	if measured == pacingSizes && f.queuedCount >= steadyWindowCount/2 {
		f.steadyCount = 0 // The delay is steady because the uplink matches the bitrate.
	}
}

// findConstantDelay returns the lower bound of the recent delays if it has no trend, and otherwise 0.
// The tolerance grows with the block length, so every bounded jitter passes at some length, and no lasting trend does.
func (f *delayFilter) findConstantDelay() time.Duration {
	for blockLength := minBlockLength; blockLength*delayBlockCount <= len(f.history); blockLength++ {
		minima := make([]time.Duration, 0, delayBlockCount)
		for block := range slices.Chunk(f.history[len(f.history)-blockLength*delayBlockCount:], blockLength) {
			if minimum, found := findUnsaturatedMinimum(block); found {
				minima = append(minima, minimum)
			}
		}
		if len(minima) == delayBlockCount && slices.Max(minima)-slices.Min(minima) <= time.Duration((delayBlockCount-1)*blockLength)*maxDelayTrend {
			return slices.Min(minima)
		}
	}
	return 0
}

// findUnsaturatedMinimum leaves out the windows in which a queue on the uplink can explain the delay.
func findUnsaturatedMinimum(block []windowDelay) (minimum time.Duration, found bool) {
	for _, window := range block {
		if !window.isSaturated && (!found || window.delay < minimum) {
			minimum, found = window.delay, true
		}
	}
	return minimum, found
}

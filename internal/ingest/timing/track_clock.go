package timing

import (
	"slices"
	"time"
)

const (
	// timestampTolerance covers the rounding of timestamps to milliseconds.
	timestampTolerance = 2 * time.Millisecond
	// maxUnsupportedGap is how far a timestamp may lead both real time and the other tracks, and still end a gap.
	// maxIrregularGap applies to a track without a regular interval, or in a burst without other tracks.
	maxUnsupportedGap = 100 * time.Millisecond
	maxIrregularGap   = time.Second
	// maxVideoJitter is how far the timestamps of video without a regular interval may move back.
	maxVideoJitter = 100 * time.Millisecond
	// maxArrivalJitter is how much later than usual a frame may arrive without a pause of its encoder.
	maxArrivalJitter = 250 * time.Millisecond
	// stepFrameCount is the number of consecutive timestamps that confirm a step. Slow drift needs historyLength of them.
	stepFrameCount = 5
	// maxDriftError is the most by which those fall behind the clock through drift. More is a step.
	maxDriftError = 30 * time.Millisecond
	// historyLength is the number of latest intervals or errors from which a clock takes the usual one.
	historyLength = 8
	// maxOutlierCount is the number of consecutive early or late frames that do not move a video clock.
	maxOutlierCount = 2
	// maxBurstInterval limits the predicted interval of frames that arrive together.
	maxBurstInterval = 70 * time.Millisecond
	// maxBurstFrames limits the frames that wait for the end of their burst.
	maxBurstFrames = 64
)

// trackClock predicts the time of a track's next frame, from the sample count or the frame interval. A timestamp that is
// implausible is replaced by the prediction, and changes nothing else. So jitter and outliers cannot accumulate.
// Only a run of errors in one direction moves the clock: a small one is drift, and a large one a step of the timestamps.
type trackClock struct {
	// A frame's time is its timestamp plus origin plus shift. origin is constant, and shift is the sum of the steps.
	origin, shift time.Duration
	// recent has the times of the latest frames, the newest first.
	recent [maxOutlierCount + 1]time.Duration
	// timestamp and arrivedAt belong to the latest frame.
	timestamp, arrivedAt time.Duration
	// repeatCount is the number of latest frames that had the timestamp of the one before.
	repeatCount int
	// interval is the usual distance of two frames, and isRegular is true if most of the latest ones had it, and the last was no gap.
	interval  time.Duration
	intervals []time.Duration
	isRegular bool
	// run has the errors that had one sign since the last that had not, and runEdge is the one nearest to 0.
	// usualErrors precede them. Frames that repeat a timestamp count only for runEdge.
	run, usualErrors []time.Duration
	runEdge          time.Duration
	// driftEdge is runEdge of the latest errors, from the one that could have confirmed a step.
	driftEdge time.Duration
	// hasRepeats is true if a timestamp repeats in the run. Such timestamps belong to buffers, and jitter more.
	hasRepeats bool
	// scatter is used only for audio, whose predictions are exact.
	scatter jitterFilter
}

// gapLimit is the evidence for a gap before a frame.
type gapLimit struct {
	// support is how far real time or the other tracks are beyond the predicted time. A gap may exceed it by tolerance.
	support, tolerance time.Duration
}

func (l gapLimit) allowsGap(gap time.Duration) bool { return gap <= l.support+l.tolerance }

func (c *trackClock) convertTimestamp(timestamp time.Duration) time.Duration {
	return timestamp + c.origin + c.shift
}

func (c *trackClock) predictTime() time.Duration { return c.recent[0] + c.interval }

// moveTo makes the latest frame's time latest, and forgets the earlier ones.
func (c *trackClock) moveTo(latest time.Duration) {
	for index := range c.recent {
		c.recent[index] = latest - time.Duration(index)*c.interval
	}
}

// findPause returns for how long the track has paused before frame, if its timestamp is too wrong to show that.
func (c *trackClock) findPause(frame Times, limit gapLimit) time.Duration {
	pause := frame.ArrivedAt - c.arrivedAt - c.interval
	if pause <= maxArrivalJitter || (c.convertTimestamp(frame.DecodeTime)-c.predictTime()-findMedian(c.usualErrors)).Abs() <= maxUnsupportedGap {
		return 0
	}
	return min(pause, limit.support)
}

// placeVideo returns the time of frame, which is its timestamp if that is plausible.
func (c *trackClock) placeVideo(frame *Times, limit gapLimit) time.Duration {
	// A frame that was ahead must not make the next ones seem early.
	previous := c.recent[0]
	for index, earlier := range c.recent {
		previous = min(previous, earlier+time.Duration(index)*c.interval)
	}
	earliest := previous
	if !c.isRegular {
		earliest -= maxVideoJitter
	}
	placed := c.convertTimestamp(frame.DecodeTime)
	if placed > earliest && frame.DecodeTime != c.timestamp && limit.allowsGap(placed-c.predictTime()) {
		frame.isAhead = c.isRegular && placed-previous-c.interval > limit.support+timestampTolerance
		c.addInterval(placed - c.recent[0])
		return placed
	}
	arrivalInterval := max(frame.ArrivedAt-c.arrivedAt, time.Millisecond)
	switch pause := c.findPause(*frame, limit); {
	case pause > 0:
		c.moveTo(c.recent[0] + pause)
		return c.predictTime()
	case frame.DecodeTime != c.timestamp && c.interval > 0:
		return previous + min(c.interval, max(arrivalInterval, maxBurstInterval))
	case frame.DecodeTime == c.timestamp && arrivalInterval < maxVideoJitter && c.repeatCount < maxOutlierCount:
		return previous + time.Millisecond
	}
	// The timestamps have stopped, or no interval is known.
	c.moveTo(c.recent[0] + min(arrivalInterval, max(c.interval+limit.support, time.Millisecond)))
	return c.recent[0]
}

func (c *trackClock) addInterval(interval time.Duration) {
	if interval <= 0 {
		return
	}
	c.intervals = appendRecent(c.intervals, interval)
	median := findMedian(c.intervals)
	var sum, count time.Duration
	for _, candidate := range c.intervals {
		if (candidate - median).Abs() <= timestampTolerance {
			sum, count = sum+candidate, count+1
		}
	}
	c.interval, c.isRegular = sum/count, count >= historyLength-maxOutlierCount && interval <= median+maxArrivalJitter
}

// addFrame records that frame has the time placed. It returns the step of the timestamps that frame confirms, or 0.
func (c *trackClock) addFrame(frame Times, placed time.Duration, limit gapLimit) (step time.Duration) {
	frameError, isRepeated := c.convertTimestamp(frame.DecodeTime)-placed, frame.DecodeTime == c.timestamp
	copy(c.recent[1:], c.recent[:])
	c.recent[0], c.timestamp, c.arrivedAt = placed, frame.DecodeTime, frame.ArrivedAt
	if isRepeated {
		c.scatter = jitterFilter{}
	} else if frame.Duration > 0 {
		c.scatter.addError(frameError)
	}
	if c.scatter.explains(frameError) {
		c.moveTo(placed + c.scatter.findCorrection(frameError))
		c.run = append(c.run, frameError)
		c.endRun(0)
		return 0
	}
	if frameError.Abs() <= timestampTolerance || frameError > 0 != (c.runEdge > 0) || (frameError-c.runEdge).Abs() > maxIrregularGap {
		c.endRun(0)
	}
	if len(c.run) == 0 || frameError.Abs() < c.runEdge.Abs() {
		c.runEdge = frameError
	}
	if len(c.run) < stepFrameCount || frameError.Abs() < c.driftEdge.Abs() {
		c.driftEdge = frameError
	}
	c.hasRepeats = isRepeated || c.hasRepeats && len(c.run) > 0
	if c.repeatCount++; !isRepeated {
		c.repeatCount = 0
		c.run = append(c.run, frameError)
	}
	if frameError.Abs() <= timestampTolerance {
		c.endRun(0)
	}
	if len(c.run) < stepFrameCount {
		return 0
	}
	switch jitter := (slices.Max(c.run) - slices.Min(c.run)) / 2; {
	case c.runEdge < -maxDriftError-jitter || !limit.allowsGap(c.runEdge):
		// The errors of frames that share timestamps are usually not 0.
		if step = findMedian(c.run); findMedian(c.usualErrors).Abs() < step.Abs() {
			step -= findMedian(c.usualErrors)
		}
		c.shift -= step
		c.endRun(step)
	case c.driftEdge.Abs() > c.interval*3/4 && !c.hasRepeats:
		c.moveTo(placed + c.driftEdge)
		c.endRun(c.driftEdge)
	case len(c.run) == historyLength:
		drift := max(c.driftEdge-jitter, 0) + min(c.driftEdge+jitter, 0)
		c.moveTo(placed + drift)
		c.endRun(drift)
	}
	return step
}

// endRun takes the correction that the run has caused.
func (c *trackClock) endRun(correction time.Duration) {
	for _, frameError := range c.run {
		c.usualErrors = appendRecent(c.usualErrors, frameError-correction)
	}
	c.run = c.run[:0]
}

func appendRecent(values []time.Duration, value time.Duration) []time.Duration {
	if len(values) == historyLength {
		values = slices.Delete(values, 0, 1)
	}
	return append(values, value)
}

// findMedian returns the lower median of at most historyLength values, or 0 if there are none.
func findMedian(values []time.Duration) time.Duration {
	var buffer [historyLength]time.Duration
	sorted := buffer[:copy(buffer[:], values)]
	slices.Sort(sorted)
	return buffer[max(len(sorted)-1, 0)/2]
}

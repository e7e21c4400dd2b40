package gateway

import "time"

const (
	// minErrorWindow is the shortest media time over which the errors of bunched timestamps are compared.
	minErrorWindow = time.Second
	// maxBurstFrames limits the frames that wait for the end of their burst.
	maxBurstFrames = 64
	// minDriftFrames is the number of separately stamped frames whose errors show a drift.
	minDriftFrames = 4
)

// audioFrame is a raw AAC frame.
type audioFrame struct {
	data       []byte
	decodeTime time.Duration
}

// audioRetimer passes regular timestamps on. When they are bunched, because an
// encoder stamps a buffer's frames with one time, it counts samples instead.
//
// A frame's error is its timestamp minus the sample count. A frame with a large
// error starts a burst or ends a gap. The next frames tell which: in a burst,
// the error falls. A burst arrives at once, so waiting for it costs no delay.
type audioRetimer struct {
	frameDuration time.Duration
	// next is the decode time of the next frame to be released, once isStarted is true.
	next      time.Duration
	isStarted bool
	isBunched bool
	// held is the frames whose errors have fallen from firstError to lastError.
	held                  [][]byte
	firstError, lastError time.Duration
	// videoLead is how far the video's timestamps were ahead of the latest frame's when it arrived.
	videoLead time.Duration
	// spread is the range of the errors in the last window.
	spread, windowLength, minError, maxError time.Duration
	// The errors of the last runCount frames have the sign of runError, which is the one nearest to 0.
	runCount                int
	runError, lastTimestamp time.Duration
	// released is the frames that the caller has not taken.
	released []audioFrame
}

// addFrame takes a frame with its timestamp, and the timestamp that video would have if it arrived now.
func (r *audioRetimer) addFrame(data []byte, timestamp, videoTime time.Duration) {
	r.videoLead = videoTime - timestamp
	findError := func() time.Duration { return timestamp - r.next - time.Duration(len(r.held))*r.frameDuration }
	if len(r.held) > 0 && (findError() > r.lastError-r.frameDuration/2 || len(r.held) == maxBurstFrames) {
		r.flush()
	}
	frameError := findError()
	if len(r.held) > 0 {
		r.isBunched, r.spread = true, max(r.spread, r.firstError-frameError)
	} else if r.isStarted && frameError < -r.frameDuration/2 {
		r.isBunched = true
	}
	maxError := r.frameDuration / 2
	if r.isBunched {
		maxError += r.spread + 2*r.frameDuration
	}
	if !r.isStarted || frameError > maxError {
		if len(r.held) == 0 {
			r.firstError = frameError
		}
		r.held, r.lastError = append(r.held, data), frameError
		return
	}
	if !r.isBunched {
		r.next = timestamp
	}
	r.release(append(r.held, data))
	if r.isBunched {
		r.followDrift(frameError)
		r.followFastDrift(frameError, timestamp)
	}
}

// flush releases the held frames after a gap. A burst has the time of its last
// frame, unless the video that arrived with it shows that it has that of its first.
func (r *audioRetimer) flush() {
	if len(r.held) == 0 {
		return
	}
	if r.videoLead > (r.firstError-r.lastError)/2 {
		r.next += r.firstError
	} else {
		r.next += r.lastError
	}
	r.isStarted, r.windowLength, r.runError = true, 0, 0
	r.release(r.held)
}

func (r *audioRetimer) release(frames [][]byte) {
	for _, data := range frames {
		r.released = append(r.released, audioFrame{data, r.next})
		r.next += r.frameDuration
	}
	r.held = frames[:0]
}

// followDrift corrects the sample count when a whole window's timestamps are on one side of it.
func (r *audioRetimer) followDrift(frameError time.Duration) {
	if r.windowLength == 0 {
		r.minError, r.maxError = frameError, frameError
	}
	r.minError, r.maxError = min(r.minError, frameError), max(r.maxError, frameError)
	if r.windowLength += r.frameDuration; r.windowLength >= max(minErrorWindow, 2*r.spread) {
		// A track's decode times must not move back by more than jitter.
		r.next += max(r.minError, 0) + max(min(r.maxError, 0), -maxTimestampJitter)
		r.spread, r.windowLength, r.runError = r.maxError-r.minError, 0, 0
	}
}

// followFastDrift corrects the sample count within a window, when timestamps that only jitter stay on one side of it.
func (r *audioRetimer) followFastDrift(frameError, timestamp time.Duration) {
	isInBurst := timestamp-r.lastTimestamp <= timestampTolerance
	if r.lastTimestamp = timestamp; isInBurst || r.runError == 0 || frameError > 0 != (r.runError > 0) {
		r.runCount, r.runError = 0, frameError
	} else if frameError.Abs() < r.runError.Abs() {
		r.runError = frameError
	}
	if r.runCount++; r.runCount == minDriftFrames {
		correction := max(r.runError, -maxTimestampJitter)
		r.next, r.minError, r.maxError, r.runError = r.next+correction, r.minError-correction, r.maxError-correction, 0
	}
}

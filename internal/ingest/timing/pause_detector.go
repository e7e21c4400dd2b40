package timing

import "time"

const (
	// lateTrackWindow is the least media time in which a track can show that it is only delayed.
	// With an uneven lag, the decision takes up to maxLateTrackWindow.
	lateTrackWindow    = 2 * time.Second
	maxLateTrackWindow = 20 * time.Second
	minSampleCount     = 8
	// maxLagSlope is the change of the lag, as a fraction of the media time, from which a track is catching up or falling behind.
	maxLagSlope = 0.01
	// minLagStep is the least growth of the lag at a pause. maxLagNoise is how much interleaving changes it afterwards.
	minLagStep  = 500 * time.Millisecond
	maxLagNoise = 100 * time.Millisecond
)

// pauseDecision applies to a frame and to the held frames before it.
type pauseDecision int

// The results of pauseDetector.addFrame.
const (
	// decisionRelease means that the frames keep their timestamps.
	decisionRelease pauseDecision = iota
	// decisionHold means that the frames wait for a later pauseDecision.
	decisionHold
	// decisionRealign means that the timestamps paused before the first held frame.
	decisionRealign
)

// laggedFrame is the timing of one frame.
type laggedFrame struct {
	// lag is how far the other tracks lead the frame when it arrives.
	mediaTime, lag time.Duration
	// isLate is true if lag is more than an origin absorbs, and the caller can hold the frame.
	isLate, isVideo bool
}

// pauseDetector tells a track whose timestamps have paused from one whose frames are delayed. The zero value is ready to use.
type pauseDetector struct {
	// samples belong to the held frames, and earlier to the frames of the lateTrackWindow before them.
	samples, earlier lagSamples
	// maxLagChange is how far a constant lag may be from that of samples[0].
	maxLagChange time.Duration
	// decisionTime is the media time of the next test for paused timestamps.
	decisionTime time.Duration
}

// addFrame takes the track's next frame.
func (d *pauseDetector) addFrame(frame laggedFrame) pauseDecision {
	mayHavePaused := frame.isLate && d.testPause(frame)
	d.samples = append(d.samples, lagSample{frame.mediaTime, frame.lag})
	switch {
	case !mayHavePaused:
	case frame.mediaTime < d.decisionTime || len(d.samples) < minSampleCount:
		return decisionHold
	case frame.isVideo && d.samples.selectRecent().measureInterval() > d.earlier.measureInterval()*3/2:
		// An encoder's lookahead is a number of frames, so its lag grows when the camera slows down.
	case d.samples.boundSlope() < maxLagSlope:
		d.samples, d.earlier = nil, nil
		return decisionRealign
	default:
		d.decisionTime = frame.mediaTime + lateTrackWindow/4
		return decisionHold
	}
	d.releaseFrames()
	return decisionRelease
}

// testPause reports whether frame, which is late, agrees with timestamps that paused:
// the lag has grown in one step, and varies no more than before it.
func (d *pauseDetector) testPause(frame laggedFrame) bool {
	if len(d.samples) > 0 {
		first := d.samples[0]
		return (frame.lag-first.lag).Abs() <= d.maxLagChange && frame.mediaTime-first.mediaTime <= maxLateTrackWindow
	}
	minLag, maxLag := d.earlier.findLagRange()
	// As much media as the earlier lag may be from before a gap in the capture.
	d.maxLagChange, d.decisionTime = maxLag-minLag+maxLagNoise, frame.mediaTime+min(max(maxLag, 0), MaxTrackLag)+lateTrackWindow
	return frame.lag-maxLag > minLagStep
}

// findUsualLag returns the smallest lag of the frames shortly before the held ones.
func (d *pauseDetector) findUsualLag() time.Duration {
	minLag, _ := d.earlier.findLagRange()
	return minLag
}

// releaseFrames records that the held frames keep their timestamps.
func (d *pauseDetector) releaseFrames() {
	for _, sample := range d.samples {
		d.earlier = d.earlier.addRecent(sample)
	}
	d.samples = d.samples[:0]
}

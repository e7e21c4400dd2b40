// Package tracklag distinguishes a track whose timestamps have paused from one whose frames are delayed.
package tracklag

import "time"

// MaxLag is the longest constant lag of one track behind another that is absorbed as delay.
const MaxLag = 3 * time.Second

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

// Decision applies to a frame and to the held frames before it.
type Decision int

// The results of PauseDetector.AddFrame.
const (
	// Release means that the frames keep their timestamps.
	Release Decision = iota
	// Hold means that the frames wait for a later Decision.
	Hold
	// Realign means that the timestamps paused before the first held frame.
	Realign
)

// Frame is the timing of one frame.
type Frame struct {
	// Lag is how far the other tracks lead the frame when it arrives.
	MediaTime, Lag time.Duration
	// IsLate is true if Lag is more than an origin absorbs, and the caller can hold the frame.
	IsLate, IsVideo bool
}

// PauseDetector takes the frames of one track. The zero value is ready to use.
type PauseDetector struct {
	// samples belong to the held frames, and earlier to the frames of the lateTrackWindow before them.
	samples, earlier lagSamples
	// maxLagChange is how far a constant lag may be from that of samples[0].
	maxLagChange time.Duration
	// decisionTime is the media time of the next test for paused timestamps.
	decisionTime time.Duration
}

// AddFrame takes the track's next frame.
func (d *PauseDetector) AddFrame(frame Frame) Decision {
	mayHavePaused := frame.IsLate && d.testPause(frame)
	d.samples = append(d.samples, lagSample{frame.MediaTime, frame.Lag})
	switch {
	case !mayHavePaused:
	case frame.MediaTime < d.decisionTime || len(d.samples) < minSampleCount:
		return Hold
	case frame.IsVideo && d.samples.selectRecent().measureInterval() > d.earlier.measureInterval()*3/2:
		// An encoder's lookahead is a number of frames, so its lag grows when the camera slows down.
	case d.samples.boundSlope() < maxLagSlope:
		d.samples, d.earlier = nil, nil
		return Realign
	default:
		d.decisionTime = frame.MediaTime + lateTrackWindow/4
		return Hold
	}
	d.ReleaseFrames()
	return Release
}

// testPause reports whether frame, which is late, agrees with timestamps that paused:
// the lag has grown in one step, and varies no more than before it.
func (d *PauseDetector) testPause(frame Frame) bool {
	if len(d.samples) > 0 {
		first := d.samples[0]
		return (frame.Lag-first.lag).Abs() <= d.maxLagChange && frame.MediaTime-first.mediaTime <= maxLateTrackWindow
	}
	minLag, maxLag := d.earlier.findLagRange()
	// As much media as the earlier lag may be from before a gap in the capture.
	d.maxLagChange, d.decisionTime = maxLag-minLag+maxLagNoise, frame.MediaTime+min(max(maxLag, 0), MaxLag)+lateTrackWindow
	return frame.Lag-maxLag > minLagStep
}

// FindUsualLag returns the smallest lag of the frames shortly before the held ones.
func (d *PauseDetector) FindUsualLag() time.Duration {
	minLag, _ := d.earlier.findLagRange()
	return minLag
}

// ReleaseFrames records that the held frames keep their timestamps.
func (d *PauseDetector) ReleaseFrames() {
	for _, sample := range d.samples {
		d.earlier = d.earlier.addRecent(sample)
	}
	d.samples = d.samples[:0]
}

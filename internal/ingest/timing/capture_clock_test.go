package timing

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	clockTestInterval = 20 * time.Millisecond
	showLength        = 12 * time.Second
	maxJumpError      = 50 * time.Millisecond
)

// uplinkEstimator is an Estimator whose payloads are the frames' true media times.
type uplinkEstimator struct{ Estimator[time.Duration] }

func newUplinkEstimator() *uplinkEstimator {
	return &uplinkEstimator{Estimator[time.Duration]{HasUplink: true}}
}

// passFrame adds a frame, and returns those whose times have become final.
func (e *uplinkEstimator) passFrame(track media.Track, elapsed, timestamp, arrivedAt time.Duration) (frames []Frame[time.Duration]) {
	e.AddFrame(Frame[time.Duration]{Times{Track: track, DecodeTime: timestamp, ArrivedAt: arrivedAt}, elapsed})
	e.Advance(arrivedAt)
	for frame, found := e.TakeFrame(arrivedAt); found; frame, found = e.TakeFrame(arrivedAt) {
		frames = append(frames, frame)
	}
	return frames
}

// convertStream passes 12 s of two tracks through an Estimator, and calls check for each frame.
func convertStream(
	getTimestamp func(media.Track, time.Duration) time.Duration, getArrival func(time.Duration) time.Duration,
	check func(track media.Track, elapsed, decodeTime, captureTime time.Duration),
) {
	estimator := newUplinkEstimator()
	for elapsed := time.Duration(0); elapsed < showLength; elapsed += clockTestInterval {
		for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
			for _, frame := range estimator.passFrame(track, elapsed, getTimestamp(track, elapsed), getArrival(elapsed)) {
				check(frame.Track, frame.Payload, frame.DecodeTime, frame.CapturedAt)
			}
		}
	}
}

func arriveOnTime(elapsed time.Duration) time.Duration { return elapsed }

func countMilliseconds(_ media.Track, elapsed time.Duration) time.Duration {
	return elapsed.Truncate(time.Millisecond)
}

func TestEncoderClockRebasesJumpsThatTracksMakeAtDifferentTimes(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 3 * time.Second, -6 * time.Second} {
		var audioTime time.Duration
		convertStream(func(track media.Track, elapsed time.Duration) time.Duration {
			if elapsed >= 6*time.Second+time.Duration(track.Rendition()+2)*clockTestInterval {
				elapsed += jump
			}
			return countMilliseconds(track, elapsed)
		}, arriveOnTime, func(track media.Track, elapsed, decodeTime, captureTime time.Duration) {
			assert.InDelta(t, elapsed, decodeTime, float64(maxJumpError), "jump %s", jump)
			assert.InDelta(t, elapsed, captureTime, float64(maxJumpError), "jump %s", jump)
			if track == media.TrackAudio {
				audioTime = decodeTime
			} else if elapsed > 6100*time.Millisecond {
				assert.Equal(t, audioTime, decodeTime, "jump %s", jump)
			}
		})
	}
}

func TestEncoderClockKeepsTheCaptureTimesOfABacklog(t *testing.T) {
	convertStream(countMilliseconds, func(elapsed time.Duration) time.Duration {
		if elapsed < 3*time.Second {
			return elapsed
		}
		return max(elapsed, 6*time.Second+(elapsed-3*time.Second)/3)
	}, func(_ media.Track, elapsed, decodeTime, captureTime time.Duration) {
		assert.Equal(t, elapsed, decodeTime)
		assert.InDelta(t, elapsed, captureTime, float64(3*maxSlewPerWindow))
	})
}

func TestEncoderClockFollowsTimestampsThatPaused(t *testing.T) {
	getArrival := func(elapsed time.Duration) time.Duration {
		return elapsed + min(elapsed/(4*time.Second), 1)*3*time.Second
	}
	convertStream(countMilliseconds, getArrival, func(_ media.Track, elapsed, _, captureTime time.Duration) {
		if elapsed > 6100*time.Millisecond {
			assert.Equal(t, getArrival(elapsed), captureTime)
		}
	})
}

func TestEncoderClockKeepsTheCaptureTimesOfASlowBacklog(t *testing.T) {
	const stallStart, stall = time.Second, 12 * time.Second
	for _, speed := range []float64{1.05, 1.3, 2} {
		convertStream(countMilliseconds, func(elapsed time.Duration) time.Duration {
			if elapsed < stallStart {
				return elapsed
			}
			return stallStart + stall + time.Duration(float64(elapsed-stallStart)/speed)
		}, func(_ media.Track, elapsed, _, captureTime time.Duration) {
			require.InDelta(t, elapsed, captureTime, float64(3*maxSlewPerWindow), "speed %v", speed)
		})
	}
}

func TestGrowingDelayIsABacklogOnlyOnASaturatedConnection(t *testing.T) {
	for _, isSaturated := range []bool{true, false} {
		filter := delayFilter{}
		var adjustment time.Duration
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += clockTestInterval {
			if isSaturated {
				filter.busyTime += clockTestInterval
			}
			adjustment += filter.addDelay(elapsed/5-adjustment, elapsed)
		}
		if isSaturated {
			assert.Less(t, adjustment, maxJumpError)
		} else {
			assert.InDelta(t, time.Minute/5, adjustment, float64(time.Second), "the encoder's clock is slow")
		}
	}
}

func TestPauseIsFollowedOnAPathWhoseDelayVaries(t *testing.T) {
	const pause = 8 * time.Second
	for _, isSaturated := range []bool{false, true} {
		for period := 2 * time.Second; period < 12*time.Second; period += 700 * time.Millisecond {
			filter := delayFilter{}
			var adjustment time.Duration
			for elapsed := time.Duration(0); elapsed < 15*time.Second; elapsed += clockTestInterval {
				if isSaturated {
					filter.busyTime += clockTestInterval
				}
				variation := time.Duration(float64(100*time.Millisecond) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
				adjustment += filter.addDelay(max(pause+variation-adjustment, 0), elapsed)
			}
			assert.GreaterOrEqual(t, adjustment, pause, "period %s, saturated %t", period, isSaturated)
		}
	}
}

func TestPauseIsFollowedOnAPathWhoseDelayVariesWidely(t *testing.T) {
	const pause = 8 * time.Second
	for period := 2 * time.Second; period < 12*time.Second; period += 700 * time.Millisecond {
		filter := delayFilter{}
		var adjustment time.Duration
		for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += clockTestInterval {
			variation := time.Duration(float64(400*time.Millisecond) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
			adjustment += filter.addDelay(max(pause+variation-adjustment, 0), elapsed)
		}
		assert.GreaterOrEqual(t, adjustment, pause, "period %s", period)
	}
}

// measureCaptureErrors passes 90 s of 48 kHz audio and of video through an Estimator. getDelay returns the delay
// of the frames from 4 s on. The result has the estimated capture time minus the timestamp, for each second.
func measureCaptureErrors(frameRate int, isSaturated func(elapsed time.Duration) bool, getDelay func(elapsed time.Duration) time.Duration) (errors []time.Duration) {
	const delayStart = 4 * time.Second
	estimator := newUplinkEstimator()
	clock := &estimator.tracks.capture
	var nextTimes [2]time.Duration
	var arrivedAt time.Duration
	for elapsed := time.Duration(0); elapsed < 90*time.Second; elapsed += time.Millisecond {
		previous := arrivedAt
		if arrivedAt = max(arrivedAt, elapsed); elapsed >= delayStart {
			arrivedAt = max(arrivedAt, elapsed+getDelay(elapsed-delayStart))
		}
		if isSaturated(elapsed - delayStart) {
			clock.delays.busyTime += arrivedAt - previous
		}
		for index, interval := range []time.Duration{audioInterval, time.Second / time.Duration(frameRate)} {
			if elapsed >= nextTimes[index] {
				nextTimes[index] += interval
				estimator.passFrame(testTracks[index], elapsed, elapsed, arrivedAt)
			}
		}
		if elapsed >= delayStart && elapsed%time.Second == 0 {
			errors = append(errors, clock.offset)
		}
	}
	return errors
}

func computeJitter(size, period, elapsed time.Duration) time.Duration {
	return time.Duration(float64(size/2) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
}

func TestPauseIsFollowedWhateverTheJitterAndTheFrameRate(t *testing.T) {
	const pause = 8 * time.Second
	for jitter, maxSeconds := range map[time.Duration]int{200 * time.Millisecond: 11, 500 * time.Millisecond: 21, 1500 * time.Millisecond: 31} {
		for _, frameRate := range []int{2, 15, 30, 120} {
			// Saturated windows do not count, so the blocks must be longer.
			for isSaturated, extraSeconds := range map[bool]int{false: 0, true: 10} {
				for period := 2 * time.Second; period < 12*time.Second; period += 1300 * time.Millisecond {
					errors := measureCaptureErrors(frameRate, func(elapsed time.Duration) bool {
						// A queue causes the peaks of the jitter.
						return isSaturated && computeJitter(jitter, period, elapsed) > jitter/2
					}, func(elapsed time.Duration) time.Duration { return pause + computeJitter(jitter, period, elapsed) })
					assert.Greater(t, slices.Min(errors[maxSeconds+extraSeconds:]), pause-maxSteadyDelay, "jitter %s with period %s, %d fps, saturated %t", jitter, period, frameRate, isSaturated)
				}
			}
		}
	}
}

func TestBacklogWithJitterOrFurtherStallsKeepsItsCaptureTimes(t *testing.T) {
	for period := 2 * time.Second; period < 12*time.Second; period += 1300 * time.Millisecond {
		for name, getDelay := range map[string]func(time.Duration) time.Duration{
			"shrinks": func(elapsed time.Duration) time.Duration {
				return 20*time.Second - elapsed/8 + computeJitter(500*time.Millisecond, period, elapsed)
			},
			"fluctuates": func(elapsed time.Duration) time.Duration {
				return 8*time.Second + computeJitter(time.Second, 2*period, elapsed)
			},
			"grows": func(elapsed time.Duration) time.Duration {
				return 8*time.Second + elapsed/8 + computeJitter(500*time.Millisecond, period, elapsed)
			},
			"stalls again": func(elapsed time.Duration) time.Duration {
				return 20*time.Second - elapsed/2 + elapsed.Truncate(period)/3
			},
		} {
			assert.Less(t, slices.Max(measureCaptureErrors(30, func(time.Duration) bool { return true }, getDelay)), maxJumpError, "backlog that %s, period %s", name, period)
		}
	}
}

func TestClockStepReachesALaggingTrackAtTheSameMediaTime(t *testing.T) {
	const lag, pauseStart, pause = 400 * time.Millisecond, 4 * time.Second, 3 * time.Second
	estimator, captureTimes := newUplinkEstimator(), map[time.Duration]time.Duration{}
	for elapsed := time.Duration(0); elapsed < showLength; elapsed += clockTestInterval {
		arrivedAt := elapsed + min(elapsed/pauseStart, 1)*pause
		frames := estimator.passFrame(media.TrackAudio, elapsed, elapsed, arrivedAt)
		if elapsed >= lag {
			frames = append(frames, estimator.passFrame(media.TrackVideo0, elapsed-lag, elapsed-lag, arrivedAt)...)
		}
		for _, frame := range frames {
			if frame.Track == media.TrackAudio {
				captureTimes[frame.Payload] = frame.CapturedAt
			}
			require.InDelta(t, captureTimes[frame.Payload], frame.CapturedAt, float64(maxJumpError), "media time %s", frame.Payload)
		}
	}
}

func TestPauseIsFollowedAfterTheLeadingTrackHasStopped(t *testing.T) {
	const audioEnd, pauseStart, pause, interval = 4 * time.Second, 9 * time.Second, 4 * time.Second, 200 * time.Millisecond
	estimator := newUplinkEstimator()
	var frames []Frame[time.Duration]
	for elapsed := time.Duration(0); elapsed < pauseStart+3*time.Second; elapsed += interval {
		arrivedAt := elapsed + min(elapsed/pauseStart, 1)*pause
		if elapsed < audioEnd {
			estimator.passFrame(media.TrackAudio, elapsed, elapsed, arrivedAt)
		}
		frames = estimator.passFrame(media.TrackVideo0, elapsed, elapsed, arrivedAt)
	}
	assert.InDelta(t, frames[0].Payload+pause, frames[0].CapturedAt, float64(maxJumpError))
}

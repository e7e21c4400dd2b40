package gateway

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

const (
	clockTestInterval = 20 * time.Millisecond
	showLength        = 12 * time.Second
	maxJumpError      = 50 * time.Millisecond
)

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// convertStream passes 12 s of two tracks through an encoderClock, and calls check for each frame.
func convertStream(
	getTimestamp func(media.Track, time.Duration) uint32, getArrival func(time.Duration) time.Duration,
	check func(track media.Track, elapsed, decodeTime, captureTime time.Duration),
) {
	var clock encoderClock
	var tracks [media.TrackCount]trackClock
	var converter rtmpConverter
	for elapsed := time.Duration(0); elapsed < showLength; elapsed += clockTestInterval {
		for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
			decodeTime, _ := clock.convert(&tracks[track], converter.convertPacket(rtmp.Packet{Timestamp: getTimestamp(track, elapsed)}, testStart).DecodeTime, testStart.Add(getArrival(elapsed)), false)
			check(track, elapsed, decodeTime, clock.findCaptureTime(decodeTime).Sub(testStart)+assumedEncoderDelay)
		}
	}
}

func arriveOnTime(elapsed time.Duration) time.Duration { return elapsed }

func countMilliseconds(_ media.Track, elapsed time.Duration) uint32 {
	return uint32(elapsed.Milliseconds())
}

func TestEncoderClockUnwrapsTimestamps(t *testing.T) {
	for name, test := range map[string]struct{ first, mask uint32 }{
		"extended timestamp": {1<<24 - 5000, 1<<32 - 1}, "wrap at 2^31": {1<<31 - 5000, 1<<31 - 1}, "wrap at 2^32": {1<<32 - 5000, 1<<32 - 1},
	} {
		convertStream(func(track media.Track, elapsed time.Duration) uint32 {
			return (test.first + countMilliseconds(track, elapsed)) & test.mask
		}, arriveOnTime, func(_ media.Track, elapsed, decodeTime, captureTime time.Duration) {
			assert.Equal(t, elapsed, decodeTime, name)
			assert.Equal(t, elapsed, captureTime, name)
		})
	}
}

func TestEncoderClockRebasesJumpsThatTracksMakeAtDifferentTimes(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 3 * time.Second, -6 * time.Second} {
		var audioTime time.Duration
		convertStream(func(track media.Track, elapsed time.Duration) uint32 {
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
		filter := delayFilter{windowStart: testStart}
		var adjustment time.Duration
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += clockTestInterval {
			if isSaturated {
				filter.busyTime += clockTestInterval
			}
			adjustment += filter.addDelay(elapsed/5-adjustment, testStart.Add(elapsed))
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
			filter := delayFilter{windowStart: testStart}
			var adjustment time.Duration
			for elapsed := time.Duration(0); elapsed < 15*time.Second; elapsed += clockTestInterval {
				if isSaturated {
					filter.busyTime += clockTestInterval
				}
				variation := time.Duration(float64(100*time.Millisecond) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
				adjustment += filter.addDelay(max(pause+variation-adjustment, 0), testStart.Add(elapsed))
			}
			assert.GreaterOrEqual(t, adjustment, pause, "period %s, saturated %t", period, isSaturated)
		}
	}
}

func TestPauseIsFollowedOnAPathWhoseDelayVariesWidely(t *testing.T) {
	const pause = 8 * time.Second
	for period := 2 * time.Second; period < 12*time.Second; period += 700 * time.Millisecond {
		filter := delayFilter{windowStart: testStart}
		var adjustment time.Duration
		for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += clockTestInterval {
			variation := time.Duration(float64(400*time.Millisecond) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
			adjustment += filter.addDelay(max(pause+variation-adjustment, 0), testStart.Add(elapsed))
		}
		assert.GreaterOrEqual(t, adjustment, pause, "period %s", period)
	}
}

// measureCaptureErrors passes 90 s of 48 kHz audio and of video through an encoderClock. getDelay returns the delay
// of the frames from 4 s on. The result has the estimated capture time minus the timestamp, for each second.
func measureCaptureErrors(frameRate int, isSaturated func(elapsed time.Duration) bool, getDelay func(elapsed time.Duration) time.Duration) (errors []time.Duration) {
	const delayStart = 4 * time.Second
	var clock encoderClock
	var tracks [2]trackClock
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
		for index, interval := range []time.Duration{audioFrameDuration, time.Second / time.Duration(frameRate)} {
			if elapsed >= nextTimes[index] {
				nextTimes[index] += interval
				clock.convert(&tracks[index], elapsed.Truncate(time.Millisecond), testStart.Add(arrivedAt), false)
			}
		}
		if elapsed >= delayStart && elapsed%time.Second == 0 {
			errors = append(errors, clock.findCaptureTime(clock.lead).Sub(testStart)-clock.lead+assumedEncoderDelay)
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
	var clock encoderClock
	var audio, video trackClock
	captureTimes := map[time.Duration]time.Time{}
	for elapsed := time.Duration(0); elapsed < showLength; elapsed += clockTestInterval {
		arrivedAt := testStart.Add(elapsed + min(elapsed/pauseStart, 1)*pause)
		mediaTime, _ := clock.convert(&audio, elapsed.Truncate(time.Millisecond), arrivedAt, false)
		if captureTimes[mediaTime] = clock.findCaptureTime(mediaTime); elapsed >= lag {
			mediaTime, _ = clock.convert(&video, elapsed-lag, arrivedAt, false)
			require.WithinDuration(t, captureTimes[mediaTime], clock.findCaptureTime(mediaTime), maxJumpError, "media time %s", mediaTime)
		}
	}
}

func TestPauseIsFollowedAfterTheLeadingTrackHasStopped(t *testing.T) {
	const audioEnd, pauseStart, pause, interval = 4 * time.Second, 9 * time.Second, 4 * time.Second, 200 * time.Millisecond
	var clock encoderClock
	var audio, video trackClock
	for elapsed := time.Duration(0); elapsed < pauseStart+3*time.Second; elapsed += interval {
		arrivedAt := testStart.Add(elapsed + min(elapsed/pauseStart, 1)*pause)
		if elapsed < audioEnd {
			clock.convert(&audio, elapsed.Truncate(time.Millisecond), arrivedAt, false)
		}
		clock.convert(&video, elapsed.Truncate(time.Millisecond), arrivedAt, false)
	}
	assert.WithinDuration(t, testStart.Add(clock.lead+pause-assumedEncoderDelay), clock.findCaptureTime(clock.lead), maxJumpError)
}

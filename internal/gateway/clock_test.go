package gateway

import (
	"math"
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

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// convertStream passes 12 s of two tracks through an encoderClock, and calls check for each frame.
func convertStream(
	getTimestamp func(media.Track, time.Duration) uint32, getArrival func(time.Duration) time.Duration,
	check func(track media.Track, elapsed, decodeTime, captureTime time.Duration),
) {
	var clock encoderClock
	var tracks [media.TrackCount]trackClock
	for elapsed := time.Duration(0); elapsed < showLength; elapsed += clockTestInterval {
		for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
			decodeTime, _ := clock.convert(&tracks[track], getTimestamp(track, elapsed), testStart.Add(getArrival(elapsed)), false)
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

package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

// runPingedShow passes 40 s of one track through an uplink. From 5 s on, frames have pause plus the result of findQueueDelay.
// The encoder answers pings until answerEnd. The result has the pings after the first 5 s, and the capture clock's total adjustment.
func runPingedShow(pause, answerEnd time.Duration, isSaturated bool, findQueueDelay func(elapsed time.Duration) time.Duration) (pingCount int, adjustment time.Duration) {
	const faultTime = 5 * time.Second
	estimator := newUplinkEstimator()
	var arrivedAt, pingedAt time.Duration
	for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += clockTestInterval {
		sentAt, previous := elapsed, arrivedAt
		if arrivedAt = elapsed; elapsed >= faultTime {
			sentAt += pause
			arrivedAt = max(previous, sentAt+findQueueDelay(elapsed-faultTime))
		}
		uplink := Uplink{ReadSize: 2000}
		if isSaturated && elapsed >= faultTime {
			uplink.BusyTime = arrivedAt - previous
		}
		if pingedAt > 0 && sentAt > pingedAt && sentAt < answerEnd {
			uplink.RoundTrip, pingedAt = arrivedAt-pingedAt, 0
		} else if pingedAt > 0 {
			uplink.PingAge = arrivedAt - pingedAt
		}
		estimator.ObserveUplink(uplink, arrivedAt)
		estimator.passFrame(media.TrackVideo0, elapsed, elapsed, arrivedAt)
		if estimator.TakePingRequest() && pingedAt == 0 {
			if pingedAt = arrivedAt; elapsed >= faultTime {
				pingCount++
			}
		}
	}
	return pingCount, estimator.tracks.capture.offset
}

func TestBacklogThatGrowsOrDrainsGetsNoPing(t *testing.T) {
	for name, findQueueDelay := range map[string]func(time.Duration) time.Duration{
		"grows slowly": func(elapsed time.Duration) time.Duration { return elapsed / 5 },
		"grows fast":   func(elapsed time.Duration) time.Duration { return elapsed / 2 },
		"drains":       func(elapsed time.Duration) time.Duration { return max(10*time.Second-elapsed/2, 0) },
	} {
		pingCount, adjustment := runPingedShow(0, time.Hour, true, findQueueDelay)
		assert.Zero(t, pingCount, name)
		assert.Less(t, adjustment, maxJumpError, name)
	}
}

func TestSteadyBacklogBehindAProxyKeepsItsCaptureTimes(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 8 * time.Second, 20 * time.Second} {
		pingCount, adjustment := runPingedShow(0, time.Hour, false, func(time.Duration) time.Duration { return delay })
		assert.LessOrEqual(t, pingCount, 2, "delay %s", delay)
		assert.Less(t, adjustment, maxJumpError, "delay %s", delay)
	}
}

func TestPauseIsFollowedWheneverTheEncoderStopsAnswering(t *testing.T) {
	const pause = 4 * time.Second
	for _, answerEnd := range []time.Duration{0, 1500 * time.Millisecond, 4 * time.Second, time.Hour} {
		_, adjustment := runPingedShow(pause, answerEnd, false, func(time.Duration) time.Duration { return 0 })
		assert.InDelta(t, pause, adjustment, float64(maxJumpError), "answers until %s", answerEnd)
	}
}

// A ping would reset the connection of an encoder that has closed its socket behind such a backlog.
func TestEncoderWithUnsentMediaGetsNoPing(t *testing.T) {
	for _, stall := range []time.Duration{700 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		for _, growth := range []float64{-0.01, 0, 0.01, 0.2} {
			pingCount, adjustment := runPingedShow(0, time.Hour, true, func(elapsed time.Duration) time.Duration { return stall + time.Duration(growth*float64(elapsed)) })
			assert.Zero(t, pingCount, "stall %s, growth %v", stall, growth)
			assert.Less(t, adjustment, maxJumpError, "stall %s, growth %v", stall, growth)
		}
	}
}

// An encoder that sends a file faster than real time has no delay, and closes with a full send buffer.
func TestEncoderThatFillsItsUplinkFromTheStartGetsNoPing(t *testing.T) {
	estimator := newUplinkEstimator()
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += clockTestInterval {
		estimator.ObserveUplink(Uplink{ReadSize: 2000, BusyTime: clockTestInterval / 2}, elapsed/2)
		estimator.passFrame(media.TrackVideo0, elapsed, elapsed, elapsed/2)
		assert.False(t, estimator.TakePingRequest(), "ping at %s", elapsed)
	}
}

// A proxy that forwards whole messages hides the saturation, but not that the media is ahead of real time.
func TestEncoderThatIsFasterThanRealTimeBehindAProxyGetsNoPing(t *testing.T) {
	for _, speed := range []float64{1.1, 1.5, 2, 10} {
		estimator := newUplinkEstimator()
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += clockTestInterval {
			arrivedAt := time.Duration(float64(elapsed) / speed)
			estimator.ObserveUplink(Uplink{ReadSize: 2000}, arrivedAt)
			estimator.passFrame(media.TrackVideo0, elapsed, elapsed, arrivedAt)
			if !assert.False(t, estimator.TakePingRequest(), "ping at %s with speed %v", elapsed, speed) {
				break
			}
		}
	}
}

func TestEncoderThatStartsWithABurstGetsAPingAfterIt(t *testing.T) {
	const burstDuration = 5 * time.Second
	estimator, hasPing := newUplinkEstimator(), false
	for elapsed := time.Duration(0); elapsed < burstDuration+4*delayWindow; elapsed += clockTestInterval {
		arrivedAt := max(elapsed-burstDuration, 0)
		estimator.ObserveUplink(Uplink{ReadSize: 2000}, arrivedAt)
		estimator.passFrame(media.TrackVideo0, elapsed, elapsed, arrivedAt)
		hasPing = estimator.TakePingRequest() || hasPing
	}
	assert.True(t, hasPing)
}

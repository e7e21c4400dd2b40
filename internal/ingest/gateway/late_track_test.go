package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestStalledTrackThatCatchesUpByThreePercentKeepsItsTimestamps(t *testing.T) {
	const stallStart, stallDuration, speed = 3 * time.Second, 4 * time.Second, 1.03
	for _, isVideo := range []bool{false, true} {
		misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
			if frame.isVideo == isVideo && frame.capturedAt >= stallStart {
				frame.arrivalTime = stallStart + stallDuration + time.Duration(float64(frame.capturedAt-stallStart)/speed)
			}
		})
		assert.LessOrEqual(t, misalignment, time.Second/30, "misalignment with isVideo=%t", isVideo)
	}
}

func TestUnevenTrackWhoseTimestampsPauseIsRealigned(t *testing.T) {
	const pauseStart, pause = 4 * time.Second, 4 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	deliverInBursts := func(length time.Duration) func(*sourceFrame) {
		return func(frame *sourceFrame) { frame.arrivalTime = frame.arrivalTime.Truncate(length) + length }
	}
	for name, test := range map[string]struct {
		isVideo bool
		change  func(*sourceFrame)
	}{
		"audio in bursts of 130 ms": {false, deliverInBursts(130 * time.Millisecond)},
		"audio in bursts of 500 ms": {false, deliverInBursts(500 * time.Millisecond)},
		"video in bursts of 250 ms": {true, deliverInBursts(250 * time.Millisecond)},
		"video with dropped frames": {true, func(frame *sourceFrame) { frame.isDropped = random.IntN(4) == 0 }},
		"video with uneven intervals": {true, func(frame *sourceFrame) {
			jitter := time.Duration(random.IntN(20)) * time.Millisecond
			frame.capturedAt, frame.timestamp, frame.arrivalTime = frame.capturedAt+jitter, frame.timestamp+jitter, frame.arrivalTime+jitter
		}},
	} {
		misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
			if frame.isVideo != test.isVideo {
				return
			}
			if test.change(frame); frame.capturedAt >= pauseStart {
				frame.isDropped, frame.timestamp = frame.isDropped || frame.capturedAt < pauseStart+pause, frame.timestamp-pause
			}
		})
		assert.LessOrEqual(t, misalignment, time.Second/30, name)
	}
}

func TestStalledTrackThatCatchesUpLaterKeepsItsTimestamps(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-13", func(t *testing.T) {
		const stallStart, stallDuration, catchUpTime = 3 * time.Second, 4 * time.Second, 14 * time.Second
		misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
			if frame.isVideo && frame.capturedAt >= stallStart && frame.capturedAt < catchUpTime {
				frame.arrivalTime = min(frame.arrivalTime+stallDuration, catchUpTime)
			}
		})
		assert.LessOrEqual(t, misalignment, time.Second/30)
	})
}

func TestTracksAreAlignedAgainAfterAConstantDelayEnds(t *testing.T) {
	const stallStart, delayEnd = 2 * time.Second, 6 * time.Second
	for _, delay := range []time.Duration{3500 * time.Millisecond, 4 * time.Second} {
		for _, catchUpFraction := range []float64{1, 0.9, 0.7, 0.5, 0.35} {
			for _, isVideo := range []bool{false, true} {
				misalignment := measureMisalignmentFrom(t, []byte{0x11, 0x90}, 18*time.Second, func(frame *sourceFrame) {
					if frame.isVideo == isVideo && frame.capturedAt >= stallStart {
						frame.arrivalTime += max(delay-time.Duration(catchUpFraction*float64(max(frame.capturedAt-delayEnd, 0))), 0)
					}
				})
				assert.LessOrEqual(t, misalignment, time.Second/30, "delay %s, catch-up fraction %v, isVideo=%t", delay, catchUpFraction, isVideo)
			}
		}
	}
}

package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

// checkEncoderAfterBurst publishes a burst of 40 s, and an encoder that starts at 2 s in the same session.
// The uplink carries five times real time, so it reaches that encoder's frames at 8 s plus stallDuration.
func checkEncoderAfterBurst(t *testing.T, stallStart, stallDuration, dataDelay, failoverAt time.Duration) {
	const burstLength, restartTime = 40 * time.Second, 2 * time.Second
	tracks := [][]*hostFrame{generateAudio(48000, 0, time.Minute), generateVideo(30, 30, 0, time.Minute)}
	for _, frame := range slices.Concat(tracks...) {
		if frame.sendAt = frame.capturedAt/5 + testEncoderDelay; frame.sendAt > stallStart {
			frame.sendAt, frame.dataDelay = frame.sendAt+stallDuration, dataDelay
		}
		if frame.captureError = frame.capturedAt/50 - frame.capturedAt; frame.capturedAt >= burstLength {
			frame.DecodeTime, frame.captureError = frame.DecodeTime-burstLength, restartTime-burstLength
			frame.sendAt = max(frame.sendAt, frame.capturedAt+frame.captureError+testEncoderDelay)
		}
	}
	s := newSimulation(t)
	s.failovers = []time.Duration{failoverAt}
	s.publish(tracks...)
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
	for _, record := range s.records {
		if record.Entry.Tracks[0].Present && record.Entry.DiscontinuitySequence > 0 {
			first := s.sent[media.TrackAudio][FindPartFrames(record, media.TrackAudio).First]
			assert.WithinDuration(t, testStart.Add(first.capturedAt+first.captureError), record.Entry.CaptureTime, 250*time.Millisecond, "a live entry has a wrong capture time")
		}
	}
}

func TestEncoderThatFollowsABurstIsSavedAcrossAFailover(t *testing.T) {
	for failoverAt := 7 * time.Second; failoverAt <= 11*time.Second; failoverAt += 100 * time.Millisecond {
		t.Run(failoverAt.String(), func(t *testing.T) { checkEncoderAfterBurst(t, 0, 0, 0, failoverAt) })
	}
}

func TestBurstWithAStallAndAFailoverLosesNoFrame(t *testing.T) {
	checkStallsInBurst(t, 3*time.Second, 3500*time.Millisecond)
}

// checkStallsInBurst draws stalls that start within span after earliest, each with a failover.
func checkStallsInBurst(t *testing.T, earliest, span time.Duration) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			stallStart, stallDuration := earliest+drawDuration(span), drawDuration(6*time.Second)
			failoverAt := stallStart + stallDuration + drawDuration(2*time.Second) - 200*time.Millisecond
			checkEncoderAfterBurst(t, stallStart, stallDuration, time.Duration(seed%2)*time.Second, failoverAt)
		})
	}
}

func TestFailoverAfterAStallAtTheEndOfABurstLosesNoFrame(t *testing.T) {
	checkEncoderAfterBurst(t, 7700*time.Millisecond, 4600*time.Millisecond, time.Second, 13250*time.Millisecond)
}

func TestFailoverAfterAStallAroundTheEndOfABurstLosesNoFrame(t *testing.T) {
	checkStallsInBurst(t, 6*time.Second, 3*time.Second)
}

func TestFailoverInTheLastSlotOfABurstLosesNoFrame(t *testing.T) {
	checkEncoderAfterBurst(t, 6718*time.Millisecond, 5503*time.Millisecond, 0, 13736*time.Millisecond)
}

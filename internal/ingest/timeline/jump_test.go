package timeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailoverAfterAJumpOfAnyLengthInABacklogLosesNoFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration {
			return time.Duration(random.Int64N(int64(limit))).Round(5 * time.Millisecond)
		}
		test := discontinuityCase{
			frameRate: 30, jump: []time.Duration{-1500 * time.Millisecond, 100 * time.Second, -6 * time.Second}[seed%3] + drawDuration(1300*time.Millisecond),
			stallStart: 3500*time.Millisecond + drawDuration(2500*time.Millisecond), speed: []int{2, 100}[random.IntN(2)],
			dataDelay: drawDuration(3*time.Second) * time.Duration(random.IntN(2)),
		}
		test.stallEnd = test.stallStart + 2*time.Second + drawDuration(4*time.Second)
		test.failovers = []time.Duration{test.stallEnd + drawDuration(3*time.Second)}
		t.Run(fmt.Sprint("seed ", seed), test.checkNoFrameIsLost)
	}
}

func TestFailoverInABacklogOfAudioBetweenTwoGridPositionsLosesNoFrame(t *testing.T) {
	discontinuityCase{
		frameRate: 12, jump: -1375 * time.Millisecond, audioLag: 2569 * time.Millisecond,
		stallStart: 5817 * time.Millisecond, stallEnd: 9906 * time.Millisecond, speed: 2, failovers: []time.Duration{11886 * time.Millisecond},
	}.checkNoFrameIsLost(t)
}

func TestTwoFailoversAfterAJumpInABacklogLoseNoFrame(t *testing.T) {
	discontinuityCase{
		frameRate: 30, jump: -4768 * time.Millisecond, videoLag: 495 * time.Millisecond, stallStart: 3736 * time.Millisecond, stallEnd: 7986 * time.Millisecond,
		speed: 2, failovers: []time.Duration{9534 * time.Millisecond, 10793 * time.Millisecond},
	}.checkNoFrameIsLost(t)
}

func TestFailoverAtTheFirstFrameAfterASmallBackwardJumpLosesNoFrame(t *testing.T) {
	discontinuityCase{
		frameRate: 12, jump: -1012 * time.Millisecond, videoLag: 1559 * time.Millisecond, stallStart: 3917 * time.Millisecond, stallEnd: 7723 * time.Millisecond,
		speed: 2, dataDelay: 1915 * time.Millisecond, failovers: []time.Duration{8053 * time.Millisecond, 9457 * time.Millisecond},
	}.checkNoFrameIsLost(t)
}

func TestFailoverInABacklogOfAudioWithDriftOrJitterLosesNoFrame(t *testing.T) {
	t.Parallel()
	const stallStart, stallEnd = 4 * time.Second, 10 * time.Second
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random = rand.New(rand.NewPCG(seed, 3))
			drawError := func(limit time.Duration) time.Duration {
				return time.Duration(s.random.Int64N(int64(2*limit+1))) - limit
			}
			// The origin corrects neither of these, because their mean is under maxAudioError.
			maxDrift, maxJitter := 12*time.Millisecond, time.Duration(0)
			if seed%2 == 1 {
				maxDrift, maxJitter = 6*time.Millisecond, 8*time.Millisecond
			}
			audio, drift := generateAudio(48000, 0, 18*time.Second), drawError(maxDrift)
			for _, frame := range audio[10:] {
				if frame.DecodeTime += drift + drawError(maxJitter); frame.sendAt > stallStart {
					frame.sendAt = max(frame.sendAt, stallEnd+(frame.sendAt-stallStart)/2)
				}
			}
			s.failovers = []time.Duration{stallEnd + time.Second + drawError(time.Second)}
			s.publish(audio)
			require.Equal(t, noFrames, s.finish(true).discardedCount)
		})
	}
}

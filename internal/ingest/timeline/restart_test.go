package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// publishAfterRestart publishes a session until 3 s, and a second one whose uplink is down until connectTime.
func (s *simulation) publishAfterRestart(restartTime, connectTime time.Duration, speed, sampleRate int, videoLag time.Duration) result {
	s.publish(generateAudio(48000, 0, 3*time.Second), generateVideo(30, 30, 0, 3*time.Second))
	tracks := [][]*hostFrame{generateAudio(sampleRate, restartTime, 32*time.Second), addLag(generateVideo(30, 30, restartTime, 32*time.Second), videoLag)}
	for _, frame := range slices.Concat(tracks...) {
		frame.DecodeTime -= restartTime
		frame.sendAt = max(frame.sendAt, connectTime+(frame.sendAt-restartTime)/time.Duration(speed))
	}
	s.configuresBeforeResend = true
	s.publishDeclared(tracks...)
	return s.finish(true)
}

func TestSessionThatStartsInAnOutageSavesItsBacklogAtItsCaptureTimes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random = rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
			restartTime := 3100*time.Millisecond + drawDuration(3*time.Second).Round(time.Millisecond)
			connectTime := restartTime + 2500*time.Millisecond + drawDuration(9*time.Second)
			if seed%2 == 1 {
				s.failovers = []time.Duration{connectTime + drawDuration(4*time.Second) - time.Second/2}
			}
			summary := s.publishAfterRestart(restartTime, connectTime, []int{2, 100}[s.random.IntN(2)], []int{48000, 44100}[s.random.IntN(2)], time.Duration(s.random.IntN(2))*time.Second)
			require.Equal(t, noFrames, summary.discardedCount)
			assert.Less(t, s.checkFrames().maxCaptureError, 2*oneFrame)
		})
	}
}

func TestSessionFromBeforeTheOutageIsSavedWhole(t *testing.T) {
	assert.Equal(t, noFrames, newSimulation(t).publishAfterRestart(1500*time.Millisecond, 9*time.Second, 100, 48000, 0).discardedCount)
}

func TestSessionThatConnectsPromptlyDuringAHoldIsLiveFromItsFirstFrame(t *testing.T) {
	requireAllLive(t, newSimulation(t).publishAfterRestart(7*time.Second, 7800*time.Millisecond, 100, 48000, 0))
}

func TestSessionWithAConstantDelayThatStartsDuringAHoldIsLive(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 4 * time.Second} {
		s := newSimulation(t)
		s.publish(generateAudio(48000, 0, 3*time.Second))
		s.publish(addLag(generateAudio(48000, 6*time.Second, 20*time.Second), delay))
		summary := s.finish(true)
		assert.Equal(t, noFrames, summary.discardedCount, "delay %s", delay)
		assert.LessOrEqual(t, summary.lateCount[media.TrackAudio], len(generateAudio(48000, 0, delay)), "delay %s", delay)
	}
}

func TestPicturesFromBeforeASwitchOfHostsAreSavedWithTheirKeyframe(t *testing.T) {
	const switchTime, keyframeInterval = 6 * time.Second, 120
	for _, failovers := range [][]time.Duration{nil, {7 * time.Second}} {
		for _, isEarlierRelease := range []bool{false, true} {
			s := newSimulation(t)
			s.isLegacyHost, s.resendsAllPictures = isEarlierRelease, isEarlierRelease
			s.publish(generateAudio(48000, 0, switchTime), generateVideo(30, 30, 0, switchTime))
			s.finish(false)
			audio, video := generateAudio(48000, 4*time.Second, showLength), generateVideo(30, keyframeInterval, 4*time.Second, showLength)
			for _, frame := range slices.Concat(audio, video) {
				frame.sendAt = max(frame.sendAt, switchTime+testEncoderDelay+frame.sendAt/100)
			}
			s.failovers = failovers
			s.publish(audio, video)
			summary := s.finish(true)
			assert.Equal(t, noFrames, summary.discardedCount)
			assert.Equal(t, keyframeInterval, summary.lateCount[media.TrackVideo0])
		}
	}
}

func TestPicturesAfterAKeyframeThatIsTooOldAreDiscarded(t *testing.T) {
	s := newSimulation(t)
	s.maxLiveAge = time.Second
	video := generateVideo(30, 120, 0, 8*time.Second)
	for _, frame := range video {
		frame.sendAt = maxLateFrameAge + time.Second
	}
	s.publish(video)
	s.finish(true)
	for number, frame := range video {
		require.Equal(t, number >= 120, frame.outcome.Saved, "picture %d", number)
	}
}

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

// discontinuityCase is a show of 18 s that changes at 6 s.
type discontinuityCase struct {
	frameRate                             int
	changesSampleRate, changesPictureSize bool
	jump, audioLag, videoLag              time.Duration
	// The uplink stops from stallStart to stallEnd, and then sends at speed times real time.
	stallStart, stallEnd time.Duration
	speed                int
	// dataDelay applies to the video from stallStart on.
	dataDelay time.Duration
	failovers []time.Duration
}

func (c discontinuityCase) checkNoFrameIsLost(t *testing.T) {
	const changeAt, end = 6 * time.Second, 18 * time.Second
	audio, video := generateAudio(48000, 0, end), generateVideo(float64(c.frameRate), 2*c.frameRate, 0, end)
	if c.changesSampleRate {
		audio = slices.Concat(generateAudio(48000, 0, changeAt-20*time.Millisecond), generateAudio(44100, changeAt, end))
	}
	rotated := newVideoConfig(media.TrackVideo0, 180, 320)
	for _, frame := range video {
		if frame.isPSlice = true; frame.Keyframe {
			frame.paddingSize = 200
		}
		if c.changesPictureSize && frame.capturedAt >= changeAt {
			frame.config = rotated
		}
	}
	addTimestampJump(c.jump, audio, video)
	for _, frame := range slices.Concat(addLag(audio, c.audioLag), addLag(video, c.videoLag)) {
		if frame.sendAt > c.stallStart {
			frame.sendAt, frame.dataDelay = max(frame.sendAt, c.stallEnd+(frame.sendAt-c.stallStart)/time.Duration(c.speed)), c.dataDelay
		}
	}
	s := newSimulation(t)
	s.failovers = c.failovers
	s.publishDeclared(audio, video)
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount, "%+v", c)
	assert.LessOrEqual(t, summary.discontinuityCount, 2, "%+v", c)
}

func TestDiscontinuityWithLagStallAndFailoverLosesNoFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		test := discontinuityCase{
			frameRate: []int{30, 12, 2}[random.IntN(3)], changesSampleRate: random.IntN(2) == 0, changesPictureSize: random.IntN(4) == 0,
			jump:       []time.Duration{0, 100 * time.Second, 2500 * time.Millisecond, -6 * time.Second}[random.IntN(4)],
			stallStart: 3500*time.Millisecond + drawDuration(5*time.Second), speed: []int{2, 100}[random.IntN(2)],
			dataDelay: drawDuration(3*time.Second) * time.Duration(random.IntN(2)),
		}
		test.stallEnd = test.stallStart + drawDuration(5*time.Second)
		if lag := drawDuration(2800 * time.Millisecond); seed%3 == 1 {
			test.audioLag = lag
		} else if seed%3 == 2 {
			test.videoLag = lag
		}
		if seed%2 == 1 {
			test.failovers = []time.Duration{max(test.stallEnd, 6*time.Second) + drawDuration(3*time.Second)}
		}
		t.Run(fmt.Sprint("seed ", seed), test.checkNoFrameIsLost)
	}
}

func TestFailoverAtAChangeOfPictureSizeInABacklogLosesNoFrame(t *testing.T) {
	for failoverAt := 9700 * time.Millisecond; failoverAt < 10*time.Second; failoverAt += 10 * time.Millisecond {
		t.Run(failoverAt.String(), discontinuityCase{
			frameRate: 30, changesPictureSize: true, stallStart: 5191 * time.Millisecond, stallEnd: 9298 * time.Millisecond, speed: 2, failovers: []time.Duration{failoverAt},
		}.checkNoFrameIsLost)
	}
}

func TestVideoThatIsLateAtAFailoverMakesNoDiscontinuity(t *testing.T) {
	video := delayFrames(generateVideo(30, 30, 0, showLength), 4200*time.Millisecond, 5100*time.Millisecond)
	for _, frame := range video {
		frame.isPSlice = true
	}
	s := newSimulation(t)
	s.failovers = []time.Duration{5 * time.Second}
	s.publish(generateAudio(48000, 0, showLength), video)
	assert.Zero(t, s.records[len(s.records)-1].Entry.DiscontinuitySequence)
}

func TestFailoverAfterASmallBackwardJumpInABacklogLosesNoFrame(t *testing.T) {
	discontinuityCase{
		frameRate: 30, jump: -800 * time.Millisecond, stallStart: 5600 * time.Millisecond, stallEnd: 9200 * time.Millisecond, speed: 2, failovers: []time.Duration{11 * time.Second},
	}.checkNoFrameIsLost(t)
}

func TestTrackThatIsRemovedWhileItsFramesAwaitADiscontinuityIsSaved(t *testing.T) {
	audio, video := generateAudio(48000, 0, 4500*time.Millisecond), generateVideo(30, 30, 0, 6500*time.Millisecond)
	addTimestampJump(time.Hour, video)
	s := newSimulation(t)
	s.publishDeclared(addLag(audio, 2*time.Second), video)
	require.NoError(t, s.cutter.Configure(media.TrackConfig{Track: media.TrackVideo0}))
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}

func TestLastLateFramesOfARemovedTrackAreSavedAfterAFailover(t *testing.T) {
	const restartTime, stallStart, stallEnd = 6 * time.Second, 3 * time.Second, 9 * time.Second
	for failoverAt := stallEnd; failoverAt < stallEnd+time.Second; failoverAt += 20 * time.Millisecond {
		audio, video := generateAudio(48000, 0, 14*time.Second), generateVideo(30, 30, 0, restartTime-100*time.Millisecond)
		addTimestampJump(-restartTime, audio)
		for _, frame := range slices.Concat(audio, video) {
			if frame.sendAt > stallStart {
				frame.sendAt, frame.dataDelay = max(frame.sendAt, stallEnd+frame.sendAt/100), time.Second
			}
		}
		s := newSimulation(t)
		s.failovers = []time.Duration{failoverAt}
		s.publish(audio, video)
		require.NoError(t, s.cutter.Configure(media.TrackConfig{Track: media.TrackVideo0}))
		s.advance(s.now + time.Second)
		require.NotNil(t, video[len(video)-1].outcome, "failover at %s", failoverAt)
		require.Equal(t, noFrames, s.finish(true).discardedCount, "failover at %s", failoverAt)
	}
}

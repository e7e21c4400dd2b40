package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/media"
)

// publishWithOutage publishes tracks over an uplink that is down from 3 to 11 s.
func (s *simulation) publishWithOutage(tracks ...[]*hostFrame) result {
	for _, frame := range slices.Concat(tracks...) {
		if frame.sendAt > 3*time.Second {
			frame.sendAt = max(frame.sendAt, 11*time.Second+frame.sendAt/100)
		}
	}
	s.publish(tracks...)
	return s.finish(true)
}

func TestTimestampJumpInABacklogLosesNoFrame(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 2 * time.Second, -500 * time.Millisecond, -6 * time.Second} {
		t.Run(jump.String(), func(t *testing.T) {
			audio, video := generateAudio(48000, 0, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second)
			addTimestampJump(jump, audio, video)
			summary := newSimulation(t).publishWithOutage(audio, video)
			assert.Equal(t, noFrames, summary.discardedCount)
			assert.InDelta(t, jump.Abs(), summary.maxMisalignment, float64(timestampTolerance), "frames must move by exactly the jump")
		})
	}
}

func publishFormatChangeInABacklog(t *testing.T) result {
	audio := slices.Concat(generateAudio(48000, 0, 6*time.Second), generateAudio(44100, 6*time.Second, 15*time.Second))
	return newSimulation(t).publishWithOutage(audio, generateVideo(30, 30, 0, 15*time.Second))
}

func TestAudioFormatChangeInABacklogLosesNoVideo(t *testing.T) {
	assert.Zero(t, publishFormatChangeInABacklog(t).discardedCount[media.TrackVideo0])
}

func TestAudioFormatChangeInABacklogLosesNoAudio(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-10", func(t *testing.T) {
		assert.Zero(t, publishFormatChangeInABacklog(t).discardedCount[media.TrackAudio])
	})
}

func TestAcknowledgementsAreRepeatedAfterALongOutage(t *testing.T) {
	s := newSimulation(t)
	frames := generateAudio(48000, 0, time.Second)
	s.publish(frames)
	s.advance(2 * acknowledgementLifetime)
	frames[0].outcome = nil
	s.resumeSession()
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}

func TestTimestampJumpWithALateTrackLosesNoFrame(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-10", func(t *testing.T) {
		audio, video := generateAudio(48000, 0, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second)
		for _, frame := range video {
			frame.sendAt += 2 * time.Second
		}
		addTimestampJump(time.Hour, audio, video)
		s := newSimulation(t)
		s.publish(audio, video)
		assert.Equal(t, noFrames, s.finish(true).discardedCount)
	})
}

// addTimestampJump adds jump to the decode times from 6 s on.
func addTimestampJump(jump time.Duration, tracks ...[]*hostFrame) {
	for _, frame := range slices.Concat(tracks...) {
		if frame.capturedAt >= 6*time.Second {
			frame.DecodeTime += jump
		}
	}
}

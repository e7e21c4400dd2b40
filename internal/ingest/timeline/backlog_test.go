package timeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// The catalog finds the pauses of a replay between runs.
func TestNoBacklogRunSpansAPauseOfItsVideo(t *testing.T) {
	const pauseStart, pauseEnd = 5 * time.Second, 8 * time.Second
	s := newSimulation(t)
	summary := s.publishWithOutage(generateAudio(48000, 0, 15*time.Second), removeFrames(generateVideo(30, 45, 0, 15*time.Second), pauseStart, pauseEnd))
	assert.Equal(t, noFrames, summary.discardedCount)
	runCount := 0
	for _, record := range s.records {
		state, err := record.DecodeOriginState()
		require.NoError(t, err)
		for _, run := range state.Backlog {
			if run.Track.IsVideo() {
				runCount++
				assert.Less(t, run.LastDecodeTime-run.FirstDecodeTime, time.Duration(run.Count)*time.Second/30+time.Second/2)
			}
		}
	}
	assert.Positive(t, runCount)
}

func TestTimestampJumpInABacklogLosesNoFrame(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, 2 * time.Second, -500 * time.Millisecond, -6 * time.Second} {
		t.Run(jump.String(), func(t *testing.T) {
			audio, video := generateAudio(48000, 0, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second)
			addTimestampJump(jump, audio, video)
			summary := newSimulation(t).publishWithOutage(audio, video)
			assert.Equal(t, noFrames, summary.discardedCount)
			assert.Less(t, summary.maxMisalignment, oneFrame)
			assert.Less(t, summary.maxCaptureError, media.TimestampTolerance)
		})
	}
}

func TestTimestampJumpKeepsAudioOnItsGrid(t *testing.T) {
	for _, sampleRate := range []int{16000, 44100, 48000} {
		for jumpAt := 3 * time.Second; jumpAt < 3100*time.Millisecond; jumpAt += 10 * time.Millisecond {
			audio, video := generateAudio(sampleRate, 0, 6*time.Second), generateVideo(30, 30, 0, 6*time.Second)
			for _, frame := range slices.Concat(audio, video) {
				if frame.capturedAt >= jumpAt {
					frame.DecodeTime += time.Hour
				}
			}
			s := newSimulation(t)
			s.publish(audio, video)
			assert.Less(t, s.finish(true).maxMisalignment, 3*time.Millisecond, "%d Hz, jump at %s", sampleRate, jumpAt)
		}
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
	assert.Zero(t, publishFormatChangeInABacklog(t).discardedCount[media.TrackAudio])
	for _, rates := range [][3]int{{48000, 16000, 48000}, {16000, 96000, 44100}, {44100, 48000, 48000}} {
		for changeAt := 5 * time.Second; changeAt < 5200*time.Millisecond; changeAt += 50 * time.Millisecond {
			audio := slices.Concat(generateAudio(rates[0], 0, changeAt), generateAudio(rates[1], changeAt+60*time.Millisecond, 8*time.Second),
				generateAudio(rates[2], 8060*time.Millisecond, 15*time.Second))
			summary := newSimulation(t).publishWithOutage(audio, generateVideo(30, 30, 0, 15*time.Second))
			assert.Equal(t, noFrames, summary.discardedCount, "rates %v from %s", rates, changeAt)
			assert.Less(t, summary.maxMisalignment, 70*time.Millisecond, "one frame at 16 kHz")
		}
	}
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

// forEachLag runs test with audio and then video as the track that lags.
func forEachLag(t *testing.T, test func(t *testing.T, lateIndex int, lag time.Duration)) {
	for lateIndex, name := range []string{"audio", "video"} {
		for _, lag := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 2800 * time.Millisecond} {
			t.Run(name+" "+lag.String(), func(t *testing.T) { test(t, lateIndex, lag) })
		}
	}
}

func TestTimestampJumpWithALateTrackLosesNoFrame(t *testing.T) {
	forEachLag(t, func(t *testing.T, lateIndex int, lag time.Duration) {
		for _, jump := range []time.Duration{time.Hour, -6 * time.Second} {
			for _, hasOutage := range []bool{false, true} {
				tracks := [][]*hostFrame{generateAudio(48000, 0, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second)}
				addLag(tracks[lateIndex], lag)
				addTimestampJump(jump, tracks...)
				s := newSimulation(t)
				if s.declarationWindow = MaxTrackLag; hasOutage {
					assert.Equal(t, noFrames, s.publishWithOutage(tracks...).discardedCount, "jump %s in an outage", jump)
					continue
				}
				s.publish(tracks...)
				summary := s.finish(true)
				assert.Equal(t, noFrames, summary.discardedCount, "jump %s", jump)
				assert.Equal(t, 1, summary.discontinuityCount, "jump %s", jump)
			}
		}
	})
}

func TestAudioFormatChangeWithALateTrackLosesNoFrame(t *testing.T) {
	forEachLag(t, func(t *testing.T, lateIndex int, lag time.Duration) {
		audio := slices.Concat(generateAudio(48000, 0, 6*time.Second), generateAudio(44100, 6*time.Second, 15*time.Second))
		tracks := [][]*hostFrame{audio, generateVideo(30, 30, 0, 15*time.Second)}
		addLag(tracks[lateIndex], lag)
		s := newSimulation(t)
		s.declarationWindow = MaxTrackLag
		s.publish(tracks...)
		summary := s.finish(true)
		assert.Equal(t, noFrames, summary.discardedCount)
		assert.Equal(t, 1, summary.discontinuityCount)
	})
}

func TestFailoverInABacklogLosesNoFrame(t *testing.T) {
	for name, addDiscontinuity := range map[string]func(audio, video []*hostFrame) []*hostFrame{
		"no discontinuity": func(audio, _ []*hostFrame) []*hostFrame { return audio },
		"timestamp jump": func(audio, video []*hostFrame) []*hostFrame {
			addTimestampJump(time.Hour, audio, video)
			return audio
		},
		"audio format": func(_, _ []*hostFrame) []*hostFrame {
			return slices.Concat(generateAudio(48000, 0, 6*time.Second), generateAudio(44100, 6*time.Second, 15*time.Second))
		},
	} {
		for _, dataDelay := range []time.Duration{0, 500 * time.Millisecond} {
			for failoverAt := 11 * time.Second; failoverAt < 11400*time.Millisecond; failoverAt += 20 * time.Millisecond {
				t.Run(fmt.Sprint(name, " ", dataDelay, " ", failoverAt), func(t *testing.T) {
					video := generateVideo(30, 30, 0, 15*time.Second)
					for _, frame := range video {
						frame.dataDelay = dataDelay
					}
					s := newSimulation(t)
					s.failovers = []time.Duration{failoverAt}
					assert.Equal(t, noFrames, s.publishWithOutage(addDiscontinuity(generateAudio(48000, 0, 15*time.Second), video), video).discardedCount)
				})
			}
		}
	}
}

// addTimestampJump adds jump to the decode times from 6 s on.
func addTimestampJump(jump time.Duration, tracks ...[]*hostFrame) {
	for _, frame := range slices.Concat(tracks...) {
		if frame.capturedAt >= 6*time.Second {
			frame.DecodeTime += jump
		}
	}
}

func publishAudioThatStartsInABacklog(t *testing.T) result {
	return newSimulation(t).publishWithOutage(generateAudio(48000, 6*time.Second, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second))
}

func TestAudioThatStartsInABacklogCostsNoVideo(t *testing.T) {
	assert.Zero(t, publishAudioThatStartsInABacklog(t).discardedCount[media.TrackVideo0])
}

func TestTrackThatStartsInABacklogLosesNoFrame(t *testing.T) {
	assert.Zero(t, publishAudioThatStartsInABacklog(t).discardedCount[media.TrackAudio])
}

func TestRenditionThatStartsInABacklogCostsNoOtherFrame(t *testing.T) {
	for _, jump := range []time.Duration{0, -6 * time.Second} {
		added := generateFrames(newVideoConfig(media.VideoTrack(1), 160, 96), 30, 30, 6*time.Second, 15*time.Second)
		tracks := [][]*hostFrame{generateAudio(48000, 0, 15*time.Second), generateVideo(30, 30, 0, 15*time.Second), added}
		addTimestampJump(jump, tracks...)
		summary := newSimulation(t).publishWithOutage(tracks...)
		assert.Zero(t, summary.discardedCount[media.TrackAudio]+summary.discardedCount[media.TrackVideo0], "jump %s", jump)
		assert.Greater(t, summary.liveCount[media.VideoTrack(1)], 60, "jump %s", jump)
	}
}

func TestAudioFormatChangeInABacklogWithALateTrackLosesNoFrame(t *testing.T) {
	forEachLag(t, func(t *testing.T, lateIndex int, lag time.Duration) {
		audio := slices.Concat(generateAudio(48000, 0, 6*time.Second), generateAudio(44100, 6*time.Second, 15*time.Second))
		tracks := [][]*hostFrame{audio, generateVideo(30, 15, 0, 15*time.Second)}
		addLag(tracks[lateIndex], lag)
		s := newSimulation(t)
		s.declarationWindow = MaxTrackLag
		assert.Equal(t, noFrames, s.publishWithOutage(tracks...).discardedCount)
	})
}

func TestFailoverInASlowlyDeliveredBurstLosesNoFrame(t *testing.T) {
	tracks := [][]*hostFrame{generateAudio(48000, 0, 60*time.Second), generateVideo(30, 30, 0, 60*time.Second)}
	for _, frame := range slices.Concat(tracks...) {
		// A gateway dates a file that is sent at 50 times real time by its arrival.
		frame.sendAt, frame.captureError = frame.capturedAt/5+testEncoderDelay, frame.capturedAt/50-frame.capturedAt
	}
	s := newSimulation(t)
	s.failovers = []time.Duration{8 * time.Second}
	s.publish(tracks...)
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.Zero(t, summary.discontinuityCount)
}

func TestPartAfterAnEmptyOneStartsAtItsOwnEntry(t *testing.T) {
	// The format change makes a short entry without video while video frames are pending.
	audio := slices.Concat(generateAudio(48000, 0, 6*time.Second), generateAudio(44100, 6*time.Second, 15*time.Second))
	summary := newSimulation(t).publishWithOutage(addLag(audio, 90*time.Millisecond), generateVideo(30, 4, 0, 15*time.Second))
	assert.Equal(t, noFrames, summary.discardedCount)
}

func TestEncoderThatFollowsASlowlyDeliveredBurstLosesNoFrame(t *testing.T) {
	const burstLength = 20 * time.Second
	tracks := [][]*hostFrame{generateAudio(48000, 0, 30*time.Second), generateVideo(30, 30, 0, 30*time.Second)}
	for _, frame := range slices.Concat(tracks...) {
		if frame.sendAt = frame.capturedAt/5 + testEncoderDelay; frame.capturedAt < burstLength {
			frame.captureError = frame.capturedAt/50 - frame.capturedAt
		} else {
			frame.DecodeTime, frame.captureError = frame.DecodeTime-burstLength, 1500*time.Millisecond-burstLength
			frame.sendAt = max(frame.sendAt, frame.capturedAt+frame.captureError+testEncoderDelay)
		}
	}
	s := newSimulation(t)
	s.publish(tracks...)
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}

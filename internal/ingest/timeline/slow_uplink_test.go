package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// publishAudioFirstAfterAStall publishes audio and video that lags by 2 s. The uplink
// stalls from 5.1 to 6.9 s, and then delivers the queued audio before the queued video.
func publishAudioFirstAfterAStall(t *testing.T, audio []*hostFrame) result {
	const stallStart, stallEnd = 5100 * time.Millisecond, 6900 * time.Millisecond
	video := addLag(generateVideo(30, 60, 0, 16*time.Second), 2*time.Second)
	for _, frame := range slices.Concat(audio, video) {
		if frame.sendAt > stallStart {
			frame.sendAt = max(frame.sendAt, stallEnd)
		}
	}
	s := newSimulation(t)
	s.declarationWindow = MaxTrackLag
	s.publish(audio, video)
	return s.finish(true)
}

func TestAudioThatOvertakesLaggingVideoLosesNoFrame(t *testing.T) {
	assert.Equal(t, noFrames, publishAudioFirstAfterAStall(t, generateAudio(48000, 0, 16*time.Second)).discardedCount)
}

func TestAudioFormatChangeThatOvertakesLaggingVideoLosesNoFrame(t *testing.T) {
	audio := slices.Concat(generateAudio(48000, 0, 5980*time.Millisecond), generateAudio(44100, 6*time.Second, 16*time.Second))
	assert.Equal(t, noFrames, publishAudioFirstAfterAStall(t, audio).discardedCount)
}

// addUplinkStall stops the uplink for duration from 5.1 s on, and delays video data by 3 s from 3 s on.
func addUplinkStall(duration time.Duration, tracks ...[]*hostFrame) {
	const stallStart = 5100 * time.Millisecond
	for _, frame := range slices.Concat(tracks...) {
		if frame.sendAt > stallStart {
			frame.sendAt = max(frame.sendAt, stallStart+duration)
		}
		if frame.Track.IsVideo() && frame.sendAt > 3*time.Second {
			frame.dataDelay = 3 * time.Second
		}
	}
}

func TestTimestampJumpThatOvertakesVideoLosesNoFrame(t *testing.T) {
	for _, jump := range []time.Duration{100 * time.Second, 2 * time.Second, -300 * time.Millisecond, -100 * time.Second} {
		for _, stallDuration := range []time.Duration{1800 * time.Millisecond, 4 * time.Second} {
			for _, lag := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprint(jump, " ", stallDuration, " ", lag), func(t *testing.T) {
					audio, video := generateAudio(48000, 0, 16*time.Second), addLag(generateVideo(30, 60, 0, 16*time.Second), lag)
					addTimestampJump(jump, audio, video)
					addUplinkStall(stallDuration, audio, video)
					s := newSimulation(t)
					s.declarationWindow = MaxTrackLag
					s.publish(audio, video)
					assert.Equal(t, noFrames, s.finish(true).discardedCount)
				})
			}
		}
	}
}

func TestFailoverAfterAFormatChangeThatOvertakesVideoLosesNoFrame(t *testing.T) {
	for _, stallDuration := range []time.Duration{1800 * time.Millisecond, 4 * time.Second} {
		for _, lag := range []time.Duration{0, 2 * time.Second} {
			for failoverAt := 6500 * time.Millisecond; failoverAt < 11*time.Second; failoverAt += 450 * time.Millisecond {
				t.Run(fmt.Sprint(stallDuration, " ", lag, " ", failoverAt), func(t *testing.T) {
					audio := slices.Concat(generateAudio(48000, 0, 5980*time.Millisecond), generateAudio(44100, 6*time.Second, 16*time.Second))
					video := addLag(generateVideo(30, 60, 0, 16*time.Second), lag)
					addUplinkStall(stallDuration, audio, video)
					s := newSimulation(t)
					s.declarationWindow, s.failovers = MaxTrackLag, []time.Duration{failoverAt}
					s.publish(audio, video)
					assert.Equal(t, noFrames, s.finish(true).discardedCount)
				})
			}
		}
	}
}

func TestFailoverAfterAJumpInABacklogKeepsPresentationTimes(t *testing.T) {
	const outageStart, outageEnd, videoDataArrival = 3600 * time.Millisecond, 6600 * time.Millisecond, 14 * time.Second
	audio, video := generateAudio(48000, 0, 16*time.Second), generateVideo(12, 24, 0, 16*time.Second)
	addTimestampJump(100*time.Second, audio, video)
	for _, frame := range slices.Concat(audio, video) {
		if frame.sendAt > outageStart {
			frame.sendAt = max(frame.sendAt, outageEnd+frame.sendAt/100)
		}
		if frame.Track.IsVideo() && frame.sendAt > 2*time.Second {
			frame.dataDelay = max(videoDataArrival-frame.sendAt, 0)
		}
	}
	s := newSimulation(t)
	s.declarationWindow, s.failovers = MaxTrackLag, []time.Duration{11400 * time.Millisecond}
	s.publish(audio, video)
	s.finish(true)
	for _, record := range s.records {
		frames, err := media.DecodeFrames(nil, s.payloads[media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: record.Entry.Index}])
		require.NoError(t, err)
		for _, frame := range frames {
			// The host's composition offsets are 0.
			offset := media.TicksToDuration(frame.CompositionOffset, media.VideoTimescale)
			assert.LessOrEqual(t, offset.Abs(), MaxTrackLag, "composition offset in the part at %s", record.Entry.Start)
		}
	}
}

func TestLaggingKeyframeDoesNotStartTheNextAudioFormat(t *testing.T) {
	for _, frameRate := range []int{2, 30} {
		audio, changedAudio := generateAudio(48000, 0, 5980*time.Millisecond), generateAudio(44100, 6*time.Second, 16*time.Second)
		video := addLag(generateVideo(float64(frameRate), 2*frameRate, 0, 16*time.Second), 2*time.Second)
		// The keyframe of 4 s arrives between the new configuration and its first audio frame.
		keyframeIndex := 4 * frameRate
		s := newSimulation(t)
		s.declarationWindow = MaxTrackLag
		s.publish(audio, video[:keyframeIndex])
		s.sendConfig(changedAudio[0].config)
		remaining := slices.Concat(video[keyframeIndex:], changedAudio)
		slices.SortStableFunc(remaining, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
		s.sendFrames(remaining)
		summary := s.finish(true)
		assert.Equal(t, noFrames, summary.discardedCount, "%d fps", frameRate)
		assert.Equal(t, 1, summary.discontinuityCount, "%d fps", frameRate)
	}
}

func TestFailoverAfterAJumpThatOvertakesVideoKeepsItsParts(t *testing.T) {
	audio, video := generateAudio(48000, 0, 16*time.Second), generateVideo(30, 60, 0, 16*time.Second)
	addTimestampJump(100*time.Second, audio, video)
	addUplinkStall(1800*time.Millisecond, audio, video)
	s := newSimulation(t)
	s.declarationWindow, s.failovers = MaxTrackLag, []time.Duration{7400 * time.Millisecond}
	s.publish(audio, video)
	assert.Equal(t, noFrames, s.finish(true).discardedCount)
}

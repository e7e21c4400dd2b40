package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// The uplink carries each keyframe of 2 MiB and no other picture, until it recovers after 64 s.
func TestHostThatCompletesNoPartIsNotRefusedAndLosesNoFrame(t *testing.T) {
	const duration = 64 * time.Second
	video := generateVideo(10, 10, 0, duration)
	for _, frame := range video {
		if frame.Keyframe {
			frame.paddingSize = 2 << 20
		} else {
			frame.dataDelay = duration - frame.capturedAt
		}
	}
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, duration+time.Second), video)
	s.allowsEmptyParts = true
	summary := s.finish(true)
	require.Equal(t, noFrames, summary.discardedCount)
	require.Positive(t, summary.lateCount[media.TrackVideo0])
}

func TestAudioBacklogIsAwaitedUntilTheHostSendsVideoInstead(t *testing.T) {
	s := newSimulation(t)
	s.startVideoSession()
	s.sendConfig(newAudioConfig(48000))
	addFrame := func(track media.Track, number uint64, isBacklog bool, now time.Duration) bool {
		header := publish.Frame{Track: track, Number: number, Keyframe: true, DecodeTime: time.Duration(number) * 20 * time.Millisecond, Size: 1}
		if !track.IsVideo() {
			header.Data = []byte{1}
		}
		if isBacklog {
			require.NoError(t, s.cutter.AddBacklogFrame(header, s.cutter.session.inputs[track].format.config, testStart.Add(now)))
		} else {
			require.NoError(t, s.cutter.AddFrame(header, testStart.Add(now)))
		}
		return s.cutter.AwaitsAudioBacklog()
	}
	require.True(t, addFrame(media.TrackAudio, 0, false, 0), "after a Start")
	require.False(t, addFrame(media.TrackVideo0, 0, true, 0))
	require.False(t, addFrame(media.TrackAudio, 1, false, 20*time.Millisecond))
	require.True(t, addFrame(media.TrackAudio, 300, false, 6*time.Second), "after a skip")
	require.True(t, addFrame(media.TrackVideo0, 1, true, 7*time.Second), "this frame may be from before the skip")
	require.True(t, addFrame(media.TrackAudio, 2, true, 9*time.Second))
	require.False(t, addFrame(media.TrackVideo0, 2, true, 9*time.Second))
}

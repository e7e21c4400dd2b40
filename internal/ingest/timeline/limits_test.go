package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// startVideoSession starts a session with one rendition, whose frames the test adds itself.
func (s *simulation) startVideoSession() {
	s.session, s.cutter.options.Acknowledge = uint64(testStart.UnixMicro()), func(publish.Acknowledgement) {}
	s.resumeSession()
	s.sendConfig(newVideoConfig(media.TrackVideo0, 320, 180))
}

func TestFrameFarBehindTheOtherTracksWritesNoEntries(t *testing.T) {
	s := newSimulation(t)
	audio := generateAudio(48000, 0, 2*time.Second)
	audio[0].DecodeTime, audio[0].captureError = -20*time.Minute, -20*time.Minute
	s.publish(generateVideo(30, 30, 0, 2*time.Second), audio)
	assert.Equal(t, [media.TrackCount]int{media.TrackAudio: 1}, s.finish(true).discardedCount)
	assert.Less(t, len(s.records), 15)
}

func TestVideoDataMustHaveTheDeclaredSize(t *testing.T) {
	s := newSimulation(t)
	s.startVideoSession()
	header := publish.Frame{Track: media.TrackVideo0, Size: 1}
	require.NoError(t, s.cutter.AddFrame(header, testStart))
	require.ErrorContains(t, s.cutter.AddVideoData(header.Track, 0, make([]byte, 100)), "declares 1")
	require.NoError(t, s.cutter.AddVideoData(header.Track, 1, make([]byte, 100)))
	header.Number, header.DecodeTime = 1, time.Millisecond
	require.ErrorContains(t, s.cutter.AddFrame(header, testStart), "declares 1")
}

func TestHeadersOfAFullBacklogAtAHighFrameRateAreAccepted(t *testing.T) {
	t.Parallel()
	const frameRate = 120
	s := newSimulation(t)
	s.startVideoSession()
	for number := range uint64(290 * frameRate) {
		header := publish.Frame{Track: media.TrackVideo0, Number: number, Keyframe: number%frameRate == 0, DecodeTime: time.Duration(number) * time.Second / frameRate, Size: 1}
		require.NoError(t, s.cutter.AddFrame(header, testStart.Add(header.DecodeTime)))
	}
}

// The audio advances the media time, so the video is within the bitrate limit.
func TestStuckVideoTimestampsGivePartsThatFitALinkMessage(t *testing.T) {
	const frameSize, frameCount = 1 << 20, 70
	s := newSimulation(t)
	s.isLegacyHost = true
	s.startVideoSession()
	s.sendConfig(newAudioConfig(16000))
	const lagCount = 60
	for number := range uint64(lagCount + frameCount) {
		audio := publish.Frame{Track: media.TrackAudio, Number: number, DecodeTime: time.Duration(number) * 64 * time.Millisecond, Size: 1, Data: []byte{1}}
		s.now = audio.DecodeTime
		require.NoError(t, s.cutter.AddFrame(audio, s.getTime()))
		if number >= lagCount {
			require.NoError(t, s.cutter.AddFrame(publish.Frame{Track: media.TrackVideo0, Number: number - lagCount, Size: frameSize}, s.getTime()))
			require.NoError(t, s.cutter.AddVideoData(media.TrackVideo0, number-lagCount, make([]byte, frameSize)))
		}
	}
	s.cutter.Finish(true, s.getTime())
	savedCount := 0
	for _, payload := range s.payloads {
		assert.Less(t, len(payload), 64<<20)
		savedCount += len(payload) / frameSize
	}
	assert.Equal(t, frameCount, savedCount)
}

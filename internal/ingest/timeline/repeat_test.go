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

// generatePausedVideo returns video with one keyframe, and no picture for pause from 2.2 s on.
func generatePausedVideo(pause, end time.Duration) []*hostFrame {
	video := removeFrames(generateVideo(30, 1000, 0, end), 2200*time.Millisecond, 2200*time.Millisecond+pause)
	for _, frame := range video {
		frame.isPSlice = true
	}
	return video
}

func isBlank(entry *media.IndexEntry) bool {
	return slices.ContainsFunc(entry.Tracks, func(track media.TrackEntry) bool { return track.IsBlank })
}

func TestPicturesAfterAGapAreLive(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 1400 * time.Millisecond, 6 * time.Second} {
		for _, isReordered := range []bool{false, true} {
			t.Run(fmt.Sprint(pause, " reordered=", isReordered), func(t *testing.T) {
				video := generatePausedVideo(pause, 14*time.Second)
				for index, frame := range video {
					if isReordered {
						frame.CompositionOffset = [...]time.Duration{167, 67, 0, 33}[index%4] * time.Millisecond
					}
				}
				s := newSimulation(t)
				s.publish(generateAudio(48000, 0, 14*time.Second), video)
				requireAllLive(t, s.finish(true))
				assert.Less(t, s.findLongestPause(), 400*time.Millisecond)
				assert.Zero(t, s.countEntries(isPushOnly))
				assert.Equal(t, pause > time.Second, s.countEntries(isBlank) > 0)
			})
		}
	}
}

func TestVideoThatStopsIsBlankAfterASecondAndThenGivesTheSlate(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 14*time.Second), generatePausedVideo(time.Minute, 14*time.Second))
	s.finish(false)
	for _, record := range s.records {
		video, age := record.Entry.Tracks[1], record.Entry.CaptureTime.Sub(testStart.Add(2167*time.Millisecond))
		assert.Equal(t, age < 7*time.Second, video.Present, "age %s", age)
		if payload := s.payloads[media.PartKey{Channel: "ch0", Track: video.Track, Index: record.Entry.Index}]; video.Present && age > 0 {
			const macroblockCount = 20 * 12
			assert.Equal(t, [2]bool{age > time.Second, age > time.Second}, [2]bool{video.IsBlank, len(payload) > macroblockCount}, "age %s", age)
		}
	}
}

func TestStatusReportsBlankVideoAsNotPresent(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 5*time.Second), generatePausedVideo(time.Minute, 5*time.Second))
	require.True(t, s.cutter.last.Tracks[1].IsBlank)
	assert.False(t, s.cutter.DescribeTracks()[1].Present)
}

func TestStaticPictureWithoutAudioIsLiveOnlyWhileItsHostIsConnected(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		s := newSimulation(t)
		s.sendsPings = isConnected
		s.publish(generatePausedVideo(4*time.Second, 8*time.Second))
		summary := s.finish(true)
		assert.Equal(t, isConnected, summary.lateCount == noFrames)
		assert.Equal(t, isConnected, s.countEntries(isHold) == 0)
	}
}

// The timestamps omit each pause, as when a phone switches to a headset's microphone.
func TestAudioWhoseLagGrowsInStepsIsLive(t *testing.T) {
	audio := generateAudio(48000, 0, showLength)
	for _, start := range []int{100, 200, 300} {
		addLag(audio[start:], 500*time.Millisecond)
	}
	s := newSimulation(t)
	s.publish(audio, generateVideo(30, 30, 0, showLength+2*time.Second))
	summary := s.finish(true)
	requireAllLive(t, summary)
}

func isPushOnly(entry *media.IndexEntry) bool { return entry.Tracks[1].IsPushOnly }

func TestOnlyReorderedVideoAtALowFrameRateIsPushOnly(t *testing.T) {
	for _, frameRate := range []time.Duration{1, 2, 4, 6} {
		for _, delay := range []time.Duration{0, 2} {
			video := generateVideo(float64(frameRate), 8, 0, showLength)
			for _, frame := range video {
				frame.isPSlice, frame.CompositionOffset = true, (delay * time.Second / frameRate).Round(time.Millisecond)
			}
			s := newSimulation(t)
			s.failovers = []time.Duration{5700 * time.Millisecond}
			s.publish(generateAudio(48000, 0, showLength), video)
			expectedCount := 0
			if delay > 0 && frameRate < 5 {
				expectedCount = s.countEntries(func(entry *media.IndexEntry) bool { return entry.Tracks[1].Present })
			}
			assert.Equal(t, expectedCount, s.countEntries(isPushOnly), "%d fps, a delay of %d frames", frameRate, delay)
		}
	}
}

package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFirstPictureAfterAJumpNearACutHasItsProgramTime(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []float64{24, 30, 60} {
		for _, sampleRate := range []int{16000, 44100, 48000} {
			for jumpAt := 3 * time.Second; jumpAt < 3400*time.Millisecond; jumpAt += 10 * time.Millisecond {
				audio, video := generateAudio(sampleRate, 0, 5*time.Second), generateVideo(frameRate, 30, 0, 5*time.Second)
				for _, frame := range slices.Concat(audio, video) {
					if frame.capturedAt >= jumpAt {
						frame.DecodeTime += time.Hour
					}
				}
				s := newSimulation(t)
				s.publish(audio, video)
				summary := s.finish(true)
				assert.Less(t, summary.maxCaptureError, oneFrame, "%v fps, %d Hz, jump at %s", frameRate, sampleRate, jumpAt)
				assert.Equal(t, noFrames, summary.discardedCount)
				assert.Equal(t, noFrames, summary.lateCount, "%v fps, %d Hz, jump at %s", frameRate, sampleRate, jumpAt)
			}
		}
	}
}

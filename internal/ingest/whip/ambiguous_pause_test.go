package whip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// checkAudioTimes sends 8 s without sender reports, with a picture every videoInterval. From 4.02 s on,
// the audio's timestamps have paused for pause, and both tracks are delay late. The audio must keep its capture times.
func checkAudioTimes(t *testing.T, videoInterval, pause, delay time.Duration) {
	const faultTime, packetDuration = 4020 * time.Millisecond, 20 * time.Millisecond
	var clock sessionClock
	video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
	writer := timedWriter[time.Duration]{clock: audio, write: func(decodeTime, capturedAt time.Duration) {
		require.InDelta(t, initialTime+capturedAt, decodeTime, float64(time.Second/30), "audio that was captured after %s", capturedAt)
	}}
	for elapsed := time.Duration(0); elapsed < 8*time.Second; elapsed += packetDuration {
		audioElapsed, arrivedAt := elapsed, testStart.Add(elapsed)
		if elapsed >= faultTime {
			audioElapsed, arrivedAt = elapsed-pause, arrivedAt.Add(delay)
		}
		if elapsed%videoInterval == 0 {
			video.addFrame(uint32(elapsed.Milliseconds()*90), arrivedAt)
		}
		if elapsed < faultTime || audioElapsed >= faultTime {
			writer.addFrame(uint32(audioElapsed.Milliseconds()*48), arrivedAt, elapsed)
		}
	}
}

func TestAudioKeepsItsTimesThroughALongPauseOrADelayThatPicturesShare(t *testing.T) {
	checkAudioTimes(t, 40*time.Millisecond, 800*time.Millisecond, 0)
	checkAudioTimes(t, 40*time.Millisecond, 0, 800*time.Millisecond)
}

func TestAudioKeepsItsTimesThroughAShortPauseWithoutAReport(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) { checkAudioTimes(t, 40*time.Millisecond, 140*time.Millisecond, 0) })
}

func TestAudioKeepsItsTimesThroughAPathDelayBetweenTwoPictures(t *testing.T) {
	checkAudioTimes(t, time.Second, 0, 800*time.Millisecond)
}

func TestAudioKeepsItsTimesThroughAPauseOrAPathDelayAtAnyFrameRate(t *testing.T) {
	for _, videoInterval := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, duration := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
			checkAudioTimes(t, videoInterval, duration, 0)
			checkAudioTimes(t, videoInterval, 0, duration)
		}
	}
}

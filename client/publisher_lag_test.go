package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (f queuedFrame) findCaptureTime() time.Duration { return f.DecodeTime + f.captureOffset }

func TestDefaultCaptureTimeOfFramesBufferedAcrossAMute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The camera is muted from 4 to 9 s, and the video encoder buffers bufferedCount frames.
		const interval, frameCount, bufferedCount, muteStart, muteEnd = 40 * time.Millisecond, 400, 20, 4 * time.Second, 9 * time.Second
		publisher := newOfflinePublisher(t, PublisherOptions{})
		var buffered []HostFrame
		for number := range frameCount {
			captureTime := time.Duration(number) * interval
			require.NoError(t, publisher.WriteFrame(HostFrame{Track: TrackAudio, DecodeTime: captureTime, Data: []byte{1}}))
			if captureTime < muteStart || captureTime >= muteEnd {
				buffered = append(buffered, HostFrame{Track: VideoTrack(0), DecodeTime: captureTime, Data: []byte{1}})
			}
			if len(buffered) > bufferedCount {
				require.NoError(t, publisher.WriteFrame(buffered[0]))
				buffered = buffered[1:]
			}
			time.Sleep(interval)
		}
		publisher.Close()
		frames := publisher.backlog.tracks[VideoTrack(0)].frames
		require.NotEmpty(t, frames)
		for _, frame := range frames {
			require.LessOrEqual(t, frame.captureOffset.Abs(), interval, "capture time error of the video frame at %s", frame.DecodeTime)
		}
	})
}

// checkDefaultCaptureTimes writes 150 frames of each track, 100 ms apart, and compares the capture times of the tracks.
// schedule returns the step at which a frame is written, or -1 to omit it, and its decode time in steps.
func checkDefaultCaptureTimes(t *testing.T, schedule func(track Track, number int) (writeStep, decodeStep int)) {
	synctest.Test(t, func(t *testing.T) {
		const interval, frameCount = 100 * time.Millisecond, 150
		publisher := newOfflinePublisher(t, PublisherOptions{})
		for step := range frameCount {
			for _, track := range []Track{TrackAudio, VideoTrack(0)} {
				for number := range step + 1 {
					if writeStep, decodeStep := schedule(track, number); writeStep == step {
						require.NoError(t, publisher.WriteFrame(HostFrame{Track: track, DecodeTime: time.Duration(decodeStep) * interval, Data: []byte{byte(number)}}))
					}
				}
			}
			time.Sleep(interval)
		}
		publisher.Close()
		for _, frame := range publisher.backlog.tracks[VideoTrack(0)].frames {
			require.Equal(t, publisher.backlog.tracks[TrackAudio].frames[frame.Data[0]].findCaptureTime(), frame.findCaptureTime(), "frame %d", frame.Data[0])
		}
	})
}

func TestDefaultCaptureTimeAfterABackwardJumpDuringAMute(t *testing.T) {
	checkDefaultCaptureTimes(t, func(track Track, number int) (int, int) {
		if track.IsVideo() && number >= 20 && number < 100 {
			return -1, 0
		}
		return number, number - number/80*50
	})
}

func TestDefaultCaptureTimeOfQueuesThatAreWrittenOneAfterTheOther(t *testing.T) {
	checkDefaultCaptureTimes(t, func(_ Track, number int) (int, int) {
		if number >= 40 {
			return max(number, 90), number
		}
		return number, number
	})
}

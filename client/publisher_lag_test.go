package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
			require.LessOrEqual(t, (frame.capturedAt - frame.DecodeTime).Abs(), interval, "capture time error of the video frame at %s", frame.DecodeTime)
		}
	})
}

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

func TestPublisherThatIsCreatedBeforeAnotherHostReplacesItWithItsFirstFrame(t *testing.T) {
	running := startIngestCluster(t)
	channel, video := createChannel(t, running, "ch0", "east"), encodeVideo(t, "-s 160x90")
	standby, idle, first := startNativePublisher(t, running, channel), startNativePublisher(t, running, channel), startNativePublisher(t, running, channel)
	publishPictures := func(publisher *client.Publisher) {
		require.NoError(t, publisher.Configure(client.TrackConfig{Track: client.VideoTrack(0), Data: encodeAVCConfig([][]byte{video.SPS}, [][]byte{video.PPS})}))
		start := time.Now()
		for index, sample := range video.samples {
			decodeTime := time.Duration(index) * time.Second / 30
			time.Sleep(time.Until(start.Add(decodeTime)))
			frame := client.HostFrame{Track: client.VideoTrack(0), DecodeTime: decodeTime, CaptureTime: start.Add(decodeTime), Keyframe: index == 0, Data: sample.Payload}
			require.NoError(t, publisher.WriteFrame(frame))
		}
		require.NoError(t, publisher.Flush(t.Context()))
		require.EqualValues(t, len(video.samples), publisher.Stats().SavedFrames[client.VideoTrack(0)])
	}
	publishPictures(first)
	publishPictures(standby)
	require.ErrorIs(t, idle.Finish(t.Context(), true), client.ErrReplaced, "a publisher without a frame must not end a later host's show")
	require.NoError(t, standby.Finish(t.Context(), true))
	<-first.Done()
	require.ErrorIs(t, first.Err(), client.ErrReplaced)
}

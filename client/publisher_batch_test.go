package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestFramesGatherForTheSendIntervalOfTheOriginAlone(t *testing.T) {
	origin, standby := &nodeLink{}, &nodeLink{}
	publisher := &Publisher{active: origin}
	receiveInterval := func(link *nodeLink, interval time.Duration) {
		_, err := publisher.handleMessage(nil, link, publish.LaneControl, publish.SendInterval{Duration: interval})
		require.NoError(t, err)
	}
	receiveInterval(standby, 300*time.Millisecond)
	require.Equal(t, flushDelay, publisher.getFlushDelay())
	receiveInterval(origin, 150*time.Millisecond)
	require.Equal(t, 150*time.Millisecond, publisher.getFlushDelay())
	receiveInterval(origin, 0)
	require.Equal(t, flushDelay, publisher.getFlushDelay())
}

func TestPeriodicPingGoesWithVideoUnlessThatStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &nodeLink{linkState: linkState{connection: &linkConnection{}}}
		publisher := &Publisher{startTime: time.Now(), active: link}
		writeVideo := func() {
			time.Sleep(time.Second / 15)
			publisher.batcher.addFrame(&queuedFrame{HostFrame: HostFrame{Track: VideoTrack(0)}, writtenAt: time.Since(publisher.startTime)}, 0)
			publisher.flushFrames()
		}
		writeVideo()
		writeVideo()
		publisher.maintainLink(link, time.Now(), false)
		require.Zero(t, link.pingedAt)
		writeVideo()
		require.Equal(t, time.Now(), link.pingedAt)
		require.True(t, link.hasQueuedVideo())

		publisher.maintainLink(link, time.Now(), false)
		for range 2 {
			time.Sleep(maintenanceInterval)
			publisher.maintainLink(link, time.Now(), false)
			require.Equal(t, time.Now(), link.pingedAt)
		}
	})
}

func TestOnlyAPacedWriterIsFlushedWithoutDelay(t *testing.T) {
	const interval = time.Second / 30
	renditions := media.TrackSet(0).With(VideoTrack(0)).With(VideoTrack(1))
	var batch batcher
	writeInstant := func(decodeTime, writtenAt time.Duration) (isComplete bool) {
		for track := range renditions.All() {
			require.False(t, track != VideoTrack(0) && batch.isInstantComplete(renditions), "a rendition is missing")
			batch.addFrame(&queuedFrame{HostFrame: HostFrame{Track: track, DecodeTime: decodeTime}, writtenAt: writtenAt}, 0)
		}
		isComplete, batch.tracks = batch.isInstantComplete(renditions), 0
		return isComplete
	}
	require.False(t, writeInstant(0, time.Second))
	require.True(t, writeInstant(interval, time.Second+interval))
	require.False(t, writeInstant(2*interval, time.Second+3*interval), "a burst starts")
	require.False(t, writeInstant(3*interval, time.Second+3*interval))
	require.True(t, writeInstant(4*interval, time.Second+4*interval))
}

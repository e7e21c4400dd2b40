package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

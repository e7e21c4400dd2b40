package client

import (
	"testing"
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

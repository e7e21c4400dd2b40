package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestVideoWritesAreSmallAtTheStartAndAfterASlowOne(t *testing.T) {
	publisher := &Publisher{startTime: time.Now(), backlog: *fillBacklog(1000, VideoTrack(0))}
	link := &nodeLink{linkState: linkState{video: videoSender{stream: 1}, window: newVideoWindow(0, 0)}}
	writeBatch := func(duration time.Duration) int {
		size := len(publisher.appendMedia(nil, link, publish.LaneVideo))
		link.window.observeWrite(size, duration)
		return size
	}
	require.Less(t, writeBatch(0), 3*minVideoBatchSize)
	for range 5 {
		writeBatch(0)
	}
	require.InDelta(t, maxVideoBatchSize, writeBatch(time.Second), 2*minVideoBatchSize)
	require.Less(t, writeBatch(0), 3*minVideoBatchSize)
}

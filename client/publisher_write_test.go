package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// newOfflinePublisher returns a Publisher with audio and one rendition that reaches no node.
func newOfflinePublisher(t *testing.T, options PublisherOptions) *Publisher {
	options.URLs, options.Channel, options.StreamKey = []string{"livedge://node.test:1"}, "show", "key"
	options.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	publisher, err := NewPublisher(options)
	require.NoError(t, err)
	t.Cleanup(publisher.Close)
	for _, track := range []Track{TrackAudio, VideoTrack(0)} {
		require.NoError(t, publisher.Configure(TrackConfig{Track: track, Data: []byte{1}}))
	}
	return publisher
}

func TestCloseWaitsForACallbackOfWriteFrame(t *testing.T) {
	var hasReturned atomic.Bool
	started := make(chan struct{})
	publisher := newOfflinePublisher(t, PublisherOptions{MaxBacklogBytes: 1, OnAcknowledgement: func(Acknowledgement) {
		close(started)
		time.Sleep(100 * time.Millisecond)
		hasReturned.Store(true)
	}})
	written := make(chan error)
	go func() { written <- publisher.WriteFrame(HostFrame{Track: TrackAudio, Data: []byte{1, 2}}) }()
	<-started
	publisher.Close()
	assert.True(t, hasReturned.Load())
	require.NoError(t, <-written)
}

func TestDefaultCaptureTimeLeavesOutTheLagOfATrack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, lagCount, frameCount, jumpNumber, audioCount = 100 * time.Millisecond, 20, 300, 50, 200
		publisher := newOfflinePublisher(t, PublisherOptions{})
		writeFrame := func(track Track, number int) {
			decodeTime := time.Duration(number) * interval
			if number >= jumpNumber {
				decodeTime -= 3 * time.Second
			}
			require.NoError(t, publisher.WriteFrame(HostFrame{Track: track, DecodeTime: decodeTime, Data: []byte{1}}))
		}
		for number := range frameCount {
			if number < audioCount {
				writeFrame(TrackAudio, number)
			}
			if number >= lagCount {
				writeFrame(VideoTrack(0), number-lagCount)
			}
			time.Sleep(interval)
		}
		publisher.Close()
		for _, queue := range publisher.backlog.tracks {
			for number, frame := range queue.frames {
				require.Equal(t, time.Duration(number)*interval, frame.findCaptureTime(), "frame %d of track %s", number, frame.Track)
			}
		}
	})
}

func TestVideoWaitsUntilALongResendIsDelivered(t *testing.T) {
	publisher := &Publisher{startTime: time.Now(), backlog: *fillBacklog(100, TrackAudio, VideoTrack(0))}
	link := &nodeLink{linkState: linkState{connection: &linkConnection{}, sender: newSender(1, publish.Route{Version: publish.Version}), window: newUplinkWindow(0, 0)}}
	require.NotEmpty(t, publisher.appendMedia(nil, link, publish.LaneControl))
	require.Empty(t, decodeSentFrames(publisher.appendMedia(nil, link, publish.LaneVideo)))
	link.pongSentAt = time.Now().Add(time.Millisecond)
	require.NotEmpty(t, publisher.appendMedia(nil, link, publish.LaneVideo))
}

func TestWriteFrameInACallbackDoesNotDeadlock(t *testing.T) {
	var publisher atomic.Pointer[Publisher]
	var discardedCount atomic.Int32
	oversized := HostFrame{Track: TrackAudio, Data: []byte{1, 2}}
	publisher.Store(newOfflinePublisher(t, PublisherOptions{MaxBacklogBytes: 1, OnAcknowledgement: func(Acknowledgement) {
		if discardedCount.Add(1) == 1 {
			assert.NoError(t, publisher.Load().WriteFrame(oversized))
		}
	}}))
	go func() { assert.NoError(t, publisher.Load().WriteFrame(oversized)) }()
	require.Eventually(t, func() bool { return discardedCount.Load() == 2 }, 20*time.Second, time.Millisecond)
}

func TestSilentVideoLaneOfTheOriginIsDetectedWithinFourSeconds(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	link := &nodeLink{linkState: linkState{videoPingedAt: start}}
	publisher := &Publisher{startTime: start, active: link}
	for link.heardAt = start; !link.isVideoLaneSilent(link.heardAt); link.heardAt = link.heardAt.Add(maintenanceInterval) {
		require.Less(t, link.heardAt.Sub(start), 4*time.Second)
		publisher.sendPing(link, link.heardAt)
		link.awaitingSince = time.Time{}
	}
}

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestSessionOfAHostThatConnectsAtOnceIgnoresAHeldPing(t *testing.T) {
	const sentAt, delay = 100 * time.Millisecond, 10 * time.Millisecond
	start := time.Unix(1_800_000_000, 0)
	for holdDuration := time.Duration(0); holdDuration < time.Second; holdDuration += 50 * time.Millisecond {
		var clock clockEstimator
		receivedAt := sentAt + holdDuration + 2*delay
		if clock.addSample(sentAt, receivedAt, start.Add(receivedAt-delay)); !clock.isSettled {
			clock.addSample(receivedAt, receivedAt+2*delay, start.Add(receivedAt+delay))
		}
		require.True(t, clock.isSettled)
		require.Equal(t, start, clock.start, "the ping was held for %s", holdDuration)
	}
}

func TestSessionStartsAtTheCaptureOfTheFirstFrame(t *testing.T) {
	const idleDuration, clockOffset = time.Minute, time.Hour
	for _, frameAge := range []time.Duration{0, time.Second, 2 * idleDuration} {
		for _, isConnectedFirst := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				publisher := newOfflinePublisher(t, PublisherOptions{})
				addClockSample := func() {
					publisher.mutex.Lock()
					defer publisher.mutex.Unlock()
					publisher.handlePong(&nodeLink{}, publish.Pong{Value: uint64(time.Since(publisher.startTime)), Time: time.Now().Add(clockOffset)}, time.Now())
				}
				if isConnectedFirst {
					addClockSample()
				}
				time.Sleep(idleDuration)
				firstCapture := time.Now().Add(-frameAge)
				for index := range time.Duration(2) {
					frame := HostFrame{Track: VideoTrack(0), Keyframe: true, DecodeTime: index * time.Second, CaptureTime: time.Now().Add(-frameAge), Data: []byte{1}}
					require.NoError(t, publisher.WriteFrame(frame))
					time.Sleep(time.Second)
					addClockSample()
				}
				publisher.mutex.Lock()
				defer publisher.mutex.Unlock()
				sessionStart, frames := media.GetSessionStart(publisher.session).Add(-clockOffset), publisher.backlog.tracks[VideoTrack(0)].frames
				require.Equal(t, max(idleDuration-frameAge, 0), sessionStart.Sub(publisher.startTime), "frameAge %s, isConnectedFirst %t", frameAge, isConnectedFirst)
				require.Len(t, frames, 2)
				for _, frame := range frames {
					require.Equal(t, firstCapture.Sub(sessionStart), frame.captureOffset, "frameAge %s, isConnectedFirst %t", frameAge, isConnectedFirst)
				}
			})
		}
	}
}

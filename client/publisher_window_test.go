package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestVideoWritesAreSmallAtTheStartAndAfterASlowOne(t *testing.T) {
	publisher := &Publisher{startTime: time.Now(), backlog: *fillBacklog(1000, VideoTrack(0))}
	link := &nodeLink{linkState: linkState{sender: newSender(1, publish.Route{Version: publish.Version}), window: newUplinkWindow(0, 0)}}
	link.sender.takeControlLane(&publisher.backlog, nil)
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

// measureWindowDelay returns the longest wait of 1.2 Mbit/s video for its window, on a path with jitter each way and no cap.
func measureWindowDelay(jitter time.Duration) (maxDelay time.Duration) {
	const step, bytesPerStep, baseRoundTrip = 10 * time.Millisecond, 1500, 40 * time.Millisecond
	type pong struct {
		sentAt, arrivesAt time.Duration
		delivered         uint64
	}
	var pongs [2][]pong
	random, window, minRoundTrip, queuedBytes := rand.New(rand.NewPCG(1, 0)), newUplinkWindow(0, 0), baseRoundTrip, 0
	for now := step; now < 2*time.Minute; now += step {
		sendPing := func(lane publish.Lane) {
			delay := baseRoundTrip + time.Duration((random.Float64()+random.Float64())*float64(jitter))
			pongs[lane] = append(pongs[lane], pong{now, now + delay, window.sent})
		}
		for queue := &pongs[publish.LaneControl]; len(*queue) > 0 && (*queue)[0].arrivesAt <= now; *queue = (*queue)[1:] {
			sentAt := (*queue)[0].sentAt
			minRoundTrip = window.adjust(sentAt, now-sentAt, min(minRoundTrip, now-sentAt))
		}
		for queue := &pongs[publish.LaneVideo]; len(*queue) > 0 && (*queue)[0].arrivesAt <= now; *queue = (*queue)[1:] {
			if window.confirmDelivery((*queue)[0].delivered, now, minRoundTrip) {
				sendPing(publish.LaneControl)
			}
		}
		if now%maintenanceInterval == 0 {
			sendPing(publish.LaneControl)
		}
		byteCount := max(min(queuedBytes+bytesPerStep, window.countAvailable(now)), 0)
		if queuedBytes += bytesPerStep - byteCount; window.addSent(byteCount) {
			sendPing(publish.LaneVideo)
		}
		maxDelay = max(maxDelay, time.Duration(queuedBytes)*step/bytesPerStep)
	}
	return maxDelay
}

func TestUplinkJitterWithoutACapDelaysVideoByUnderOneSecond(t *testing.T) {
	for _, jitter := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		require.Less(t, measureWindowDelay(jitter), time.Second, "jitter of %s", jitter)
	}
}

func TestSlowPingAfterADrainCountsAsJitterOnlyIfTheWindowWasNotFull(t *testing.T) {
	const minRoundTrip, slowRoundTrip, drainedAt = 40 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second
	for sentBytes, expected := range map[int]time.Duration{1000: slowRoundTrip, initialVideoWindow: minRoundTrip} {
		window := newUplinkWindow(0, 0)
		window.addSent(sentBytes)
		window.countAvailable(time.Second)
		window.adjust(time.Second, slowRoundTrip, minRoundTrip)
		require.True(t, window.confirmDelivery(window.sent, drainedAt, minRoundTrip))
		window.adjust(drainedAt, slowRoundTrip, minRoundTrip)
		require.Equal(t, expected, window.findBaseRoundTrip(minRoundTrip), "%d bytes in flight", sentBytes)

		window.adjust(drainedAt+jitterMemory+time.Second, slowRoundTrip, minRoundTrip)
		require.Equal(t, minRoundTrip, window.findBaseRoundTrip(minRoundTrip), "after a delay that never falls")
	}
}

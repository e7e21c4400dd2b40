package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// The site's links carry heartbeats and acknowledgements, so no peer is silent, but their queue is too long for media.
func TestChannelsContinueOnAnEdgeWhosePathToItsSiteCarriesNoMedia(t *testing.T) {
	t.Parallel()
	const channelCount, faultAge = 8, 5 * time.Second
	layout := newSmallTopology()
	layout.Sites = layout.Sites[:1]
	layout.Sites[0].Nodes = 4
	running := startCluster(t, launcher.Options{Topology: layout})
	edge := running.InSite("east-1")[0]
	var captureTimes [channelCount]atomic.Pointer[time.Time]
	for index := range channelCount {
		channel := createChannel(t, running, fmt.Sprint("shop-", index), "east")
		startHost(t, running, channel, useLowBitrates)
	}
	for index := range channelCount {
		channelURL := fmt.Sprint(edge.HTTPURL, "/live/shop-", index)
		waitForPlaylist(t, channelURL+"/audio/playlist.m3u8")
		// This reader follows no move, like a viewer of a node whose neighbors have no capacity. With a position, it is never redirected.
		go func() {
			_ = readPushEntries(t.Context(), channelURL+"/push?tracks=audio,v0&from=1", &captureTimes[index]) // The test's end cancels it.
		}()
	}
	waitForEntries := func(capturedAfter time.Time) {
		waitUntil(t, time.Minute, func() error {
			var stopped []int
			for index := range captureTimes {
				if latest := captureTimes[index].Load(); latest == nil || latest.Before(capturedAfter) {
					stopped = append(stopped, index)
				}
			}
			if len(stopped) > 0 {
				return fmt.Errorf("the channels %v have no entry from %s on", stopped, capturedAfter)
			}
			return nil
		})
	}
	waitForEntries(time.Now())

	// The queue grows gradually. One step would silence the peers, and every channel would leave them.
	for step := range emulator.Duration(20) {
		require.NoError(t, emulator.Client{URL: running.EmulatorURL}.SetFault(t.Context(), emulator.Fault{
			ID: "queue", Target: "node/" + edge.Name, Peer: "site/" + edge.Site,
			Conditions: emulator.Conditions{Delay: (step + 1) * emulator.Duration(40*time.Millisecond), Jitter: (step + 1) * emulator.Duration(15*time.Millisecond)},
		}))
		time.Sleep(100 * time.Millisecond)
	}
	waitForEntries(time.Now().Add(faultAge))
}

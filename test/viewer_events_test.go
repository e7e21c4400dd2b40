package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// The show has no audio, and the outage outlasts the live window.
func TestViewersGetTheEventsOfALongOutageFromTheReplicas(t *testing.T) {
	running := startCluster(t, launcher.Options{Topology: newSmallTopology()})
	startHost(t, running, createChannel(t, running, "show", "east"), func(options *host.Options) {
		options.Source.VideoBitrates, options.Source.AudioBitrate = []int{220_000}, 0
	})
	edgeURL := running.InSite("west-1")[0].HTTPURL
	waitForStatus(t, 15*time.Second, edgeURL+"/live/show/v0/playlist.m3u8", http.StatusOK)

	var mutex sync.Mutex
	var viewers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer viewers.Wait()
	defer cancel()
	lastMile, received, isPlaying := emulator.NewLastMile(emulator.Profile{}), map[client.Protocol][]string{}, map[client.Protocol]bool{}
	protocols := []client.Protocol{client.ProtocolPush, client.ProtocolHLS}
	for _, protocol := range protocols {
		viewer, err := client.NewViewer(client.ViewerOptions{
			EdgeURLs: []string{edgeURL}, Channel: "show", Protocol: protocol, Dial: lastMile.DialContext,
			Trace: client.ViewerTrace{
				OnPlayed: func(client.ViewerPlayed) {
					mutex.Lock()
					defer mutex.Unlock()
					isPlaying[protocol] = true
				},
				OnTimedEvent: func(event client.TimedEvent) {
					mutex.Lock()
					defer mutex.Unlock()
					received[protocol] = append(received[protocol], event.ID+string(event.Data))
				},
			},
		})
		require.NoError(t, err)
		viewers.Go(func() { assert.NoError(t, viewer.Run(ctx)) })
	}
	var expected []string
	// The client's tests check the order. On a slow machine, live events may precede the missed ones.
	checkViewers := func() error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, protocol := range protocols {
			if !isPlaying[protocol] || !slices.Equal(slices.Sorted(slices.Values(received[protocol])), expected) {
				return fmt.Errorf("protocol %d: playing is %t, and the events are %q", protocol, isPlaying[protocol], received[protocol])
			}
		}
		return nil
	}
	waitUntil(t, 30*time.Second, checkViewers)

	lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	for number := range 10 {
		id := fmt.Sprint("bid-", number)
		require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/events", map[string]any{"id": id, "type": "bid", "data": []int{number}}, nil))
		expected = append(expected, fmt.Sprintf("%s[%d]", id, number))
		time.Sleep(700 * time.Millisecond)
	}
	lastMile.SetProfile(emulator.Profile{})
	waitUntil(t, 30*time.Second, checkViewers)
}

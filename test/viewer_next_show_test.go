package e2e

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

func TestViewerThatMissesTheEndOfItsShowDoesNotPlayTheNextOne(t *testing.T) {
	running := startIngestCluster(t)
	api, channel := newAPIClient(t, running), createChannel(t, running, "show", "east")
	first := startHost(t, running, channel, endShowOnStop)
	var isOffline atomic.Bool
	var viewers []*client.Viewer
	var runs sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer runs.Wait()
	defer cancel()
	for _, protocol := range []client.Protocol{client.ProtocolPush, client.ProtocolHLS} {
		var hasPlayed atomic.Bool
		viewer, err := client.NewViewer(client.ViewerOptions{
			EdgeURLs: []string{running.InSite("west-1")[0].HTTPURL}, Channel: "show", Protocol: protocol, Dial: newSwitchedDialer(&isOffline),
			Trace: client.ViewerTrace{
				OnPlayed: func(client.ViewerPlayed) { hasPlayed.Store(true) },
				OnTimedEvent: func(event client.TimedEvent) {
					t.Errorf("protocol %d delivered event %q of the next show", protocol, event.ID)
				},
			},
		})
		require.NoError(t, err)
		viewers = append(viewers, viewer)
		runs.Go(func() {
			assert.NoError(t, viewer.Run(ctx))
			assert.NoError(t, ctx.Err(), "Run did not return over protocol %d", protocol)
		})
		require.Eventually(t, hasPlayed.Load, 30*time.Second, 50*time.Millisecond)
	}

	isOffline.Store(true)
	for _, viewer := range viewers {
		viewer.Reconnect()
	}
	require.NoError(t, first.stop())
	api.waitForShowState("show", "ended")
	startHost(t, running, channel, endShowOnStop)
	api.waitForShowState("show", "live")
	api.call(http.StatusCreated, "POST /v1/channels/show/events", `{"id": "next", "type": "bid"}`)
	// The last entry of the first show leaves the live window.
	time.Sleep(7 * time.Second)
	isOffline.Store(false)
	defer time.AfterFunc(15*time.Second, cancel).Stop()
	runs.Wait()
}

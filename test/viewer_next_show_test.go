package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestViewerThatMissesTheEndOfItsShowDoesNotPlayTheNextOne(t *testing.T) {
	requireViewersStopAtTheNextShow(t, func(*launcher.Cluster) {})
}

func TestViewerThatMissesTheEndOfItsShowDoesNotPlayTheNextOneAfterARestart(t *testing.T) {
	requireViewersStopAtTheNextShow(t, func(running *launcher.Cluster) {
		for _, node := range running.WithRole(cluster.RoleRegional) {
			require.NoError(t, running.Kill(t.Context(), node.Name))
		}
		for _, node := range running.WithRole(cluster.RoleRegional) {
			require.NoError(t, running.Restart(t.Context(), node.Name, launcher.DiskIntact))
		}
		api := newAPIClient(t, running)
		waitUntil(t, time.Minute, func() error {
			var status struct {
				PartIndex uint64 `json:"part_index"`
			}
			if _, body := api.send("GET /v1/channels/show/show", ""); json.Unmarshal(body, &status) != nil || media.GenerationOf(status.PartIndex) == 0 {
				return fmt.Errorf("the show has no entry of a new generation: %s", body)
			}
			return nil
		})
		api.waitForShowState("show", "live")
	})
}

// requireViewersStopAtTheNextShow calls inNextShow while its viewers are offline.
func requireViewersStopAtTheNextShow(t *testing.T, inNextShow func(*launcher.Cluster)) {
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
	inNextShow(running)
	api.call(http.StatusCreated, "POST /v1/channels/show/events", `{"id": "next", "type": "bid"}`)
	// The last entry of the first show leaves the live window.
	time.Sleep(7 * time.Second)
	isOffline.Store(false)
	defer time.AfterFunc(15*time.Second, cancel).Stop()
	runs.Wait()
}

package e2e

import (
	"bytes"
	"image/jpeg"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestThumbnailIsRecentSharedAndObeysAccess(t *testing.T) {
	t.Parallel()
	requireProgram(t, "ffmpeg")
	running := startCluster(t, launcher.Options{})
	api, channel, edges := newAPIClient(t, running), createChannel(t, running, "shop", "east"), running.WithRole(cluster.RoleEdge)
	location := edges[0].HTTPURL + "/live/shop/thumbnail.jpg"
	waitForStatus(t, 15*time.Second, location, http.StatusNotFound)
	// Most of the time, the last keyframe of this host is older than the limit.
	startHost(t, running, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.Source.KeyframeInterval = 11 * time.Second
	})
	api.waitForShowState("shop", "live")
	countThumbnails := func() float64 {
		return sumMetric(t, running.WithRole(cluster.RoleRegional), "livedge_thumbnails_total")
	}
	require.Zero(t, countThumbnails())
	pictures, startedAt := map[string]bool{}, time.Now()
	for requestCount := 0; len(pictures) < 3; requestCount++ {
		require.Less(t, time.Since(startedAt), time.Minute)
		time.Sleep(50 * time.Millisecond)
		requestedAt := time.Now()
		picture, response, err := fetchBody(t.Context(), edges[requestCount%len(edges)].HTTPURL+"/live/shop/thumbnail.jpg") //nolint:bodyclose // fetchBody closes it.
		if err != nil {
			continue
		}
		captureTime, err := time.Parse(time.RFC3339, response.Header.Get("Livedge-Capture-Time"))
		require.NoError(t, err)
		require.Less(t, requestedAt.Sub(captureTime), 6*time.Second)
		require.NotEmpty(t, response.Header.Get("Livedge-State"))
		_, err = jpeg.Decode(bytes.NewReader(picture))
		require.NoError(t, err)
		pictures[string(picture)] = true
	}
	require.LessOrEqual(t, countThumbnails(), 1+time.Since(startedAt).Seconds())
	require.Zero(t, sumMetric(t, edges, "livedge_edge_channels"), "a thumbnail subscribes to no media")

	api.call(200, "PATCH /v1/channels/shop", `{"private": true}`)
	status, _ := fetchURL(t, location)
	require.Equal(t, http.StatusUnauthorized, status)
	token := api.callObject(201, "POST /v1/channels/shop/playback-tokens", "")["token"].(string)
	waitUntil(t, 30*time.Second, func() error {
		_, err := client.FetchThumbnail(t.Context(), nil, edges[0].HTTPURL, "shop", token)
		return err
	})
	api.call(200, "POST /v1/channels/shop/end", "")
	waitForStatus(t, 15*time.Second, edges[0].HTTPURL+"/live/shop/token/"+token+"/thumbnail.jpg", http.StatusGone)
}

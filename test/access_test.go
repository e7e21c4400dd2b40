package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func waitForRefusedViewer(t *testing.T, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		require.ErrorIs(t, err, client.ErrViewerUnauthorized)
	case <-time.After(30 * time.Second):
		t.Fatal("the viewer is still playing after 30s")
	}
}

// readPushEntries reads the push response at url, and stores the capture time of each entry in latest.
func readPushEntries(ctx context.Context, url string, latest *atomic.Pointer[time.Time]) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for reader := push.NewReader(response.Body); ; {
		message, err := reader.ReadMessage()
		switch message := message.(type) {
		case push.Entry:
			latest.Store(&message.CaptureTime)
		case push.End:
			return map[bool]error{true: client.ErrViewerUnauthorized, false: fmt.Errorf("end reason %v", message.Reason)}[message.Reason == push.EndUnauthorized]
		}
		if err != nil {
			return err
		}
	}
}

func TestAccessIsWithdrawnWhileAnEdgeIsCutOff(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{})).viaNode("east-controller-0")
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "shop", "east"), useLowBitrates)
	edgeURL := api.InSite("west-1")[0].HTTPURL
	// A push request with a position ends at once if no show is live.
	waitForPlaylist(t, edgeURL+"/live/shop/audio/playlist.m3u8")
	signToken := func(subject string) string {
		return api.callObject(201, "POST /v1/channels/shop/playback-tokens", `{"subject":"`+subject+`"}`)["token"].(string)
	}
	api.call(409, "PUT /v1/channels/shop/revoked-subjects/mallory", "")
	latest, results := map[string]*atomic.Pointer[time.Time]{}, map[string]chan error{}
	waitForEntry := func(name string, capturedAfter time.Time) {
		waitUntil(t, 30*time.Second, func() error {
			if captured := latest[name].Load(); captured == nil || captured.Before(capturedAfter) {
				return fmt.Errorf("the latest entry of viewer %s is from %v", name, captured)
			}
			return nil
		})
	}
	for name, token := range map[string]string{"anonymous": "", "mallory": signToken("mallory"), "alice": signToken("alice@shop.example")} {
		captured, result := &atomic.Pointer[time.Time]{}, make(chan error, 1)
		latest[name], results[name] = captured, result
		go func() {
			result <- readPushEntries(t.Context(), edgeURL+"/live/shop/push?tracks=audio&from=0&token="+token, captured)
		}()
		waitForEntry(name, time.Time{})
	}
	// The edge's sources of the directory cannot follow the registry, and the API cannot reach the edge, so only the media tells it of a change.
	api.partition("role/registry", "role/regional")
	reconnectAPI := api.partition("role/controller", "site/west-1")
	for _, step := range []struct{ viewer, request, body string }{
		{"anonymous", "PATCH /v1/channels/shop", `{"private":true}`}, {"mallory", "PUT /v1/channels/shop/revoked-subjects/mallory", ""},
	} {
		heal := api.partition("site/west-1", "")
		api.call(200, step.request, step.body)
		withdrawn := time.Now()
		time.Sleep(500 * time.Millisecond)
		heal()
		waitForRefusedViewer(t, results[step.viewer])
		require.True(t, latest[step.viewer].Load().Before(withdrawn), "viewer %s got media from after the withdrawal", step.viewer)
		waitForEntry("alice", time.Now())
	}
	api.call(409, "POST /v1/channels/shop/playback-tokens", `{"subject":"mallory"}`)
	reconnectAPI()
	waitUntil(t, 20*time.Second, func() error {
		api.call(200, "DELETE /v1/channels/shop/revoked-subjects/mallory", "")
		if status, body := fetchURL(t, edgeURL+"/live/shop/session?token="+signToken("mallory")); status != http.StatusOK {
			return fmt.Errorf("the session answers %d: %s", status, body)
		}
		return nil
	})
}

func TestScopesDrainsAndSiteLimits(t *testing.T) {
	t.Parallel()
	layout, directory := newSmallTopology(), t.TempDir()
	layout.Sites[0].BackhaulMbps, layout.Sites[0].EgressMbps = 100, 600
	layout.Regions[0].Nodes = 2
	api := newAPIClient(t, startCluster(t, launcher.Options{Topology: layout, StateDirectory: directory})).viaNode("east-registry-0")
	channel := createChannel(t, api.Cluster, "shop", "east")
	// The encoder uses a node that is no replica, so nothing but its connection holds up the drain.
	gateway, _ := api.FindNode("east-regional-0")
	if strings.HasPrefix(channel.RTMPURLs[0], gateway.RTMPURL+"/") {
		gateway, _ = api.FindNode("east-regional-1")
	}
	encoder := startHost(t, api.Cluster, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.RTMPURLs = []string{gateway.RTMPURL}
	})
	api.waitForShowState("shop", "live")

	t.Run("a token has only its scopes", func(t *testing.T) {
		const bidToken = "bid-service-0123456789"
		tokenFile := filepath.Join(directory, provision.APITokenFile)
		require.NoError(t, os.WriteFile(tokenFile, []byte(api.APIToken+"\n"+bidToken+" scopes=events,recordings\n"), 0o600))
		bids := api.viaNode("east-registry-0")
		bids.t, bids.APIToken = t, bidToken
		waitUntil(t, 10*time.Second, func() error {
			return bids.CallAPI(t.Context(), http.MethodPost, "/v1/channels/shop/events", map[string]string{"type": "bid"}, nil)
		})
		for _, request := range []string{"DELETE /v1/nodes/west-1-edge-0", "DELETE /v1/channels/shop", "GET /v1/channels", "DELETE /v1/placement/pin", "POST /v1/channels/shop/playback-tokens"} {
			require.Contains(t, string(bids.call(403, request, "")), "lacks the scope")
		}
		link := bids.APIURL + bids.callObject(201, "POST /v1/channels/shop/recording-links", "")["path"].(string)
		waitForStatus(t, 10*time.Second, link, http.StatusOK)
		waitForStatus(t, 0, strings.Replace(link, "/shop/", "/other/", 1), http.StatusForbidden)
		require.NoError(t, os.WriteFile(tokenFile, []byte(api.APIToken), 0o600))
		waitForStatus(t, 10*time.Second, link, http.StatusForbidden)
	})

	api.call(204, "PUT /v1/nodes/"+gateway.Name+"/drain", "")
	status, _ := api.findNodeStatus(gateway.Name)
	require.Equal(t, "[{shop rtmp}]", fmt.Sprint(status.Hosts))
	require.Zero(t, status.ReplicaCount)
	require.False(t, status.Drained)
	require.Contains(t, string(api.call(409, "DELETE /v1/nodes/"+gateway.Name, "")), "connected hosts")
	require.NoError(t, encoder.stop())
	waitUntil(t, 30*time.Second, func() error {
		if status, _ := api.findNodeStatus(gateway.Name); !status.Drained {
			return errors.New("the node is not drained")
		}
		return nil
	})
	api.call(204, "DELETE /v1/nodes/"+gateway.Name, "")

	requireLimits := func(backhaul, egress int64) {
		t.Helper()
		var membership cluster.Membership
		require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/nodes", ""), &membership))
		require.Equal(t, cluster.SiteLimits{BackhaulBitsPerSecond: backhaul, EgressBitsPerSecond: egress}, membership.SumSiteLimits("east-1"))
	}
	const member = `{"role":"edge","region":"east","site":"east-1","peer_address":"127.0.0.1:%[1]d","http_url":"http://127.0.0.1:%[1]d","https_url":"https://127.0.0.1:%[1]d",%s}`
	port := holdPort(t)
	api.call(200, "PUT /v1/nodes/east-1-edge-1", fmt.Sprintf(member, port, `"capacity":{"backhaul_bits_per_second":50000000,"egress_bits_per_second":300000000}`))
	requireLimits(100e6, 600e6)
	api.call(200, "PUT /v1/nodes/east-1-edge-1", fmt.Sprintf(member, port, `"site_limits":{"backhaul_bits_per_second":200000000,"egress_bits_per_second":600000000}`))
	requireLimits(200e6, 600e6)
	api.call(204, "DELETE /v1/nodes/east-1-edge-1", "")
	requireLimits(200e6, 600e6)
}

// holdPort returns a UDP port of this test on which nothing answers.
func holdPort(t *testing.T) int {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn.LocalAddr().(*net.UDPAddr).Port
}

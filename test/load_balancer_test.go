package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestSiteWorksBehindItsPublicURL(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{})).viaNode("east-registry-0")
	startHost(t, api.Cluster, createChannel(t, api.Cluster, "show", "east"), useLowBitrates)
	api.waitForShowState("show", "live")

	status, _ := api.findNodeStatus("west-1-edge-0")
	backendURL, err := url.Parse(status.HTTPURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(backendURL)
	var requestCount atomic.Int64
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/live/") {
			requestCount.Add(1)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(balancer.Close)

	status.PublicURL = balancer.URL
	member, err := json.Marshal(status.Node)
	require.NoError(t, err)
	api.call(200, "PUT /v1/nodes/"+status.Name, string(member))
	waitForStatus(t, 10*time.Second, balancer.URL+"/healthz", http.StatusOK)
	otherEdge := api.InSite("east-1")[0]
	waitUntil(t, 10*time.Second, func() error {
		if _, body := fetchURL(t, otherEdge.HTTPURL+"/edges"); !strings.Contains(body, `"`+balancer.URL+`"`) {
			return fmt.Errorf("GET /edges lacks public_url %s: %s", balancer.URL, body)
		}
		return nil
	})

	// A draining edge redirects a join, so the viewer learns the balancer's URL from the cluster.
	api.call(204, "PUT /v1/nodes/"+otherEdge.Name+"/drain", "")
	waitForStatus(t, 10*time.Second, otherEdge.HTTPURL+"/healthz", http.StatusServiceUnavailable)
	_, listAudioParts := watchAudio(t, otherEdge.HTTPURL, "show")
	waitUntil(t, 20*time.Second, func() error {
		if partCount := len(listAudioParts()); partCount < 10 {
			return fmt.Errorf("the viewer has %d audio parts, expected 10", partCount)
		}
		return nil
	})
	require.Positive(t, requestCount.Load(), "the viewer bypassed public_url")
}

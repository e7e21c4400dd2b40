package load

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestEgressIsChargedToTheSiteThatSends(t *testing.T) {
	// The body takes 100 s at the home site's egress, and 0.4 s at the other's.
	const bodySize = 125_000
	g := &Generator{siteNodes: [][]int{{0}, {1}}, Options: Options{
		Shard:    Shard{Count: 1},
		Scenario: &scenario.Scenario{Topology: topology.Topology{Sites: []topology.Site{{EgressMbps: 0.01}, {EgressMbps: 2.5}}}},
	}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, bodySize)) }))
	defer server.Close()
	g.nodes = make([]launcher.Node, 2)
	g.nodes[1].HTTPURL = server.URL
	g.indexSites()
	for _, network := range []scenario.Network{{}, {RoundTrip: 2 * time.Millisecond}} {
		g.Scenario.Viewers = []scenario.Cohort{{Network: network}}
		dial, stop := g.newViewerDialer(&sessionPlan{Site: 0, Bandwidth: []scenario.BandwidthStep{{Kbps: math.Inf(1)}}})
		defer stop()
		client, startedAt := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}, Timeout: 20 * time.Second}, time.Now()
		response, err := client.Get(server.URL)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Greater(t, time.Since(startedAt), 300*time.Millisecond)
	}
}

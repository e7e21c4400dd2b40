package api

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestNodeWithAnUnconfirmedClockSignsNoToken(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "west"}, {Name: "b", Role: cluster.RoleRegional, Region: "east"},
	}})
	nodes.PutChannel(cluster.Channel{ID: "ch0", Private: true})
	nodes.Stop("b")
	node := nodes.Restart("a")
	server, err := New(node.Environment, registry.NewClient(node.Environment))
	require.NoError(t, err)
	node.Run(server.Run)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.Self.APIURL+"/v1/channels/ch0/playback-tokens", strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+servicetest.APIToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Contains(t, string(body), "clock")
}

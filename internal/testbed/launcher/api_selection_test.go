package launcher

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestAnotherNodeServesTheAPIWhileTheFirstIsLost(t *testing.T) {
	running := httptest.NewServer(http.NotFoundHandler())
	defer running.Close()
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	for _, lostURL := range []string{"http://127.0.0.1:0", "http://" + frozen.Addr().String()} {
		description := Description{APIURL: lostURL, Nodes: []Node{{Node: cluster.Node{APIURL: lostURL}}, {}, {Node: cluster.Node{APIURL: running.URL}}}}
		require.NoError(t, description.SelectRunningAPI(t.Context()))
		require.Equal(t, running.URL, description.APIURL)
	}
}

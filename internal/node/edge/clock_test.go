package edge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestEdgeWithAnUnconfirmedClockServesNoMedia(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "edge-a", Role: cluster.RoleEdge, Region: "west"}, {Name: "regional", Role: cluster.RoleRegional, Region: "east"},
	}})
	nodes.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	nodes.Stop("regional")
	nodes.Restart("edge-a")
	f := startEdge(t, nodes, "edge-a")
	last := f.putParts(1)
	require.Equal(t, http.StatusServiceUnavailable, f.get("audio/%d.m4s", last.Index).status)
	for _, path := range []string{timePath, "/healthz"} {
		require.Equal(t, http.StatusServiceUnavailable, f.getURL(f.findURL("edge-a")+path).status, path)
	}
	nodes.Restart("regional")
	f.waitUntil("the part is served", func() bool { return f.get("audio/%d.m4s", last.Index).status == http.StatusOK })
}

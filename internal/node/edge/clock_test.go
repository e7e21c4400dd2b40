package edge

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// newUnconfirmedFixture returns an edge whose only clock reference, the node "regional", is stopped.
func newUnconfirmedFixture(t *testing.T) *fixture {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "edge-a", Role: cluster.RoleEdge, Region: "west"}, {Name: "regional", Role: cluster.RoleRegional, Region: "east"},
	}})
	nodes.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	nodes.Stop("regional")
	nodes.Restart("edge-a")
	return startEdge(t, nodes, "edge-a")
}

func TestEdgeWithAnUnconfirmedClockServesNoMedia(t *testing.T) {
	f := newUnconfirmedFixture(t)
	last := f.putParts(1)
	require.Equal(t, http.StatusServiceUnavailable, f.get("audio/%d.m4s", last.Index).status)
	for _, path := range []string{timePath, "/healthz"} {
		require.Equal(t, http.StatusServiceUnavailable, f.getURL(f.findURL("edge-a")+path).status, path)
	}
	f.cluster.Restart("regional")
	f.waitUntil("the part is served", func() bool { return f.get("audio/%d.m4s", last.Index).status == http.StatusOK })
}

func TestListedURIWaitsUntilARestartedEdgeHasConfirmedItsClock(t *testing.T) {
	f := newUnconfirmedFixture(t)
	last := f.putParts(1)
	pending, output := &exchange{service: f.service}, &httpserver.Output{}
	pending.Start(&httpserver.Request{Method: []byte(http.MethodGet), Path: fmt.Appendf(nil, "/live/ch0/audio/%d.m4s", last.Index)})
	pending.Poll(output)
	require.Zero(t, output.Size(), "the request waits")
	f.cluster.Restart("regional")
	f.waitUntil("the clock is confirmed", func() bool { return f.service.env.Transport.CheckClock() == nil })
	pending.Poll(output)
	require.Nil(t, pending.failure)
	require.Len(t, f.makePart(media.TrackAudio, last.Index), output.Size())
}

package edge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
)

func newSessionFixture(t *testing.T, capacity int) *fixture {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: capacity}})
	f.isViewerSampleManual.Store(true)
	f.putParts(15)
	return f
}

func TestViewersWhoHaveASessionCountBeforeTheirFirstStream(t *testing.T) {
	const capacity = 10
	f := newSessionFixture(t, capacity)
	require.Equal(t, capacity, f.countAdmitted("session", 3*capacity, func() { f.service.admission.update(httpserver.Lag{}) }))
	for range 3 {
		f.service.takeViewerSample(f.service.now())
	}
	f.service.admission.update(httpserver.Lag{})
	require.Equal(t, http.StatusOK, f.get("session").status, "viewers who never play count for about 2 s")
}

func TestViewerWithASessionAndAPushResponseCountsOnce(t *testing.T) {
	const capacity = 10
	f := newSessionFixture(t, capacity)
	require.Equal(t, capacity, f.countAdmitted("session", capacity, func() {
		f.service.admission.update(httpserver.Lag{})
		f.openPush("push?tracks=audio&from=1").readMessage()
		f.service.admission.update(httpserver.Lag{})
	}))
	require.Equal(t, http.StatusServiceUnavailable, f.get("session").status)
}

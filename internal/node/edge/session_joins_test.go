package edge

import (
	"net/http"
	"strings"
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

func TestViewerWhoOpensAURLOfItsSessionCountsOnceAndIsNotRefused(t *testing.T) {
	const capacity = 10
	for _, path := range []string{"push?tracks=audio,v0", "index.m3u8", "audio.m3u8", "index.m3u8?from=1"} {
		t.Run(path, func(t *testing.T) {
			f := newSessionFixture(t, capacity)
			require.Equal(t, capacity, f.countAdmitted("session", capacity, func() {
				f.service.admission.update(httpserver.Lag{})
				if strings.HasPrefix(path, "push") {
					f.openPush("%s", path).readMessage()
				} else {
					require.Equal(t, http.StatusOK, f.get("%s", path).status)
				}
				f.service.admission.update(httpserver.Lag{})
			}))
			require.Equal(t, http.StatusServiceUnavailable, f.get("session").status)
			require.Equal(t, http.StatusServiceUnavailable, f.get("index.m3u8").status, "a session admits one stream")
		})
	}
}

func TestSessionAdmitsNoStreamOfAnotherChannel(t *testing.T) {
	f := newSessionFixture(t, 1)
	f.service.sessionJoins.addJoin("other")
	f.service.admission.update(httpserver.Lag{})
	require.Equal(t, http.StatusServiceUnavailable, f.get("index.m3u8").status)
}

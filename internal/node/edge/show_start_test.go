package edge

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestViewersWhoWaitForAShowAreAdmittedWhenItStarts(t *testing.T) {
	const capacity, viewerCount = 3, 10
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: capacity}})
	f.putParts(8)
	f.advanceClock(6 * time.Second)
	var results []<-chan result
	for range viewerCount {
		results = append(results, f.startGet("session?wait=1"))
		f.service.admission.mutex.Lock()
		isFull := f.service.admission.controller.IsFull()
		f.service.admission.mutex.Unlock()
		require.False(t, isFull, "viewers who wait need no capacity")
	}
	f.service.admission.update(httpserver.Lag{})
	f.putParts(30)
	admittedCount := 0
	for _, pending := range results {
		var session push.Session
		if response := <-pending; response.status == http.StatusOK {
			require.NoError(t, json.Unmarshal([]byte(response.body), &session))
		}
		if session.Position != nil {
			admittedCount++
		}
	}
	require.Equal(t, capacity, admittedCount)
}

package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// An origin that is paused writes no entries, so elapsed time does not predict an index.
func TestViewerRequestsNoVideoFarAheadOfItsEntriesWhileTheOriginIsPaused(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		var lastVideoFrom atomic.Uint64
		for _, edge := range v.show.edges {
			edge.server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if parsed, err := push.ParseRequest(request.URL.Query()); err == nil && parsed.VideoFrom != 0 {
					lastVideoFrom.Store(parsed.VideoFrom)
				}
				edge.ServeHTTP(writer, request)
			})
		}
		v.play(3 * time.Second)
		for _, edge := range v.show.edges {
			edge.suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(time.Minute)})
		}
		time.Sleep(30 * time.Second)
		lastVideoFrom.Store(0)
		v.show.edges["a"].kill()
		v.finish(3 * time.Second)
		assert.InDelta(t, v.show.edges["b"].findNewestIndex(), lastVideoFrom.Load(), mockPartsPerSegment)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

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

func TestViewerReturnsToItsSiteOnceThatAdmitsItWithEveryTrack(t *testing.T) {
	for name, setImpaired := range map[string]func(edge *mockEdge, isFull *atomic.Bool, isImpaired bool){
		"full":              func(_ *mockEdge, isFull *atomic.Bool, isImpaired bool) { isFull.Store(isImpaired) },
		"without rendition": func(edge *mockEdge, _ *atomic.Bool, isImpaired bool) { edge.isTopWithdrawn.Store(isImpaired) },
	} {
		t.Run(name, func(t *testing.T) {
			testProtocols(t, func(t *testing.T, v *viewing) {
				var isFull atomic.Bool
				var attemptCount atomic.Int32
				edge := v.show.edges["a"]
				edge.admit = func(writer http.ResponseWriter) bool {
					if attemptCount.Add(1); !isFull.Load() {
						return false
					}
					writer.Header().Set(push.HeaderRefusal, "full")
					writer.WriteHeader(http.StatusServiceUnavailable)
					return true
				}
				v.play(5 * time.Second)
				edge.moveURL.Store(new("http://c"))
				time.Sleep(time.Second)
				setImpaired(edge, &isFull, true)
				attemptCount.Store(0)
				time.Sleep(175 * time.Second)
				assert.EqualValues(t, 1, attemptCount.Load())
				assert.Equal(t, "http://c", v.viewer.Status().EdgeURL)
				setImpaired(edge, &isFull, false)
				v.finish(100 * time.Second)
				assert.Equal(t, []string{"http://a", "http://c", "http://a"}, v.edgeURLs)
				assertGapAtMost(t, 0, v.audio)
				assertGapAtMost(t, 0, v.video)
			}, client.ProtocolPush, client.ProtocolHLS)
		})
	}
}

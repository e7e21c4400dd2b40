package edge

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestConnectionsBeyondTheirBudgetShareATenthOfACore(t *testing.T) {
	var now, spent time.Duration
	budget := computeBudget{readClock: func() time.Duration { return now }}
	compute := func() { now, spent = now+time.Millisecond, spent+time.Millisecond }
	var connections [10]atomic.Int64
	for count := 0; now < time.Minute; count++ {
		if now += 10 * time.Microsecond; count%10_000 == 0 {
			require.True(t, budget.spend(new(atomic.Int64), 0, func() {}), "another connection has its own budget")
		}
		budget.spend(&connections[count%len(connections)], 0, compute)
	}
	assert.InDelta(t, 0.11, float64(spent)/float64(now), 0.01)
}

func TestConnectionWithoutBudgetGetsOnlySharedResponses(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	last := f.putParts(5)
	var connection atomic.Int64
	connection.Store(int64(time.Hour))
	f.service.computeBudget.refillTime.Store(int64(time.Hour))
	isRefused := func(path, query string) bool {
		served, output := &exchange{service: f.service}, &httpserver.Output{}
		served.Start(&httpserver.Request{Method: []byte(http.MethodGet), Path: []byte(path), Query: []byte(query), BudgetValue: &connection})
		defer served.Finish()
		served.Poll(output)
		body, _ := output.Take(nil)
		return string(body) == string(failureOverBudget.body)
	}
	live := livePrefix + testChannel + "/"
	for _, path := range []string{live + "session", live + "index.m3u8", live + "events", live + "thumbnail.jpg", "/edges", "/replay/show/1/index.m3u8", "/watch/show"} {
		assert.True(t, isRefused(path, "from_sequence=1"), path)
	}
	for _, path := range []string{live + "push", live + "audio/playlist.m3u8", timePath, healthPath} {
		assert.False(t, isRefused(path, "tracks=audio&start=1"), path)
	}
	assert.False(t, isRefused(fmt.Sprintf("%saudio/%d.m4s", live, last.Index), ""))
	assert.Equal(t, http.StatusOK, f.get("session").status, "another connection")
}

func TestResponseWaitsForTheBudget(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	var connection atomic.Int64
	connection.Store(int64(time.Hour))
	budget := &f.service.computeBudget
	budget.readClock = func() time.Duration { return 0 }
	budget.refillTime.Store(int64(sharedComputeRate.burst * sharedComputeRate.divisor))
	served, output := &exchange{service: f.service}, &httpserver.Output{}
	served.Start(&httpserver.Request{Method: []byte(http.MethodGet), Path: []byte("/edges"), BudgetValue: &connection})
	defer served.Finish()
	served.Poll(output)
	require.Zero(t, output.Size())
	budget.refillTime.Store(0)
	served.Poll(output)
	body, _ := output.Take(nil)
	require.Contains(t, string(body), "edge-a")
}

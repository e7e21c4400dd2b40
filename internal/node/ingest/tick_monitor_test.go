package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/webhook"
)

func TestReplicaThatLacksCPUTimeDoesNotEndAClosedGenerationsShow(t *testing.T) {
	f := newFixture(t)
	f.cluster.Stop("d")
	env := f.cluster.Restart("d").Environment
	require.Eventually(t, func() bool { _, found := env.Directory.FindChannel(testChannel); return found }, time.Minute, 10*time.Millisecond)
	hosts, window := &Service{env: env, outbox: webhook.NewOutbox(env)}, env.Config.ReconnectWindow
	// findState ticks from start until an hour from now, so that the test's own pauses are no late tick.
	findState := func(start time.Time, interval time.Duration) ShowState {
		hosts.ticks = tickMonitor{}
		for tickTime := start; time.Until(tickTime) < time.Hour; tickTime = tickTime.Add(interval) {
			hosts.ticks.observeTick(tickTime)
		}
		last := &media.IndexEntry{Index: media.FirstIndex(f.record.Generation), CaptureTime: start}
		return hosts.findStateWithoutOrigin(testChannel, replica.LogStatus{Generation: f.record.Generation, IsCaughtUp: true, IsClosed: true, SealAge: time.Since(start), Last: last})
	}
	require.Equal(t, StateEnded, findState(time.Now().Add(-2*window), tickInterval))
	require.Equal(t, StateReconnecting, findState(time.Now().Add(-2*window), time.Second))
}

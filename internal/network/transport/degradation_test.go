package transport_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const testRoundTrip = 40 * time.Millisecond

// waitForParts returns once count parts of class that were sent after from have arrived.
func (w *workload) waitForParts(t *testing.T, class transport.Class, from time.Time, count int) {
	t.Helper()
	require.Eventually(t, func() bool { return len(w.summarize(class, from, time.Now()).delays) >= count }, 2*testTimeout, 10*pollPeriod)
}

// requireAllAudio stops the workload and checks that its audio arrived once and within maxDelay.
func (w *workload) requireAllAudio(t *testing.T, maxDelay time.Duration) {
	t.Helper()
	w.stop()
	require.Eventually(t, func() bool { return w.summarize(transport.Audio, time.Time{}, time.Now()).missingCount == 0 }, testTimeout, pollPeriod)
	require.LessOrEqual(t, w.summarize(transport.Audio, time.Time{}, time.Now()).getPercentile(100), maxDelay)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	require.Zero(t, w.duplicateCount)
}

func TestAudioSurvivesACapOfTwiceItsRate(t *testing.T) {
	t.Parallel()
	const channelCount = 4
	links := startEmulatedLinks(t, 1, testRoundTrip)
	sender, load := links.Node(links.senders[0]).Transport, startWorkload(t, links, channelCount)
	load.waitForParts(t, transport.Video, time.Time{}, 5*channelCount)
	links.setFault(t, "", emulator.Conditions{Mbps: 2 * channelCount * audioMbps})
	load.waitForParts(t, transport.Audio, time.Now(), 20*channelCount)
	require.Eventually(t, func() bool { return sender.Peer(receiverName).Cutoff < transport.NewPriority(transport.Video, 1, 0) }, testTimeout, pollPeriod)

	links.emulator.RemoveFault("")
	require.Eventually(t, func() bool { return !sender.Peer(receiverName).Congested }, testTimeout, pollPeriod)
	load.waitForParts(t, transport.Video, time.Now(), channelCount)
	load.requireAllAudio(t, 2*time.Second)
}

func TestLossIsRepairedAndShedsNothing(t *testing.T) {
	t.Parallel()
	links := startEmulatedLinks(t, 1, 2*testRoundTrip)
	links.setFault(t, "", emulator.Conditions{Loss: 0.05})
	load := startWorkload(t, links, 4)
	load.waitForParts(t, transport.Audio, time.Time{}, 50)
	require.False(t, links.Node(links.senders[0]).Transport.Peer(receiverName).Congested)
	load.requireAllAudio(t, 2*time.Second)
}

func TestPartitionIsDetectedAndHeals(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"", emulator.Inbound, emulator.Outbound} {
		t.Run("direction="+direction, func(t *testing.T) {
			t.Parallel()
			links := startEmulatedLinks(t, 1, testRoundTrip)
			sender, receiver := links.Node(links.senders[0]).Transport, links.Node(receiverName).Transport
			transport.Serve(receiver, "echo", func(_ context.Context, _ string, request int) (int, error) { return request, nil })
			links.setFault(t, direction, emulator.Conditions{Partition: true})
			require.Eventually(t, func() bool { return sender.Peer(receiverName).Silent }, testTimeout, pollPeriod)
			_, err := transport.Call[int, int](t.Context(), sender, receiverName, "echo", 1)
			require.ErrorIs(t, err, transport.ErrUnreachable)

			links.emulator.RemoveFault("")
			require.Eventually(t, func() bool {
				response, err := transport.Call[int, int](t.Context(), sender, receiverName, "echo", 2)
				return err == nil && response == 2 && sender.Peer(receiverName).Alive
			}, testTimeout, pollPeriod)
		})
	}
}

func TestClusterTimeIgnoresOneWrongClock(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: append([]cluster.Node{{Name: "c", Role: cluster.RoleRegional, Region: "north"}}, testNodes...)})
	require.Eventually(t, func() bool { return nodes.Node("c").Transport.Peer("a").RTT > 0 }, testTimeout, pollPeriod)
	response := httptest.NewRecorder()
	nodes.Node("c").Admin.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/debug/faults/clock", strings.NewReader(`{"step_ms": -60000, "drift_ppm": 500}`)))
	require.Equal(t, http.StatusNoContent, response.Code)
	require.Never(t, func() bool {
		for _, name := range []string{"a", "b", "c"} {
			before, clusterTime := time.Now(), nodes.Node(name).Transport.Now()
			if before.Sub(clusterTime) > time.Second || time.Until(clusterTime) > time.Second {
				return true
			}
		}
		return false
	}, 5*time.Second, 10*pollPeriod)
}

func TestLargeMessageDoesNotDelayRecovery(t *testing.T) {
	t.Parallel()
	links := startEmulatedLinks(t, 1, testRoundTrip)
	sender, load := links.Node(links.senders[0]).Transport, startWorkload(t, links, 1)
	load.waitForParts(t, transport.Video, time.Time{}, 5)
	links.setFault(t, "", emulator.Conditions{Mbps: 2 * audioMbps})
	require.Eventually(t, func() bool { return sender.Peer(receiverName).Congested }, testTimeout, pollPeriod)
	dropped := make(chan struct{}, 1)
	sender.Send(receiverName, transport.Message{Kind: testKind + 1, Class: transport.Video, Payload: make([]byte, 100_000), OnDrop: func() { dropped <- struct{}{} }})
	receive(t, dropped)
	links.emulator.RemoveFault("")
	require.Eventually(t, func() bool { return !sender.Peer(receiverName).Congested }, testTimeout, pollPeriod)
}

package load

import (
	"context"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// newBoundGenerator returns a generator of sobel-reduced.yaml for one node. Only reachableNode's machine has an address.
func newBoundGenerator(t *testing.T, ownNode, reachableNode string, port int) *Generator {
	s, err := scenario.Load("../../../scenarios/sobel-reduced.yaml", nil)
	require.NoError(t, err)
	g := &Generator{Options: Options{
		Scenario: s, Cluster: &launcher.Description{APIToken: "token"}, Recorder: checker.New(s),
		Shard: Shard{Count: 1, Sites: []string{ownNode}, HandoverPort: port},
	}, httpClient: &http.Client{}}
	for _, node := range s.Topology.ListNodes() {
		if node.HTTPURL = "::invalid"; node.Name == reachableNode {
			node.HTTPURL = "http://127.0.0.1:1"
		}
		if node.Role == cluster.RoleEdge {
			g.nodes = append(g.nodes, launcher.Node{Node: node.Node})
		}
	}
	return g
}

func TestSessionOfALostSiteRunsOnTheMachineOfItsNextNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port := listener.Addr().(*net.TCPAddr).Port
	require.NoError(t, listener.Close())
	sender, receiver := newBoundGenerator(t, "osaka-edge-0", "seoul-edge-1", port), newBoundGenerator(t, "seoul-edge-1", "", port)
	findIndex := func(name string) int {
		return slices.IndexFunc(sender.nodes, func(node launcher.Node) bool { return node.Name == name })
	}
	plan := &sessionPlan{
		ID: 7, CohortIndex: 1, Site: 23, InitialBandwidth: 1e6, Bandwidth: []scenario.BandwidthStep{{At: time.Second, Kbps: math.Inf(1)}},
		Nodes: []int{findIndex("osaka-edge-0"), findIndex("seoul-edge-1"), findIndex("busan-edge-0")},
		Session: scenario.Session{
			Channel: 3, Popularity: scenario.PopularityTop, Start: 120 * time.Second, End: 130 * time.Second, Vanishes: true,
			Events: []scenario.ViewerEvent{{At: 125 * time.Second, Action: scenario.ViewerReconnect}},
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	received := make(chan *sessionPlan, 2)
	var workers sync.WaitGroup
	workers.Go(func() { receiver.acceptSessions(ctx, func(plan *sessionPlan) { received <- plan }) })
	require.Eventually(t, func() bool { return sender.handOver(ctx, &sessionPlan{}, plan.Nodes[1]) == nil }, 30*time.Second, 10*time.Millisecond)
	<-received

	sender.dispatchSession(ctx, plan)
	require.Empty(t, sender.Recorder.(*checker.Checker).Result().Problems)
	assert.Equal(t, plan, <-received)

	sender.Cluster.APIToken = "another token"
	sender.dispatchSession(ctx, plan)
	cancel()
	workers.Wait()
	assert.Empty(t, received)
	assert.Equal(t, []string{"hand a session over to the generator of seoul-edge-1: refused with status 401"}, sender.Recorder.(*checker.Checker).Result().Problems)
}

func TestSessionRunsAtItsHomeIfTheHandoverBreaksOff(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	g := newBoundGenerator(t, "new-york-edge-0", "new-york-edge-1", server.Listener.Addr().(*net.TCPAddr).Port)
	g.start, g.channels, g.sessions.traces = time.Now(), g.Scenario.ListChannels(), map[*sessionTrace]struct{}{}
	g.dispatchSession(t.Context(), &sessionPlan{Nodes: []int{1}, Bandwidth: []scenario.BandwidthStep{{Kbps: math.Inf(1)}}})
	result := g.Recorder.(*checker.Checker).Result()
	assert.Empty(t, result.Problems)
	assert.EqualValues(t, 1, result.JoinLag.Summarize().Count)
}

package controller

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/node/planclient"
)

// listNodeEvents returns the kinds of the losses and returns of the node "edge", oldest first.
func (f *fixture) listNodeEvents() (kinds []string) {
	var response struct{ Events []Event }
	_ = json.Unmarshal(f.call(http.MethodGet, "/v1/timeline", "").Body.Bytes(), &response) // An error has no events.
	for _, event := range slices.Backward(response.Events) {
		if slices.Contains(event.Nodes, "edge") {
			kinds = append(kinds, event.Kind)
		}
	}
	return kinds
}

func (f *fixture) waitForNodeEvents(expected ...string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return len(f.listNodeEvents()) >= len(expected) }, testTimeout, pollInterval)
	require.Equal(f.t, expected, slices.Compact(f.listNodeEvents()))
}

func TestTimelineHasTheLossAndReturnOfAWholeRegion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.waitForController("east-controller")
	f.Stop("east-controller")
	f.Stop("edge")
	f.waitForNodeEvents(eventNodesLost)

	f.startController(f.Restart("east-controller"))
	edge := f.Restart("edge")
	plans, err := planclient.New(edge.Environment)
	require.NoError(t, err)
	edge.Run(plans.Run)
	f.waitForNodeEvents(eventNodesLost, eventNodesReturned)
}

func TestNodeThatChangesItsControllerIsNotLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.waitForController("east-controller")
	f.Stop("east-controller")
	f.waitForController("west-controller")
	f.startController(f.Restart("east-controller"))
	f.waitForController("east-controller")
	require.Eventually(t, func() bool { return len(f.controllers["west-controller"].listRegions()) == 0 }, testTimeout, pollInterval)
	require.Empty(t, f.listNodeEvents())
}

func TestProvisionalEventsAreCopiedOnlyOnceConfirmed(t *testing.T) {
	for _, areConfirmed := range []bool{false, true} {
		history := newTimeline()
		history.addProvisional(time.Unix(1e9, 0), "east", []Event{{Kind: eventNodesLost, Nodes: []string{"edge"}}})
		require.Contains(t, history.findLatestNodeEvents(), "edge")
		first, err := history.serveCopy(t.Context(), "", copyPosition{})
		require.NoError(t, err)
		require.Empty(t, first.Events)

		history.resolveProvisional(areConfirmed)
		second, err := history.serveCopy(t.Context(), "", first.Position)
		require.NoError(t, err)
		require.Equal(t, areConfirmed, len(second.Events) == 1)
		require.Equal(t, areConfirmed, len(history.findLatestNodeEvents()) == 1)
	}
}

func TestShowIsNotEndedBetweenTheReportsOfTwoOrigins(t *testing.T) {
	channel := &cluster.Channel{ID: "show", ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b", "c"}}}
	running := map[string]show{"show": {State: plan.ShowRunning}}
	for expected, shows := range map[string]map[string]map[string]show{
		ShowUnknown:      {"a": {}, "b": running, "c": {}},
		showReconnecting: {"a": running, "b": {"show": {State: plan.ShowInterrupted}}, "c": running},
		"live":           {"a": {"show": {State: "live"}}, "b": running, "c": running},
		ShowEnded:        {"a": {"show": {State: ShowEnded}}, "b": running, "c": running},
	} {
		require.Equal(t, expected, Activity{shows: shows}.DescribeChannel(channel).State)
	}
}

func TestOnlyALastingStateIsALossOrAReturn(t *testing.T) {
	// Each character is one round. Of the evidence, "+" is a running node. Of the results, "L" is a loss and "R" a return.
	const evidence, expected = "----++----+++++-+", "...L.....L....R.."
	startedAt := time.Unix(1e9, 0)
	liveness, actual := nodeLiveness{heardAt: startedAt}, ""
	for round, sign := range evidence {
		now := startedAt.Add(time.Duration(round+1) * time.Second)
		actual += map[string]string{"": ".", eventNodesLost: "L", eventNodesReturned: "R"}[liveness.observe(now, now, sign == '+')]
	}
	require.Equal(t, expected, actual)
}

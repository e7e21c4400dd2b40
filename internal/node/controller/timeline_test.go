package controller

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestTimelineOutlivesEachController(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.waitForController("east-controller")
	require.Equal(t, http.StatusOK, f.call(http.MethodPut, "/v1/channels/show/placement/pin", `{"cut": 4}`).Code)
	waitForCopy := func(name string) {
		require.Eventually(t, func() bool {
			events, _ := f.controllers[name].timeline.serveList(t.Context(), "", eventFilter{Channel: "show", Limit: 10})
			return len(events) > 0
		}, testTimeout, pollInterval)
	}
	requireOneMove := func() {
		var response struct{ Events []Event }
		require.NoError(t, json.Unmarshal(f.call(http.MethodGet, "/v1/timeline?channel=show", "").Body.Bytes(), &response))
		require.Len(t, response.Events, 1)
		require.Equal(t, []string{eventMove, "pin", "site"}, []string{response.Events[0].Kind, response.Events[0].Reason, response.Events[0].Site})
	}
	waitForCopy("west-controller")
	requireOneMove()
	f.Stop("east-controller")
	requireOneMove()
	f.startController(f.Restart("east-controller"))
	waitForCopy("east-controller")
	f.Stop("west-controller")
	requireOneMove()
	f.Stop("east-controller")
	require.Equal(t, http.StatusServiceUnavailable, f.call(http.MethodGet, "/v1/timeline", "").Code)
}

func TestFloodOfMovesKeepsOtherEvents(t *testing.T) {
	history, now := newTimeline(), time.Unix(1e9, 0)
	history.add(now, "east", []Event{{Kind: eventNodesLost}})
	for round := range 100 {
		history.add(now.Add(time.Duration(round+1)*time.Second), "east", []Event{{Kind: eventMove, Channels: slices.Repeat([]string{"show"}, 2000)}})
	}
	events, err := history.serveList(t.Context(), "", eventFilter{Limit: maxEventLimit})
	require.NoError(t, err)
	require.Len(t, events, 4)
	require.Len(t, events[0].Channels, maxListedNames)
	require.Equal(t, 2000, events[0].ChannelCount)
	require.Equal(t, eventNodesLost, events[3].Kind)
}

func TestShowStateIsUnknownWithoutEveryReplica(t *testing.T) {
	channel := &cluster.Channel{ID: "show", ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b", "c"}}}
	for expected, shows := range map[string]map[string]map[string]show{
		"ended ":        {"a": {}, "b": {}, "c": {}},
		"unknown ":      {"b": {}, "c": {}},
		"reconnecting ": {"a": {}, "b": {"show": {State: "interrupted"}}, "c": {}},
		"live a":        {"a": {"show": {State: "live"}}, "b": {"show": {State: "interrupted"}}},
		"live b":        {"b": {"show": {State: "live"}}},
		"degraded a":    {"a": {"show": {"degraded", time.Second}}, "b": {"show": {State: "live"}}},
	} {
		activity := Activity{shows: shows}.DescribeChannel(channel)
		require.Equal(t, expected, fmt.Sprint(activity.State, " ", activity.Origin))
	}
}

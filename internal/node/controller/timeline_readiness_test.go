package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestRollingRestartKeepsTheTimeline(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleController, Region: "east"}, {Name: "b", Role: cluster.RoleController, Region: "west"},
		{Name: "clock-reference", Role: cluster.RoleRegional, Region: "east"},
	}})
	restartController := func(name string) *Service {
		node := nodes.Restart(name)
		started, err := New(node.Environment)
		require.NoError(t, err)
		node.Run(started.Run)
		require.Eventually(t, func() bool { return node.CheckReady() == nil }, time.Minute, time.Millisecond)
		return started
	}
	nodes.Stop("b")
	restartController("a").timeline.add(time.Now(), "east", []Event{{Kind: eventMove}})
	for _, name := range []string{"b", "a", "b"} {
		events, err := restartController(name).timeline.serveList(t.Context(), "", eventFilter{Limit: maxEventLimit})
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(events, func(event Event) bool { return event.Kind == eventMove }), "controller %s", name)
	}
}

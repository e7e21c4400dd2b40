package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

func TestStarvedNodePassesOnJoinsAndKeepsViewersThatItServesInTime(t *testing.T) {
	m := newModel(Limits{}, 1000, "wa0", "wa1", "wa2", "wb0")
	m.setViewerCounts(300)
	node := m.byName["wa0"]
	node.starvation, m.byName["wa2"].starvation = starvation.Starved, starvation.Suspected
	m.run(time.Second, nil)
	m.run(5*time.Second, func() { m.join(node, 2) })
	require.Equal(t, []int{300, 350, 300, 300}, []int{node.viewerCount, m.byName["wa1"].viewerCount, m.byName["wa2"].viewerCount, m.byName["wb0"].viewerCount})
	require.Equal(t, "wa1", node.Recommend(m.now, "", false))

	node.starvation = starvation.Suspected
	m.run(Interval, nil)
	m.requireNormal(t)
}

func TestStarvedNodeThatDelaysViewersMovesThemWithinTheOffersOfItsSite(t *testing.T) {
	for viewerCount, maxRemaining := range map[int]int{300: 0, 800: 700} {
		m := newModel(Limits{}, 1000, "wa0", "wa1", "wa2", "wb0")
		m.setViewerCounts(viewerCount)
		m.run(5*time.Second, nil)
		node := m.byName["wa0"]
		node.starvation, node.siteDelay = starvation.Starved, 300*time.Millisecond
		m.run(4*time.Second, func() {
			require.Less(t, max(m.byName["wa1"].measureDemand(), m.byName["wa2"].measureDemand()), 1.0)
		})
		require.LessOrEqual(t, node.viewerCount, maxRemaining)
		require.Equal(t, viewerCount, m.byName["wb0"].viewerCount)
	}
}

func TestSiteWhoseMachinesAreAllStarvedMovesAndRefusesNobody(t *testing.T) {
	m := newModel(Limits{}, 1000, "wa0", "wa1", "wb0")
	m.setViewerCounts(300)
	for _, node := range m.nodes[:2] {
		node.starvation, node.siteDelay = starvation.Starved, 300*time.Millisecond
	}
	m.run(5*time.Second, func() { m.join(m.nodes[0], 1) })
	for _, node := range m.nodes {
		require.Zero(t, node.movedCount+node.redirectCount+node.refusedCount, node.name)
	}
}

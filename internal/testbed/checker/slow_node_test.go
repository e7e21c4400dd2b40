package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestSlowNodeExcusesItsSiteOnlyUntilOthersMustHaveReplacedIt(t *testing.T) {
	// Each file has a fault from 20 s to 40 s on the path to its first site.
	for _, test := range []struct {
		file          string
		edgeNodeCount int
		isExcused     bool
	}{{"slow-edge", 3, false}, {"slow-edge", 1, true}, {"slow-regional", 1, false}} {
		s, err := scenario.Load("../../../scenarios/"+test.file+".yaml", func(*scenario.Scenario) {})
		require.NoError(t, err)
		s.Topology.Sites[0].Nodes = test.edgeNodeCount
		h := newHealth(s)
		for _, unhealthy := range []intervals{h.derivePath(0, s.ListChannels()[0], false).unhealthy, h.sites[0].unhealthy} {
			assert.True(t, unhealthy.overlaps(24*second, 25*second), "%+v", test)
			assert.Equal(t, test.isExcused, unhealthy.overlaps(26*second, 39*second), "%+v", test)
		}
	}
}

func TestSlowNodeExplainsNoGapAfterOthersMustHaveReplacedIt(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/slow-edge.yaml", func(*scenario.Scenario) {})
	require.NoError(t, err)
	assert.False(t, newHealth(s).derivePath(0, s.ListChannels()[0], false).followerUnhealthy.overlaps(26*second, 39*second))
}

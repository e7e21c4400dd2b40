package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefault(t *testing.T) {
	topology := Default()
	require.Len(t, topology.ListNodes(), 3*3+6)
	require.Equal(t, 30*time.Millisecond, topology.RoundTrip("us-east", "miami"))
	require.Equal(t, (30+70+12)*time.Millisecond, topology.RoundTrip("london", "miami"))
	require.Zero(t, topology.RoundTrip("miami", "miami"))
}

func TestSiteCapacityIsDividedAmongNodes(t *testing.T) {
	topology := Default()
	topology.Sites = []Site{{Name: "a", Region: "us-east", BackhaulMbps: 100, Machines: Machines{CPUCores: 2, Hosts: []string{"x", "y"}}}}
	require.NoError(t, topology.Normalize())
	nodes := topology.ListNodes()
	last := nodes[len(nodes)-1]
	require.Equal(t, "a-edge-1", last.Name)
	require.Equal(t, "y", last.Host)
	require.EqualValues(t, 50e6, last.Capacity.BackhaulBitsPerSecond)
	require.EqualValues(t, 2, last.Capacity.CPUCores)
}

func TestNormalizeNamesTheInvalidKey(t *testing.T) {
	for expected, change := range map[string]func(*Topology){
		"regions has 2 elements":                  func(t *Topology) { t.Regions = t.Regions[:2] },
		`sites[1]: region "mars" is not`:          func(t *Topology) { t.Sites[1].Region = "mars" },
		`sites[0]: name "us-east" is used twice`:  func(t *Topology) { t.Sites[0].Name = "us-east" },
		"sites[2]: cpu_cores -1 must not":         func(t *Topology) { t.Sites[2].CPUCores = -1 },
		`round_trips[0]: to "x" is not in region`: func(t *Topology) { t.RoundTrips[0].To = "x" },
	} {
		topology := Default()
		change(&topology)
		require.ErrorContains(t, topology.Normalize(), expected)
	}
}

package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/topology"
)

// The expected values are those of scenarios/site-load.yaml in docs/performance.md.
func TestSizingAgreesWithTheMeasuredSite(t *testing.T) {
	const viewerCount, channelCount, tolerance = 4670, 250, 0.2
	layout := topology.Default()
	layout.Sites = []topology.Site{{Name: "boston", Region: layout.Regions[0].Name, Nodes: 3, RoundTripMilliseconds: 15, ViewerShare: 1}}
	for name, measured := range map[string]struct {
		strategy                                                 string
		zipfExponent, hlsShare                                   float64
		viewersPerCore, regionalMillicoresPerChannel, edgeMemory float64
	}{
		"single frames":                 {"", 1, 0.1, 896, 21.7, 2.1e9},
		"whole parts":                   {StrategyAllRegional, 1, 0.1, 1496, 15.8, 1.9e9},
		"single frames, uniform":        {"", 0, 0.1, 749, 23.6, 0},
		"whole parts, uniform":          {StrategyAllRegional, 0, 0.1, 1358, 16.8, 0},
		"single frames, half on LL-HLS": {"", 1, 0.5, 705, 24.4, 0},
		"whole parts, half on LL-HLS":   {StrategyAllRegional, 1, 0.5, 1070, 16.8, 0},
	} {
		workload := DefaultWorkload()
		workload.ViewerCount, workload.ChannelCount, workload.JoinsAnyNode = viewerCount, channelCount, true
		workload.Strategy, workload.ZipfExponent, workload.HLSShare = measured.strategy, measured.zipfExponent, measured.hlsShare
		sizings, err := SizeTopology(layout, workload)
		require.NoError(t, err)
		resources, regionalCores := sizings[0].Sites[0].Resources, 0.0
		for _, region := range sizings {
			regionalCores += region.RelayCPU + region.ReplicaCPU
		}
		t.Logf("%s: %.0f viewers a core, %.1f millicores a channel, %.1f GB", name, viewerCount/resources["cpu"].Used, 1000*regionalCores/channelCount, resources["memory"].Used/1e9)
		assert.InEpsilon(t, viewerCount/measured.viewersPerCore, resources["cpu"].Used, tolerance, name)
		assert.InEpsilon(t, measured.regionalMillicoresPerChannel*channelCount/1000, regionalCores, tolerance, name)
		if measured.edgeMemory > 0 {
			assert.InEpsilon(t, measured.edgeMemory, resources["memory"].Used, tolerance, name)
		}
	}
}

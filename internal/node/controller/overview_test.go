package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/placement"
)

// Only the sender of a link measures its congestion.
func TestRegionWithACongestedInboundLinkIsDegraded(t *testing.T) {
	overview := Overview{
		Regions: []RegionOverview{{Name: "east", State: placement.StateHealthy}, {Name: "north", State: placement.StateHealthy}, {Name: "south", State: placement.StateDraining}},
		Links:   []LinkOverview{{From: "west", To: "east", Congested: true}, {From: "west", To: "north"}, {From: "west", To: "south", Congested: true}},
	}
	overview.addInboundCongestion()
	problems := []string{"the link from west is congested"}
	require.Equal(t, []RegionOverview{
		{Name: "east", State: placement.StateDegraded, Problems: problems}, {Name: "north", State: placement.StateHealthy}, {Name: "south", State: placement.StateDraining, Problems: problems},
	}, overview.Regions)
}

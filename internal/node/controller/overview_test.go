package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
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

func TestAnswersOfTwoControllersInAHandoverAreCombined(t *testing.T) {
	members := cluster.NewMembers(cluster.Membership{Nodes: []cluster.Node{{Name: "regional", Role: cluster.RoleRegional, Region: "east", Site: "east"}}})
	newAnswer := func(reporting, silent string, regionalNodes ...string) regionAnswer {
		return regionAnswer{
			RegionalNodes: append([]string{}, regionalNodes...),
			Overview: RegionOverview{Name: "east", State: placement.StateDegraded, RegionStatus: placement.RegionStatus{Sites: []placement.SiteStatus{
				{Name: reporting, State: placement.StateHealthy, ReportingNodes: 1}, {Name: silent, State: placement.StateUnreachable},
			}}},
			Channel: placement.ChannelStatus{Sites: []placement.FeedStatus{{Site: reporting}}, UnreachableSites: []string{silent, "lost"}},
		}
	}
	answer := newAnswer("a", "b")
	answer.complete(newAnswer("b", "a", "regional"), members)
	require.Equal(t, placement.StateHealthy, answer.Overview.State, answer.Overview.Problems)
	require.Equal(t, placement.ChannelStatus{Sites: []placement.FeedStatus{{Site: "a"}, {Site: "b"}}, UnreachableSites: []string{"lost"}}, answer.Channel)
}

func TestTimelineHasTheFaultOfASiteAndItsViewersLeaving(t *testing.T) {
	recorder := newObserver()
	for round, step := range []struct {
		state       string
		viewerCount int
		expected    []Event
	}{
		{placement.StateDegraded, 0, nil}, {placement.StateHealthy, 9, nil}, {placement.StateHealthy, 4, nil}, {placement.StateHealthy, 10, nil},
		{placement.StateDegraded, 7, []Event{{Kind: eventSiteDegraded, Site: "a"}}},
		{placement.StateDegraded, 1, []Event{{Kind: eventViewersLeft, Site: "a", ViewerCount: 9}}},
		{placement.StateDegraded, 1, nil}, {placement.StateHealthy, 1, []Event{{Kind: eventSiteHealthy, Site: "a"}}},
	} {
		recorder.observeSite(placement.SiteStatus{Name: "a", State: step.state, Playback: placement.Playback{Viewers: map[string]int{"v0": step.viewerCount}}})
		var events []Event
		for _, event := range recorder.events {
			events = append(events, *event)
		}
		clear(recorder.events)
		require.Equal(t, step.expected, events, "round %d", round)
	}
}

func TestRegionWhoseRegionalNodeShedsVideoIsDegraded(t *testing.T) {
	node := cluster.Node{Name: "east-regional-0", Role: cluster.RoleRegional, Region: "east", Site: "east"}
	overview := RegionOverview{Name: "east"}
	overview.SheddingNodes = 1
	overview.updateState(cluster.NewDirectory(cluster.Membership{Nodes: []cluster.Node{node}}).Members(), []string{node.Name}, nil)
	require.Equal(t, placement.StateDegraded, overview.State)
	require.Equal(t, []string{"1 of 1 regional nodes shed video for lack of CPU time"}, overview.Problems)
}

package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestFaultOnTheFeedingFollowerExplainsOnlyAGap(t *testing.T) {
	// The followers are us-west and eu-west, 65 and 70 ms from the viewer's region.
	signalGapFromOriginAt := func(roundTripMS float64) func(*fixture) {
		return func(f *fixture) {
			layout := &f.scenario.Topology
			layout.Regions = append(layout.Regions, topology.Region{Name: "remote"})
			for region, milliseconds := range map[string]float64{"us-east": roundTripMS, "us-west": 100, "eu-west": 110} {
				layout.RoundTrips = append(layout.RoundTrips, cluster.RoundTrip{From: "remote", To: region, Milliseconds: milliseconds})
			}
			require.NoError(t, layout.Normalize())
			f.scenario.Channels[0].Regions = []string{"remote"}
			f.signalGap(video, 50, 50, "upstream")
		}
	}
	listLoss := func(target scenario.Target) []scenario.Fault {
		return []scenario.Fault{makeFault(scenario.FaultKill, target, 9*second, 0)}
	}
	runRuleCases(t, []ruleCase{
		{"the feeding follower", listLoss("site/us-west"), signalGapFromOriginAt(200), nil},
		{"the other follower", listLoss("site/eu-west"), signalGapFromOriginAt(200), []Rule{RuleGapCause}},
		{"a follower beside a near origin", listLoss("site/us-west"), signalGapFromOriginAt(130), []Rule{RuleGapCause}},
		{"a high delay", []scenario.Fault{{Kind: scenario.FaultDegrade, Target: "site/us-west", Loss: 0.03}}, func(f *fixture) {
			signalGapFromOriginAt(200)(f)
			f.delayPlayout(second)
		}, []Rule{RuleDelay}},
	})
}

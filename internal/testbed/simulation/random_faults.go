package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// The drawn faults start at firstFaultAt and last for at most maxFaultLength.
const (
	firstFaultAt   = 8 * time.Second
	maxFaultLength = 10 * time.Second
)

// DrawFaults replaces the faults of s with one of ten kinds of episode, and ends s
// once the cluster should have recovered. The seed selects the kind in turn, and draws the rest.
func DrawFaults(s *scenario.Scenario) {
	random := rand.New(rand.NewPCG(s.Seed, 1))
	drawNode := func(role cluster.Role) topology.Node {
		nodes := slices.DeleteFunc(s.Topology.ListNodes(), func(n topology.Node) bool { return n.Role != role })
		return nodes[random.IntN(len(nodes))]
	}
	drawValue := func(values ...float64) float64 { return values[random.IntN(len(values))] }
	regional, edge := drawNode(cluster.RoleRegional), drawNode(cluster.RoleEdge)
	region, regionalSite := scenario.NewTarget(scenario.TargetRegion, regional.Region), scenario.NewTarget(scenario.TargetSite, regional.Site)
	edgeSite := scenario.NewTarget(scenario.TargetSite, edge.Site)
	anySite, delay := []scenario.Target{regionalSite, edgeSite}[random.IntN(2)], time.Duration(drawValue(0, 50, 100))*time.Millisecond
	const degrade, limit, kill = scenario.FaultDegrade, scenario.FaultCPULimit, scenario.FaultKill
	episodes := []struct {
		faults     []scenario.Fault
		isFlapping bool
	}{
		{faults: []scenario.Fault{{Kind: degrade, Target: region, AudioMultiple: 2}}},
		{faults: []scenario.Fault{{Kind: degrade, Target: region, AudioMultiple: drawValue(2.5, 3, 4), Loss: drawValue(0, 0.03)}}},
		{faults: []scenario.Fault{{Kind: degrade, Target: anySite, AudioMultiple: drawValue(2, 3, 4)}}},
		{faults: []scenario.Fault{{Kind: degrade, Target: anySite, Delay: delay, Jitter: delay / 5, Loss: drawValue(0.01, 0.03)}}},
		{faults: []scenario.Fault{{Kind: degrade, Target: []scenario.Target{region, edgeSite}[random.IntN(2)], AudioMultiple: drawValue(2, 3)}}, isFlapping: true},
		{faults: []scenario.Fault{{Kind: degrade, Target: anySite, Delay: 2 * delay, Loss: 0.03}}, isFlapping: true},
		{faults: []scenario.Fault{{Kind: limit, Target: scenario.NewTarget(scenario.TargetNode, regional.Name), CPUShare: 1.0 / 3}}},
		{faults: []scenario.Fault{{Kind: limit, Target: scenario.NewTarget(scenario.TargetNode, edge.Name), CPUShare: 1.0 / 3}}},
		{faults: []scenario.Fault{{Kind: kill, Target: regionalSite, Silent: true}, {Kind: kill, Target: edgeSite, Silent: true}}},
		{faults: []scenario.Fault{{Kind: scenario.FaultPartition, Target: regionalSite}}},
	}
	episode := episodes[s.Seed%uint64(len(episodes))]
	start := firstFaultAt + time.Duration(random.IntN(1000))*time.Millisecond
	length := maxFaultLength - time.Duration(random.IntN(4000))*time.Millisecond
	s.Faults = nil
	for _, fault := range episode.faults {
		fault.At, fault.For = start, length
		if fault.Kind == kill {
			fault.For = 0
		} else if episode.isFlapping {
			fault.For = length / 5
			for range 2 {
				s.Faults = append(s.Faults, fault)
				fault.At += 2 * fault.For
			}
		}
		s.Faults = append(s.Faults, fault)
	}
	s.Duration = min(s.Duration, (start+length+recoveryTime).Truncate(time.Second)+3*time.Second)
}

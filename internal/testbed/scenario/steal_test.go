package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopsHaveTheTimeShareOfTheirFaults(t *testing.T) {
	s, err := Load("../../../scenarios/starved-regional.yaml", func(*Scenario) {})
	require.NoError(t, err)
	s.Duration = time.Hour
	nodes := s.Topology.ListNodes()
	fault := Fault{Kind: FaultSteal, Target: NewTarget(TargetNode, nodes[0].Name), TimeShare: 0.6, StopLength: 100 * time.Millisecond}
	regular := fault
	regular.IsRegular = true
	for expected, faults := range map[float64][]Fault{0.6: {fault}, 0.601: {regular}, 0.84: {fault, fault}} {
		s.Faults = faults
		var total, previousEnd time.Duration
		for index, stop := range s.ListStops(nodes[0].Node) {
			require.True(t, index == 0 || stop.From > previousEnd, "stop %d overlaps the previous one", index)
			total, previousEnd = total+stop.To-stop.From, stop.To
		}
		require.InDelta(t, expected, total.Seconds()/s.Duration.Seconds(), 0.01)
		require.Empty(t, s.ListStops(nodes[1].Node))
	}
}

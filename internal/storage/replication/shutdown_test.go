package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopGracefully crashes the node for outage once it has left its recovery snapshots, or after timeout.
func (n *simulatedNode) stopGracefully(timeout, outage time.Duration, stop func(outage time.Duration)) {
	machine := n.machine
	if machine == nil {
		return
	}
	if timeout <= 0 || n.isRunning() && machine.LeaveRecoverySnapshots() {
		stop(outage)
		return
	}
	n.schedule(simulatedTick, func() {
		if n.machine == machine {
			n.stopGracefully(timeout-simulatedTick, outage, stop)
		}
	})
}

// TestSimulationOfGracefulStops is TestSimulation with replicas that stop, and may lose data, while another is silent and not lost.
func TestSimulationOfGracefulStops(t *testing.T) {
	runSchedules(t, func(s *simulation) error {
		s.hasConcurrentRestarts = true
		s.faults = append(s.faults[:s.random.IntN(3)], (*simulation).stopReplicaDuringPartition)
		s.faultInterval, s.dropRate, s.amnesiaRate = 2*s.faultInterval+500*time.Millisecond, min(s.dropRate, 0.02), s.amnesiaRate/50
		return s.run()
	})
}

func (s *simulation) stopReplicaDuringPartition() {
	s.partitionNodes(s.now+s.drawDelay(3*time.Second), s.chooseReplica().name)
	node := s.chooseReplica()
	s.schedule(s.drawDelay(500*time.Millisecond), func() {
		node.stopGracefully(s.drawDelay(time.Second), s.drawOutage(), choose(s, []func(time.Duration){
			node.crash, func(outage time.Duration) { s.loseDiskOf(node, outage) },
		}))
	})
}

func TestReplicaThatStopsSoonAfterTheLossOfASiteCatchesUp(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		s := startReplaceableStream(t)
		s.findNode("c").crash(time.Hour)
		s.advance(simulatedTick)
		node := s.findNode(name)
		node.stopGracefully(time.Minute, time.Second, node.crash)
		s.advance(4*simulatedRoundTrip + 2*simulatedTick)
		require.Nil(t, node.machine, "the stop takes two round trips")
		s.advance(5 * time.Second)
		require.True(t, s.getStatus(name).Repaired)
		require.False(t, s.getStatus(name).Ambiguous)
		s.requireProgress(t, name)
	}
}

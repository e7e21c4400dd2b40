package replication

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestSimulationWithoutSpares is TestSimulation on three nodes, with outages that are long enough for an exclusion.
func TestSimulationWithoutSpares(t *testing.T) {
	runSchedules(t, func(s *simulation) error {
		s.hasNoSpares, s.hasConcurrentRestarts = true, true
		s.faults = append(s.faults[:s.random.IntN(3)], (*simulation).isolateReplicasInTurn, (*simulation).loseDisk)
		s.faultInterval, s.dropRate, s.amnesiaRate = 2*s.faultInterval+500*time.Millisecond, min(s.dropRate, 0.02), s.amnesiaRate/50
		return s.run()
	})
}

// isolateReplicasInTurn isolates a second replica when the first returns, and then the first again while the third loses data.
func (s *simulation) isolateReplicasInTurn() {
	order := s.random.Perm(MaxReplicas)
	first, second, third := s.nodes[order[0]], s.nodes[order[1]], s.nodes[order[2]]
	firstOutage, secondOutage := time.Second+s.drawDelay(2*time.Second), s.drawDelay(2*time.Second)
	s.partitionNodes(s.now+firstOutage, first.name)
	if s.now+firstOutage+secondOutage > faultPeriod {
		return
	}
	s.schedule(firstOutage, func() {
		s.partitionNodes(s.now+secondOutage, second.name)
		if s.random.IntN(4) == 0 {
			third.crash(time.Millisecond)
			first.sealsUntil = s.now + secondOutage
		}
	})
	s.schedule(firstOutage+secondOutage, func() {
		s.partitionNodes(s.now+3*time.Second, first.name)
		s.loseDiskOf(third, s.drawDelay(100*time.Millisecond))
	})
}

// startStreamWithoutC returns a stream in which a and b have excluded c, which is partitioned for outage.
func startStreamWithoutC(t *testing.T, outage time.Duration) *simulation {
	s := startReplaceableStream(t)
	s.hasNoSpares = true
	s.partitionNodes(s.now+outage, "c")
	s.advance(3 * time.Second)
	return s
}

func (s *simulation) requireProgress(t *testing.T, name string) {
	before := s.getStatus(name).Top.Index
	s.advance(time.Second)
	require.Greater(t, s.getStatus(name).Top.Index, before)
}

func TestReplicasRestartInTurnAfterTheLossOfASite(t *testing.T) {
	s := startStreamWithoutC(t, time.Hour)
	s.findNode("a").sealsUntil, s.findNode("b").sealsUntil = time.Hour, 0
	for _, name := range []string{"b", "b"} {
		s.findNode(name).crash(time.Second)
		s.advance(5 * time.Second)
		require.True(t, s.getStatus("a").Repaired && s.getStatus("b").Repaired)
		s.requireProgress(t, name)
	}
	s.findNode("a").sealsUntil = 0
	s.findNode("a").crash(time.Second)
	s.findNode("a").disk = [2][]Write{}
	s.advance(10 * time.Second)
	require.True(t, s.getStatus("a").Repaired)
	s.requireProgress(t, "a")
	s.checkCopies()
}

func TestPartnerEndsTheExclusionOfAReplicaThatReturns(t *testing.T) {
	s := startStreamWithoutC(t, 3*time.Second)
	s.advance(500 * time.Millisecond)
	s.findNode("a").crash(time.Hour)
	s.advance(100 * time.Millisecond)
	s.requireProgress(t, "b")
	require.Zero(t, s.config.Version)
}

func TestRegistryEndsAnExclusionIfThePartnerIsLost(t *testing.T) {
	s := startStreamWithoutC(t, 4*time.Second)
	s.findNode("a").crash(time.Hour)
	s.advance(time.Second)
	s.requireProgress(t, "b")
	require.EqualValues(t, 1, s.config.Version, "a replica of an earlier release loses its vote at a larger step")
}

func TestPartitionedReplicaKeepsItsVoteThroughTwoRejoins(t *testing.T) {
	s := startStreamWithoutC(t, 14*time.Second)
	// The partition also keeps the registry's changes from c.
	s.findNode("c").directory.Version = math.MaxUint64
	for _, name := range []string{"a", "b"} {
		s.findNode(name).crash(time.Second)
		s.advance(5 * time.Second)
	}
	s.findNode("a").crash(time.Hour)
	s.findNode("c").directory = Config{}
	s.findNode("c").learnConfig(s.config)
	s.advance(2 * time.Second)
	s.requireProgress(t, "b")
}

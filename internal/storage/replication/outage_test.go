package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// outageCount is the number of outages, one after the other, in a schedule of TestLongOutages.
const outageCount = 4

// TestLongOutages runs seeded schedules of reboots and partitions that outlast simulatedLossDelay,
// with drains and with repairs that take longer than an outage. No disk loses data.
func TestLongOutages(t *testing.T) { runSchedules(t, (*simulation).runLongOutages) }

func (s *simulation) runLongOutages() error {
	s.profile, s.isEndless = profile{maxFlushDelay: min(s.maxFlushDelay, 40*time.Millisecond), hasLongOutages: true, hasConcurrentRestarts: true}, true
	for _, node := range s.nodes {
		node.start(true)
	}
	s.advance(2 * time.Second)
	for range outageCount {
		for end := s.now + s.startLongOutage() + s.drawDelay(2*time.Second); s.now < end && s.violation == nil; {
			s.advance(time.Second)
			s.checkAbsence()
		}
		s.checkCopies()
	}
	s.isEndless, s.hasProgressAfterFaults = false, false
	for _, node := range s.nodes {
		node.isDraining = false
	}
	for deadline := s.now + settleLimit; s.violation == nil && s.findObstacle() != ""; s.advance(time.Second) {
		if s.checkAbsence(); s.now > deadline {
			s.fail("no convergence: %s", s.findObstacle())
		}
	}
	s.checkChain()
	return s.violation
}

// startLongOutage makes replicas silent, and returns for how long.
func (s *simulation) startLongOutage() time.Duration {
	duration := simulatedLossDelay + s.drawDelay(simulatedLossDelay)
	for _, receiver := range s.nodes {
		if s.random.IntN(2) == 0 {
			s.capLinksTo(receiver.name, s.now+2*duration)
		}
	}
	if s.random.IntN(4) == 0 {
		s.chooseReplica().isDraining = true
	}
	if s.random.IntN(3) > 0 {
		s.chooseReplica().crash(duration)
	} else {
		s.partitionNodes(s.now+duration, s.chooseReplica().name, s.chooseReplica().name)
	}
	if s.random.IntN(8) == 0 {
		s.chooseReplica().crash(s.drawOutage())
	}
	if s.random.IntN(3) == 0 {
		s.chooseReplica().sealsUntil = s.now + duration
	}
	return duration
}

func (s *simulation) capLinksTo(name string, until time.Duration) {
	for _, sender := range s.nodes {
		sender.links[name].cappedUntil = until
	}
}

// partitionNodes cuts the links between names and the other nodes.
func (s *simulation) partitionNodes(until time.Duration, names ...string) {
	s.trace("%v are partitioned until %s", names, until)
	for _, sender := range s.nodes {
		for receiver, link := range sender.links {
			if slices.Contains(names, sender.name) != slices.Contains(names, receiver) {
				link.cutUntil = until
			}
		}
	}
}

// startReplaceableStream is startQuietStream with the replacement of silent nodes and a prompt registry.
func startReplaceableStream(t *testing.T) *simulation {
	s := startQuietStream(t)
	s.hasLongOutages, s.drawDirectoryDelay = true, func() time.Duration { return 0 }
	return s
}

func TestSilentPredecessorWithTheOnlyCopyIsCopiedWhenItReturns(t *testing.T) {
	s := startReplaceableStream(t)
	s.capLinksTo("c", time.Hour)
	s.capLinksTo("d", time.Hour)
	s.advance(2 * time.Second)
	s.findNode("a").crash(time.Minute)
	s.advance(2 * simulatedLossDelay)
	s.findNode("b").crash(time.Millisecond)
	s.findNode("b").disk = [2][]Write{}
	s.capLinksTo("c", 0)
	s.capLinksTo("d", 0)
	s.advance(40 * time.Second)
	s.checkAbsence()
	require.NoError(t, s.violation)
	require.Equal(t, Config{Version: 1, Replicas: []string{"d", "b", "c"}, Former: map[string]int{"a": 0}}, s.config)
	require.False(t, s.getStatus("d").Repaired)

	s.isEndless = false
	s.advance(time.Minute)
	require.Empty(t, s.findObstacle())
}

func TestDrainingNodeStaysListedWhenItsSuccessorIsReplaced(t *testing.T) {
	s := startReplaceableStream(t)
	for _, name := range []string{"c", "d", "e"} {
		s.capLinksTo(name, time.Hour)
	}
	s.advance(2 * time.Second)
	s.replaceReplicaIndex(1)
	s.findNode("b").isDraining = true
	s.advance(time.Second)
	s.findNode("d").crash(time.Hour)
	s.advance(3 * simulatedLossDelay)
	require.Equal(t, []string{"a", "e", "c"}, s.config.Replicas)
	s.checkCopies()
}

func TestBacklogOfAReplacedOriginIsSavedWhenItReturns(t *testing.T) {
	s := startReplaceableStream(t)
	origin, cappedUntil := s.findNode("a"), s.now+6*time.Second
	s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = cappedUntil })
	s.advance(4 * time.Second)
	backlog := origin.machine.streams[simulatedStream].log.listPending(func(pending *pendingRecord) bool { return !pending.IsEntry() })
	require.NotEmpty(t, backlog)
	s.advance(time.Second)
	origin.crash(15 * time.Second)
	s.advance(14 * time.Second)
	require.Equal(t, []string{"d", "b", "c"}, s.config.Replicas)
	require.Empty(t, s.config.listPredecessors())
	s.advance(30 * time.Second)
	for _, slot := range backlog {
		require.Contains(t, s.saved, slot)
	}
}

func TestEveryDrainingPeerIsPlannedForReplacement(t *testing.T) {
	machine := startQuietStream(t).findNode("a").machine
	machine.SetPeer("b", PeerState{Draining: true})
	machine.SetPeer("c", PeerState{Draining: true})
	require.Equal(t, []Change{{Replaced: "b"}, {Replaced: "c"}}, machine.PlanChanges(simulatedStream, 0))
}

func TestSealedStreamIsRepairedAfterTheLossOfASite(t *testing.T) {
	s := startReplaceableStream(t)
	s.appendBacklog(media.TrackVideo0)
	s.findNode("a").crash(time.Second)
	s.findNode("b").crash(time.Second)
	s.advance(10 * time.Second)
	s.findNode("c").crash(time.Hour)
	s.advance(30 * time.Second)
	require.Equal(t, []string{"a", "b", "d"}, s.config.Replicas)
	require.Empty(t, s.config.listPredecessors())
	s.findNode("b").crash(time.Second)
	s.advance(10 * time.Second)
	for _, name := range s.config.Replicas {
		require.True(t, s.getStatus(name).Ambiguous && s.getStatus(name).Repaired, name)
	}
}

func TestLostPredecessorOfASealedStreamBlocksNoDrain(t *testing.T) {
	s := startReplaceableStream(t)
	s.findNode("c").crash(time.Hour)
	s.findNode("b").crash(time.Second)
	s.advance(20 * time.Second)
	require.True(t, s.getStatus("a").Ambiguous)
	s.findNode("a").isDraining = true
	s.advance(20 * time.Second)
	require.Equal(t, []string{"e", "b", "d"}, s.config.Replicas)
	require.Equal(t, []string{"c"}, s.config.listPredecessors())
	s.checkCopies()
}

func TestSealedStreamWithoutASpareIsRepairedAfterASiteLossAndRestarts(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").crash(time.Second)
	s.findNode("b").crash(time.Second)
	s.advance(10 * time.Second)
	s.findNode("c").crash(time.Hour)
	for _, name := range []string{"b", "a"} {
		s.findNode(name).crash(time.Second)
		s.advance(5 * time.Second)
		require.True(t, s.getStatus(name).Ambiguous && s.getStatus(name).Repaired, name)
	}
}

// a searches b before b has copied a part from c, and searches c after c has lost it.
func TestSearchOfASealedStreamRestartsWithItsSource(t *testing.T) {
	s := startQuietStream(t)
	slot := Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}
	s.findNode("a").appendPart(slot, 0)
	s.advance(time.Second)
	s.editLinks("c", func(link *simulatedLink) { link.cappedUntil = time.Hour })
	loseDisks := func(names ...string) {
		for _, name := range names {
			s.findNode(name).crash(time.Second)
			s.findNode(name).disk = [2][]Write{}
		}
	}
	loseDisks("a", "b")
	s.advance(20 * time.Second)
	s.findNode("b").links["a"].cappedUntil, s.findNode("c").links["b"].cappedUntil = time.Hour, 0
	s.advance(20 * time.Second)
	require.True(t, s.findNode("b").hasSavedCopy(slot))
	loseDisks("c")
	s.findNode("c").links["a"].cappedUntil, s.findNode("b").links["c"].cappedUntil = 0, time.Hour
	s.advance(20 * time.Second)
	require.Equal(t, SlotUnknown, s.findNode("a").machine.GetSlotState(simulatedStream, slot))
}

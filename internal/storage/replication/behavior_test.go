package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// startQuietStream returns a simulation without faults in which a is the origin and has saved entries.
func startQuietStream(t *testing.T) *simulation { return startSeededStream(t, 1) }

func startSeededStream(t *testing.T, seed uint64) *simulation {
	s := newSimulation(seed)
	s.profile, s.isEndless = profile{maxFlushDelay: 2 * time.Millisecond}, true
	for _, node := range s.nodes {
		node.start(true)
	}
	s.findNode("a").machine.RequestOrigin(simulatedStream)
	s.advance(2 * time.Second)
	require.True(t, s.getStatus("a").Leading)
	t.Cleanup(func() { require.NoError(t, s.violation) })
	return s
}

func (s *simulation) getStatus(name string) Status {
	return s.findNode(name).machine.GetStatus(simulatedStream)
}

func (s *simulation) editLinks(from string, edit func(*simulatedLink)) {
	for _, link := range s.findNode(from).links {
		edit(link)
	}
}

func TestFirstSurvivorTakesOverInOneRoundTrip(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").crash(time.Hour)
	s.advance(200 * time.Millisecond)
	require.True(t, s.getStatus("b").Leading)
	require.Equal(t, "b", s.getStatus("b").Origin)
}

func TestOneBadLinkCausesNoFailover(t *testing.T) {
	s := startQuietStream(t)
	before := s.getStatus("a")
	s.findNode("a").links["b"].cutUntil, s.findNode("b").links["a"].cutUntil = time.Hour, time.Hour
	s.advance(30 * time.Second)
	after := s.getStatus("a")
	require.Equal(t, before.Epoch, after.Epoch)
	require.Equal(t, before.NextIndex+150, after.NextIndex)
}

func TestReturningOriginDoesNotTakeItsRoleBack(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").pausedUntil = s.now + 3*time.Second
	s.advance(time.Second)
	epoch := s.getStatus("b").Epoch
	s.advance(30 * time.Second)
	require.True(t, s.getStatus("b").Leading)
	require.Equal(t, epoch, s.getStatus("b").Epoch)
	require.Equal(t, "b", s.getStatus("a").Origin)
}

func TestOriginThatHearsNobodyResigns(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("b").links["a"].cutUntil, s.findNode("c").links["a"].cutUntil = time.Hour, time.Hour
	s.advance(isolationTimeout + 300*time.Millisecond)
	require.False(t, s.getStatus("a").Leading)
	require.True(t, s.getStatus("b").Leading)
}

func TestFollowerRestartLeavesTheOriginAlone(t *testing.T) {
	s := startQuietStream(t)
	epoch := s.getStatus("a").Epoch
	s.loseDiskOf(s.findNode("c"), time.Second)
	s.advance(5 * time.Second)
	require.Equal(t, epoch, s.getStatus("a").Epoch)
	require.True(t, s.getStatus("c").Repaired)
	require.False(t, s.getStatus("c").Ambiguous)
}

func TestRestartedReplicaWaitsForBothPeers(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("b").pausedUntil = s.now + 10*time.Second
	s.findNode("c").crash(time.Second)
	s.advance(8 * time.Second)
	require.False(t, s.getStatus("c").CaughtUp)
	require.True(t, s.getStatus("c").QuorumLost)
	require.True(t, s.getStatus("a").QuorumLost)
	require.Equal(t, SlotUnknown, s.findNode("c").machine.GetSlotState(simulatedStream, Slot{Index: media.FirstIndex(1) + 1000}))
	s.advance(5 * time.Second)
	require.True(t, s.getStatus("c").CaughtUp)
}

func TestTwoRestartsSealTheStream(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("b").crash(100 * time.Millisecond)
	s.findNode("c").crash(100 * time.Millisecond)
	s.advance(3 * time.Second)
	for _, name := range s.config.Replicas {
		status := s.getStatus(name)
		require.True(t, status.Ambiguous && status.Repaired)
		require.False(t, status.Leading)
	}
}

func TestAdoptedReplicaSetSurvivesARestartOfBothRetainedReplicas(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("d").learnConfig(Config{Version: 1, Replicas: []string{"a", "d", "c"}, Joining: "d", Retiring: "b"})
	s.advance(time.Second)
	require.True(t, s.getStatus("d").CaughtUp)
	s.findNode("d").pausedUntil = time.Hour
	s.findNode("a").crash(time.Millisecond)
	s.findNode("c").crash(time.Millisecond)
	s.advance(3 * time.Second)
	require.False(t, s.getStatus("a").CaughtUp, "a and c must not rejoin b, which their directories still list")
	require.False(t, s.getStatus("c").CaughtUp)
}

func TestFollowerWithASlowDiskStillAnnouncesEntriesAndVideo(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("c").slowUntil = time.Hour
	s.advance(5 * time.Second)
	require.GreaterOrEqual(t, s.findNode("c").lastAnnouncedIndex+2, s.getStatus("a").Top.Index)
	require.GreaterOrEqual(t, s.findNode("c").lastAnnouncedVideoIndex+5, s.getStatus("a").Top.Index)
}

func TestFollowerWhoseDiskRefusesWritesStillPassesVideoOn(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("c").fullUntil = time.Hour
	s.advance(5 * time.Second)
	require.GreaterOrEqual(t, s.findNode("c").lastHeldVideoIndex+5, s.getStatus("a").Top.Index)
}

func TestTakeOverNeedsNoMessageFromTheOrigin(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("c").machine.TakeOver(simulatedStream)
	s.editLinks("a", func(link *simulatedLink) { link.heldUntil = time.Hour })
	s.advance(3 * simulatedTick)
	require.True(t, s.getStatus("c").Leading)
	require.False(t, s.getStatus("a").Leading)
}

// An origin that stayed would give its own video the term of the other origin's entry.
func TestOriginStepsDownWhenRepairBringsALaterOriginsEntry(t *testing.T) {
	s := startQuietStream(t)
	machine, status := s.findNode("a").machine, s.getStatus("a")
	slot := Slot{Index: status.NextIndex}
	require.True(t, machine.Append(simulatedStream, status.Epoch, NewRecord(slot, []byte("own entry"), 1)))
	later := NewRecord(slot, []byte("later entry"), 1)
	later.Epoch = s.config.getNextEpoch(status.Epoch, "b")
	later.Term, later.PreviousTerm = later.Epoch, status.Epoch
	require.True(t, machine.streams[simulatedStream].mergeAll([]Record{later}))
	require.False(t, machine.Append(simulatedStream, status.Epoch, NewRecord(Slot{slot.Index, media.TrackVideo0}, []byte("own video"), 1)))
}

func TestHandOverSurvivesASlowVote(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").machine.HandOver(simulatedStream, "b")
	s.advance(simulatedTick)
	s.findNode("a").links["b"].heldUntil = s.now + 900*time.Millisecond
	s.advance(time.Second)
	require.True(t, s.getStatus("b").Leading)
}

func TestOriginOnAnEmptyDiskHasTheLiveWindowBeforeAnyRepair(t *testing.T) {
	s := startQuietStream(t)
	s.advance(20 * time.Second)
	for _, name := range []string{"b", "c"} {
		s.editLinks(name, func(link *simulatedLink) { link.cappedUntil = time.Hour })
	}
	node := s.findNode("a")
	node.crash(time.Millisecond)
	node.disk = [2][]Write{}
	s.advance(time.Second)
	s.findNode(s.getStatus("a").Origin).machine.HandOver(simulatedStream, "a")
	s.advance(time.Second)
	require.True(t, s.getStatus("a").Leading)
	require.False(t, s.getStatus("a").Repaired)
	require.Empty(t, node.machine.streams[simulatedStream].log.listGaps(LiveWindow))
}

func TestShedVideoIsSavedLaterAlsoAfterAHandover(t *testing.T) {
	for _, successors := range [][]string{nil, {"c"}, {"c", "a"}} {
		s := startQuietStream(t)
		origin, firstShed, cappedUntil := s.findNode("a"), s.getStatus("a").NextIndex, s.now+20*time.Second
		s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = cappedUntil })
		s.advance(15 * time.Second)
		status := s.getStatus("a")
		require.GreaterOrEqual(t, status.Top.Index, firstShed+73, "audio goes on")
		require.Greater(t, origin.machine.streams[simulatedStream].origin.getVideoLateness(s.now), 14*time.Second)
		shed := origin.machine.streams[simulatedStream].log.listPending(func(pending *pendingRecord) bool { return !pending.IsEntry() })
		require.Greater(t, len(shed), 60)
		for _, successor := range successors {
			s.findOrigin().machine.HandOver(simulatedStream, successor)
			s.advance(time.Second)
			require.Equal(t, successor, s.findOrigin().name)
		}
		s.advance(19 * time.Second)
		require.Equal(t, len(successors) == 1, s.getStatus("c").Leading)
		for _, slot := range shed {
			require.Contains(t, s.saved, slot)
		}
	}
}

func TestBacklogOverflowRefusesTheTopRenditionFirst(t *testing.T) {
	s := startQuietStream(t)
	origin, status := s.findNode("a"), s.getStatus("a")
	appendPart := func(index uint64, track media.Track) bool {
		return origin.machine.Append(simulatedStream, status.Epoch, NewRecord(Slot{index, track}, []byte("part"), 1))
	}
	index := status.NextIndex
	for ; appendPart(index, media.TrackIndex) && appendPart(index, media.TrackVideo0); index++ {
	}
	require.InDelta(t, backlogLimit, s.getStatus("a").PendingCount, 1)
	require.True(t, appendPart(index, media.VideoTrack(1)))
	require.True(t, appendPart(index+1, media.TrackIndex))
}

func TestRetentionKeepsTheTopAndIsNotUndoneByRepair(t *testing.T) {
	s := startQuietStream(t)
	s.advance(2 * time.Minute)
	s.isEndless = false
	s.advance(time.Second)
	top, first := s.getStatus("c").Top, Slot{Index: media.FirstIndex(1)}
	expiring := s.findNode("c").machine
	expiring.Expire(top.Time - time.Minute.Milliseconds())
	s.advance(time.Minute)
	require.Equal(t, SlotAbsent, expiring.GetSlotState(simulatedStream, first))
	require.Equal(t, SlotAbsent, expiring.GetSlotState(simulatedStream, Slot{Index: top.Index - 301}))
	require.Equal(t, SlotSaved, expiring.GetSlotState(simulatedStream, Slot{Index: top.Index - 300}))

	for _, node := range s.nodes {
		node.machine.Expire(top.Time + 1)
	}
	s.findNode("a").disk = [2][]Write{}
	s.findNode("a").crash(time.Millisecond)
	s.advance(5 * time.Second)
	require.Equal(t, top.Index+1, s.getStatus("a").NextIndex, "the stream continues after everything has expired")
}

func TestRetentionDoesNotSkipHistoryThatIsNotYetRepaired(t *testing.T) {
	s := startQuietStream(t)
	s.advance(2 * time.Minute)
	node := s.findNode("c")
	node.crash(time.Millisecond)
	node.disk = [2][]Write{}
	for range 200 {
		s.advance(simulatedTick)
		node.machine.Expire(1)
	}
	require.Equal(t, SlotSaved, node.machine.GetSlotState(simulatedStream, Slot{Index: media.FirstIndex(1)}))
}

package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// saveOnOneDisk returns a slot that b has marked as saved, that a holds as tentative, and that c lacks.
func (s *simulation) saveOnOneDisk() Slot {
	slot := Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}
	s.saveSlotOnOneDisk(slot)
	return slot
}

func (s *simulation) saveSlotOnOneDisk(slot Slot) {
	until := s.now + 150*time.Millisecond
	s.findNode("a").links["c"].cappedUntil, s.findNode("b").links["a"].cutUntil = until, until
	s.findNode("a").appendPart(slot, 0)
	s.advance(100 * time.Millisecond)
}

func (n *simulatedNode) isServing(slot Slot) bool {
	return n.machine.GetSlotState(simulatedStream, slot) == SlotSaved && !n.machine.IsWithheld(simulatedStream, slot)
}

func TestSlotOnOneDiskIsConfirmedOnlyOnceASecondDiskMarksIt(t *testing.T) {
	s := startQuietStream(t)
	slot := s.saveOnOneDisk()
	require.True(t, s.findNode("b").hasSavedCopy(slot))
	require.False(t, s.confirmed[slot])
	require.False(t, s.findNode("b").isServing(slot))

	s.findNode("a").crash(time.Hour)
	s.findNode("c").crash(time.Millisecond)
	s.advance(time.Second)
	require.True(t, s.findNode("c").hasSavedCopy(slot))
	require.True(t, s.confirmed[slot])
	require.True(t, s.findNode("b").isServing(slot))
}

// requireSurvivalOfServedSlot restarts b alone with the only mark of slot, and then with an empty disk.
func (s *simulation) requireSurvivalOfServedSlot(t *testing.T, slot Slot) {
	follower := s.findNode("b")
	s.findNode("a").crash(time.Second)
	s.partitionNodes(s.now+time.Second, "c")
	follower.crash(time.Millisecond)
	s.advance(100 * time.Millisecond)
	require.True(t, follower.hasSavedCopy(slot))
	wasServed := follower.isServing(slot)
	follower.crash(time.Second)
	follower.disk = [2][]Write{}
	s.advance(20 * time.Second)
	require.True(t, !wasServed || follower.isServing(slot))
}

func TestPartThatARestartedReplicaServedSurvivesTheLossOfItsDisk(t *testing.T) {
	s := startQuietStream(t)
	slot := s.saveOnOneDisk()
	s.requireSurvivalOfServedSlot(t, slot)
	require.True(t, s.findNode("b").isServing(slot))
}

// saveEntryOnOneDisk is saveOnOneDisk for the next entry.
func (s *simulation) saveEntryOnOneDisk() Slot {
	s.advance(150 * time.Millisecond)
	slot, until := Slot{Index: s.getStatus("a").NextIndex}, s.now+200*time.Millisecond
	s.findNode("b").links["a"].cutUntil = until
	s.partitionNodes(until, "c")
	s.advance(150 * time.Millisecond)
	return slot
}

func TestEntryThatALoneReplicaServedSurvivesTheLossOfItsDisk(t *testing.T) {
	s := startQuietStream(t)
	s.requireSurvivalOfServedSlot(t, s.saveEntryOnOneDisk())
}

func TestLoneReplicaServesEachConfirmedEntry(t *testing.T) {
	s := startQuietStream(t)
	s.advance(20 * time.Second)
	slot, follower := s.saveEntryOnOneDisk(), s.findNode("b")
	s.findNode("a").crash(time.Hour)
	s.findNode("c").crash(time.Hour)
	s.advance(10 * time.Second)
	require.False(t, follower.isServing(slot))
	require.True(t, follower.isServing(Slot{Index: slot.Index - 1}))

	follower.crash(time.Millisecond)
	s.advance(10 * time.Second)
	require.False(t, follower.isServing(slot))
	require.True(t, follower.isServing(Slot{Index: s.getStatus("b").NextIndex - 1 - LiveWindow}))
}

func TestEntryOnOneDiskIsServedAfterTheOriginsLossAndAnyRestarts(t *testing.T) {
	for _, restarted := range [][]string{nil, {"b"}, {"c"}, {"b", "c"}} {
		s := startQuietStream(t)
		slot := s.saveEntryOnOneDisk()
		s.findNode("a").crash(time.Hour)
		for _, name := range restarted {
			s.findNode(name).crash(time.Millisecond)
		}
		s.advance(3 * time.Second)
		require.True(t, s.findNode("c").hasSavedCopy(slot), restarted)
		require.True(t, s.findNode("b").isServing(slot), restarted)
	}
}

func TestMarksOfAPredecessorAndItsSuccessorConfirmNothing(t *testing.T) {
	s := startReplaceableStream(t)
	slot := s.saveOnOneDisk()
	s.findNode("a").pausedUntil = time.Hour
	s.capLinksTo("c", time.Hour)
	s.replaceReplicaIndex(1)
	s.advance(2 * time.Second)
	require.True(t, s.findNode("d").hasSavedCopy(slot))
	require.False(t, s.confirmed[slot])
}

func TestAcknowledgedPartIsServedAfterTheOriginsLossWhileTheThirdDiskIsFull(t *testing.T) {
	s := startQuietStream(t)
	origin, slot := s.findNode("a"), Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}
	s.findNode("c").fullUntil = time.Hour
	s.onSend = func(from, _ string, message *Message) {
		if from == origin.name && message.kind == typeMarked {
			message.slots = nil
		}
	}
	origin.appendPart(slot, 0)
	s.advance(200 * time.Millisecond)
	require.True(t, s.confirmed[slot])
	origin.crash(time.Hour)
	s.advance(5 * time.Second)
	require.True(t, s.findNode("b").isServing(slot))
}

func TestEntryOnOneDiskIsServedAfterTheOriginsLossWhileTheThirdReplicaIsSlow(t *testing.T) {
	for name, slowDown := range map[string]func(*simulation){
		"capped links": func(s *simulation) { s.capLinksTo("c", time.Hour) },
		"stalled disk": func(s *simulation) { s.findNode("c").slowUntil = s.now + 4*time.Second },
	} {
		s := startQuietStream(t)
		slot := s.saveEntryOnOneDisk()
		s.findNode("a").crash(time.Hour)
		slowDown(s)
		s.advance(8 * time.Second)
		require.True(t, s.findNode("c").hasSavedCopy(slot), "%s: the last entry of a show has no later one that confirms it", name)
		require.True(t, s.findNode("b").isServing(slot), name)
	}
}

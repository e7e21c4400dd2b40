package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/media"
)

// saveOnOneDisk returns a slot that b has marked as saved, that a holds as tentative, and that c lacks.
func (s *simulation) saveOnOneDisk() Slot {
	slot, until := Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}, s.now+150*time.Millisecond
	s.findNode("a").links["c"].cappedUntil, s.findNode("b").links["a"].cutUntil = until, until
	s.findNode("a").appendPart(slot, 0)
	s.advance(100 * time.Millisecond)
	return slot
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

func TestPartThatARestartedReplicaServedSurvivesTheLossOfItsDisk(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-9", func(t *testing.T) {
		s := startQuietStream(t)
		slot, follower := s.saveOnOneDisk(), s.findNode("b")
		s.findNode("a").crash(time.Second)
		s.partitionNodes(s.now+time.Second, "c")
		follower.crash(time.Millisecond)
		s.advance(100 * time.Millisecond)
		wasServed := follower.isServing(slot)
		follower.crash(time.Second)
		follower.disk = [2][]Write{}
		s.advance(20 * time.Second)
		require.True(t, !wasServed || follower.isServing(slot))
	})
}

func TestBacklogSurvivesTwoConcurrentRestarts(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-9", func(t *testing.T) {
		s := startQuietStream(t)
		slot := Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}
		s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = s.now + 3*time.Second })
		s.findNode("a").appendPart(slot, 0)
		s.advance(2 * time.Second)
		s.findNode("a").crash(time.Second)
		s.findNode("b").crash(time.Second)
		s.advance(20 * time.Second)
		require.True(t, s.findNode("a").isServing(slot))
	})
}

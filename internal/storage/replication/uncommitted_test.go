package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// TestSimulationOfUncommittedParts is TestSimulation with seals, and with parts that a sealed stream saves.
func TestSimulationOfUncommittedParts(t *testing.T) {
	runSchedules(t, func(s *simulation) error {
		s.hasDeterminedParts, s.hasConcurrentRestarts = true, true
		return s.run()
	})
}

// appendBacklog returns a slot of track that only the origin, a, holds.
func (s *simulation) appendBacklog(track media.Track) Slot {
	slot := Slot{s.getStatus("a").NextIndex, track}
	s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = s.now + 3*time.Second })
	s.advance(partInterval)
	s.findNode("a").appendPart(slot, 0)
	s.advance(2*time.Second - partInterval)
	return slot
}

func TestBacklogSurvivesTwoConcurrentRestarts(t *testing.T) {
	for name, restarted := range map[string][]string{"origin and follower": {"a", "b"}, "followers": {"b", "c"}, "all": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			s := startQuietStream(t)
			slot := s.appendBacklog(media.VideoTrack(1))
			for _, name := range restarted {
				s.findNode(name).crash(time.Second)
			}
			s.advance(20 * time.Second)
			require.True(t, s.getStatus("a").Ambiguous)
			for _, name := range s.config.Replicas {
				require.True(t, s.findNode(name).isServing(slot), name)
			}
		})
	}
}

func TestSealedStreamSavesNoPartThatMayHaveHadOtherContent(t *testing.T) {
	s := startQuietStream(t)
	slot := s.appendBacklog(media.TrackVideo0)
	s.findNode("a").crash(time.Second)
	s.findNode("b").crash(time.Second)
	s.advance(20 * time.Second)
	require.NotContains(t, s.saved, slot)
	require.Equal(t, SlotLost, s.findNode("a").machine.GetSlotState(simulatedStream, slot))
}

func TestLatePartSurvivesTwoConcurrentRestarts(t *testing.T) {
	for name, restarted := range map[string][]string{"origin and follower": {"a", "b"}, "followers": {"b", "c"}, "all": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			s := startReplaceableStream(t)
			slot := s.appendBacklog(media.TrackVideo0)
			expected := s.findNode("a").read(slot).Payload
			requireCopies := func() {
				s.advance(20 * time.Second)
				for _, name := range s.config.Replicas {
					require.True(t, s.findNode(name).machine.HasUnsavedPart(simulatedStream, slot), name)
					require.Equal(t, expected, s.findNode(name).read(slot).Payload, name)
					require.Zero(t, s.getStatus(name).PendingCount, name)
				}
			}
			for _, name := range restarted {
				s.findNode(name).crash(time.Second)
			}
			requireCopies()
			s.findNode("a").destroy()
			requireCopies()
		})
	}
}

// appendPart sends other bytes for the same slot to each origin. A Cutter allows that only in
// a slot that is not determined, which in the simulation is one of TrackVideo0.
func TestTwoOldDisksGiveAUncommittedSlotNoSecondContent(t *testing.T) {
	s := startQuietStream(t)
	slot := s.appendBacklog(media.TrackVideo0)
	s.findNode("a").crash(10 * time.Second)
	oldDisks := map[string][2][]Write{}
	for _, name := range []string{"b", "c"} {
		disk := s.findNode(name).disk
		oldDisks[name] = [2][]Write{slices.Clone(disk[0]), slices.Clone(disk[1])}
	}
	s.advance(time.Second)
	resent, _ := s.findOrigin().appendPart(slot, 0)
	s.advance(time.Second)
	require.True(t, s.confirmed[slot])
	for name, disk := range oldDisks {
		s.findNode(name).crash(time.Second)
		s.findNode(name).disk = disk
	}
	s.advance(30 * time.Second)
	for _, name := range s.config.Replicas {
		if node := s.findNode(name); node.isServing(slot) {
			require.Equal(t, resent.Hash, node.read(slot).Hash, "%s serves a second content", name)
		}
	}
}

func TestTwoEmptyDisksSaveNoUncommittedPart(t *testing.T) {
	s := startQuietStream(t)
	slot := s.appendBacklog(media.VideoTrack(1))
	for _, name := range []string{"b", "c"} {
		s.findNode(name).crash(time.Second)
		s.findNode(name).disk = [2][]Write{}
	}
	s.advance(time.Minute)
	require.NotContains(t, s.saved, slot)
}

func TestTwoEmptyDisksCallNoSlotAbsent(t *testing.T) {
	s := startQuietStream(t)
	slot := Slot{s.getStatus("a").Top.Index, media.VideoTrack(1)}
	s.capLinksTo("c", s.now+time.Second)
	s.findNode("a").appendPart(slot, 0)
	s.advance(500 * time.Millisecond)
	require.True(t, s.confirmed[slot])
	for _, name := range []string{"a", "b"} {
		s.findNode(name).crash(time.Second)
		s.findNode(name).disk = [2][]Write{}
	}
	s.advance(20 * time.Second)
	for _, name := range []string{"a", "b"} {
		require.Equal(t, SlotLost, s.findNode(name).machine.GetSlotState(simulatedStream, slot))
	}

	for _, name := range s.config.Replicas {
		s.findNode(name).crash(time.Second)
	}
	s.advance(20 * time.Second)
	for _, name := range []string{"a", "b"} {
		require.Equal(t, SlotLost, s.findNode(name).machine.GetSlotState(simulatedStream, slot), "after a restart of every replica")
	}
}

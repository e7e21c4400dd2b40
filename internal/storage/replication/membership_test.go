package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// findOrigin returns the running node with the latest epoch that it leads, or nil.
func (s *simulation) findOrigin() (origin *simulatedNode) {
	for _, node := range s.nodes {
		if node.machine != nil && s.getStatus(node.name).Leading && (origin == nil || s.getStatus(node.name).Epoch > s.getStatus(origin.name).Epoch) {
			origin = node
		}
	}
	return origin
}

func (s *simulation) countSavedEntries() (count int) {
	for slot := range s.saved {
		if slot.IsEntry() {
			count++
		}
	}
	return count
}

// TestReplicaChangeSurvivesTheLossOfAnyNode drains a replica and destroys one of the four
// nodes at a random moment of the change, while some nodes hear nothing from the registry.
func TestReplicaChangeSurvivesTheLossOfAnyNode(t *testing.T) {
	t.Parallel()
	const maxPause = 1500 * time.Millisecond
	for seed := range uint64(160) {
		drained, destroyed := string("abc"[seed%3]), string("abcd"[seed%4])
		t.Run(fmt.Sprintf("seed %d drains %s and loses %s", seed, drained, destroyed), func(t *testing.T) {
			s := startSeededStream(t, seed)
			// Some saved video is on only two replicas when the change starts.
			s.findNode("a").links[choose(s, []string{"b", "c"})].cappedUntil = s.now + 2*time.Second
			s.advance(2 * time.Second)
			s.drawDirectoryDelay = func() time.Duration { return choose(s, []time.Duration{0, 0, 100 * time.Millisecond, 8 * time.Second}) }
			s.findNode(drained).isDraining = true
			for s.config.Joining == "" {
				s.advance(simulatedTick)
			}
			s.schedule(s.drawDelay(choose(s, []time.Duration{time.Millisecond, 300 * time.Millisecond, 2 * time.Second})), s.findNode(destroyed).destroy)

			advancedAt, entryCount := s.now, s.countSavedEntries()
			for end := s.now + 3*time.Second; s.now < end; s.advance(simulatedTick) {
				if count := s.countSavedEntries(); count > entryCount {
					advancedAt, entryCount = s.now, count
				}
				require.Less(t, s.now-advancedAt, maxPause, "no entry was saved")
			}
			// A host can still fill in the video of an entry of the lost origin.
			late := Slot{media.FirstIndex(1) + 1, media.VideoTrack(1)}
			_, isAppended := s.findOrigin().appendPart(late, 0)
			require.True(t, isAppended)
			s.advance(transferTimeout + 2*time.Second)
			require.NotZero(t, s.saved[late])

			for s.findObstacle() != "" || slices.Contains(s.config.Replicas, destroyed) {
				require.Less(t, s.now, time.Minute, s.findObstacle())
				s.advance(time.Second)
				s.checkAbsence()
				s.isEndless = s.now < 20*time.Second
			}
			require.False(t, s.getStatus(s.config.Replicas[0]).Ambiguous)
			s.checkCopies()
		})
	}
}

func TestRestartOfARetainedReplicaDuringAChangeDoesNotSealTheStream(t *testing.T) {
	s := startQuietStream(t)
	s.drawDirectoryDelay = func() time.Duration { return 0 }
	s.findNode("c").crash(time.Millisecond)
	s.replaceReplicaIndex(1)
	s.advance(3 * time.Second)
	for _, name := range s.config.Replicas {
		require.True(t, s.getStatus(name).Repaired)
		require.False(t, s.getStatus(name).Ambiguous)
	}
}

func TestNewReplicaGetsEveryLivePartFromTheStartOfTheChange(t *testing.T) {
	s := startQuietStream(t)
	s.drawDirectoryDelay = func() time.Duration { return 0 }
	// The catch-up takes a second, and no repair follows.
	s.findNode("d").links["b"].heldUntil, s.findNode("d").links["c"].heldUntil = s.now+time.Second, s.now+time.Second
	s.editLinks("d", func(link *simulatedLink) { link.cappedUntil = time.Hour })
	first := s.getStatus("a").NextIndex
	s.replaceReplicaIndex(1)
	s.advance(3 * time.Second)
	for slot := range s.saved {
		if slot.Index >= first && slot.Index < first+8 {
			require.Equal(t, SlotSaved, s.findNode("d").machine.GetSlotState(simulatedStream, slot), slot)
		}
	}
}

func TestJoiningNodeWaitsForASilentPredecessorRatherThanSeal(t *testing.T) {
	s := startQuietStream(t)
	s.drawDirectoryDelay = func() time.Duration { return 0 }
	s.findNode("b").pausedUntil = s.now + 3*time.Second
	s.findNode("c").crash(time.Millisecond)
	s.replaceReplicaIndex(1)
	s.advance(8 * time.Second)
	require.NotNil(t, s.findOrigin())
	require.False(t, s.getStatus("d").Ambiguous)
}

func TestReplicaChangeDelaysNoVideoThatWaitsForItsEntry(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("b").destroy()
	origin, follower := s.findNode("a"), s.findNode("c")
	follower.slowUntil = s.now + 150*time.Millisecond
	index := s.getStatus("a").NextIndex
	origin.appendPart(Slot{Index: index}, 0)
	origin.appendPart(Slot{index, media.VideoTrack(1)}, 0)
	s.advance(100 * time.Millisecond)
	follower.learnConfig(Config{Version: 1, Replicas: []string{"a", "d", "c"}, Joining: "d", Retiring: "b"})
	s.findNode("d").pausedUntil = time.Hour
	s.advance(200 * time.Millisecond)
	require.NotZero(t, s.saved[Slot{index, media.VideoTrack(1)}])
}

// Only b has a saved part, and cannot be reached. The reports of c and of its successor d are those of one replica index, and no quorum.
func TestOneReplicaIndexReportsOnceAcrossAReplicaChange(t *testing.T) {
	s := startQuietStream(t)
	s.drawDirectoryDelay = func() time.Duration { return 0 }
	origin, holder, slot := s.findNode("a"), s.findNode("b"), Slot{media.FirstIndex(1), media.VideoTrack(1)}
	origin.links["c"].cappedUntil, holder.links["a"].cappedUntil, holder.links["c"].cappedUntil = s.now+time.Second, time.Hour, time.Hour
	firstEpoch := s.getStatus("a").Epoch
	origin.appendPart(slot, 0)
	s.advance(500 * time.Millisecond)
	require.Contains(t, s.saved, slot)
	origin.crash(time.Millisecond)
	origin.disk[selectLog(slot)] = nil
	s.advance(2 * time.Second)
	replica := origin.machine.streams[simulatedStream]
	replica.takeOver(flagForced)
	s.advance(time.Second)
	require.Same(t, origin, s.findOrigin())
	// This is what a learns if b answers its catch-up before b's flush.
	position := slices.IndexFunc(replica.log.missing, func(source span) bool { return source.contains(slot) })
	replica.log.missing[position].epoch, replica.log.missing[position].term = firstEpoch, firstEpoch
	holder.pausedUntil = time.Hour

	origin.appendPart(slot, 0)
	s.advance(500 * time.Millisecond)
	require.Len(t, replica.origin.inspections[slot].reporters, 1)
	s.replaceReplicaIndex(2)
	s.advance(3 * transferTimeout)
	require.Same(t, origin, s.findOrigin())
	require.Nil(t, replica.log.pending.get(slot))
}

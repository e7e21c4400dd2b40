package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// returnOriginBeforeItsRepair cuts off a for 17 s and makes it the origin again, while
// no repair reaches it. It returns the indexes that were written in its absence.
func (s *simulation) returnOriginBeforeItsRepair(t *testing.T) (first, end uint64) {
	first, until := s.getStatus("a").NextIndex+2, s.now+17*time.Second
	for _, name := range []string{"b", "c"} {
		s.findNode("a").links[name].cutUntil, s.findNode(name).links["a"].cutUntil = until, until
		s.findNode(name).links["a"].cappedUntil = until + 3*time.Second
	}
	s.advance(17*time.Second + 500*time.Millisecond)
	s.findOrigin().machine.HandOver(simulatedStream, "a")
	s.advance(time.Second)
	require.Equal(t, "a", s.findOrigin().name)
	require.Equal(t, SlotAbsent, s.findNode("a").machine.GetSlotState(simulatedStream, Slot{Index: first}))
	return first, first + 80
}

func TestOriginSavesResentPartsOfEntriesThatItDoesNotHoldYet(t *testing.T) {
	s := startQuietStream(t)
	first, end := s.returnOriginBeforeItsRepair(t)
	for index := first; index < end; index++ {
		s.findNode("a").appendPart(Slot{index, media.VideoTrack(1)}, 0)
	}
	s.advance(10 * time.Second)
	for index := first; index < end; index++ {
		require.NotZero(t, s.saved[Slot{index, media.VideoTrack(1)}])
	}
	require.Zero(t, s.findNode("a").machine.deferredBytes.Load())
}

func TestPartsThatTheDiskRefusesAreSavedLaterOrResent(t *testing.T) {
	s := startQuietStream(t)
	origin, epoch := s.findNode("a"), s.getStatus("a").Epoch
	kept, dropped := Slot{media.FirstIndex(1), media.VideoTrack(1)}, Slot{media.FirstIndex(1), media.VideoTrack(2)}
	origin.fullUntil, origin.state.DiskBehind = s.now+time.Millisecond, true
	_, isKept := origin.appendPart(kept, 0)
	require.True(t, isKept)
	origin.machine.deferredBytes.Add(maxDeferredBytes)
	_, isKept = origin.appendPart(dropped, 0)
	require.False(t, isKept)
	origin.machine.deferredBytes.Add(-maxDeferredBytes)
	s.advance(3 * time.Second)
	require.NotContains(t, s.saved, kept)
	require.Equal(t, epoch, s.getStatus("a").Epoch)

	origin.state.DiskBehind = false
	s.advance(3 * time.Second)
	require.Contains(t, s.saved, kept)
	require.True(t, s.getStatus("a").Leading)
	require.Greater(t, s.getStatus("a").Epoch, epoch)
}

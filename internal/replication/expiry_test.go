package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartsAfterATransientClockStepExpireOnTime(t *testing.T) {
	s := startQuietStream(t)
	origin, startedAt := s.findNode("a"), s.getStatus("a").Top.Time
	origin.wallOffset = 24 * time.Hour
	s.advance(time.Second)
	origin.wallOffset = 0
	s.advance(2 * time.Second)
	origin.machine.Expire(startedAt + time.Hour.Milliseconds())
	require.Equal(t, SlotAbsent, origin.machine.GetSlotState(simulatedStream, Slot{Index: s.getStatus("a").Top.Index - 1}))
}

func TestClockThatFallsBehindExpiresNoPart(t *testing.T) {
	s := startQuietStream(t)
	first := s.getStatus("a").FirstIndex
	s.findNode("a").wallOffset = -2 * time.Hour
	cutoff, stepIndex := s.getStatus("a").Top.Time-time.Hour.Milliseconds(), s.getStatus("a").NextIndex
	s.advance(5 * time.Second)
	follower := s.findNode("b").machine
	follower.Expire(cutoff)
	require.Equal(t, first, s.getStatus("b").FirstIndex)
	require.Equal(t, []IndexSpan{{stepIndex - 1, s.getStatus("b").Top.Index + LiveWindow}}, follower.FindClockSteps(simulatedStream, first))
}

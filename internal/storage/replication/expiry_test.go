package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireExpiryOnTime requires that a keeps its parts for a retention of one hour, and no longer. startedAt is the time of a correct clock.
func (s *simulation) requireExpiryOnTime(t *testing.T, startedAt int64) {
	machine, before := s.findNode("a").machine, s.getStatus("a")
	expireAfter := func(elapsed time.Duration) {
		machine.Expire(startedAt + (elapsed - time.Hour).Milliseconds())
		machine.ExpireByAge(s.now+elapsed, time.Hour, 0)
	}
	expireAfter(0)
	expireAfter(59 * time.Minute)
	require.Equal(t, before.FirstIndex, s.getStatus("a").FirstIndex)
	expireAfter(time.Hour)
	require.Equal(t, before.Top.Index+1, s.getStatus("a").FirstIndex)
	require.Equal(t, SlotAbsent, machine.GetSlotState(simulatedStream, Slot{Index: before.Top.Index - 1}))
}

func TestPartsAfterATransientClockStepExpireOnTime(t *testing.T) {
	s := startQuietStream(t)
	origin, startedAt := s.findNode("a"), s.getStatus("a").Top.Time
	origin.wallOffset = 24 * time.Hour
	s.advance(time.Second)
	origin.wallOffset = 0
	s.advance(2 * time.Second)
	s.requireExpiryOnTime(t, startedAt)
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

// restartOriginWithOffset makes a the origin again, in a process that has read only a clock with this error.
func (s *simulation) restartOriginWithOffset(t *testing.T, offset time.Duration) {
	s.findNode("a").wallOffset = offset
	s.findNode("a").crash(time.Millisecond)
	s.advance(2 * time.Second)
	s.findOrigin().machine.HandOver(simulatedStream, "a")
	s.advance(2 * time.Second)
	require.True(t, s.getStatus("a").Leading)
}

func TestOriginThatStartsWithAClockBehindExpiresNoPart(t *testing.T) {
	s := startQuietStream(t)
	before := s.getStatus("b")
	s.restartOriginWithOffset(t, -2*time.Hour)
	s.findNode("b").machine.Expire(before.Top.Time - time.Hour.Milliseconds())
	require.Equal(t, before.FirstIndex, s.getStatus("b").FirstIndex)
}

func TestOriginThatStartsWithAClockBehindExpiresNoPartWhenTheErrorReturns(t *testing.T) {
	s := startQuietStream(t)
	before := s.getStatus("b")
	s.restartOriginWithOffset(t, -2*time.Hour)
	for _, offset := range []time.Duration{0, -2 * time.Hour} {
		s.findNode("a").wallOffset = offset
		s.advance(2 * time.Second)
	}
	s.findNode("b").machine.Expire(before.Top.Time - time.Hour.Milliseconds())
	require.Equal(t, before.FirstIndex, s.getStatus("b").FirstIndex)
}

func TestClockThatFallsBehindAgainExpiresNoPartOfANewStream(t *testing.T) {
	s := newSimulation(1)
	s.profile, s.isEndless = profile{maxFlushDelay: 2 * time.Millisecond}, true
	for _, node := range s.nodes {
		node.start(true)
	}
	origin := s.findNode("a")
	origin.machine.RequestOrigin(simulatedStream)
	origin.wallOffset = -2 * time.Hour
	s.advance(2 * time.Second)
	origin.wallOffset = 0
	s.advance(2 * time.Second)
	retained := s.getStatus("b").Top
	origin.wallOffset = -2 * time.Hour
	s.advance(2 * time.Second)
	s.findNode("b").machine.Expire(retained.Time - time.Hour.Milliseconds())
	require.Less(t, s.getStatus("b").FirstIndex, retained.Index)
}

func TestPartsOfAnOriginThatStartedWithAClockAheadExpireOnTime(t *testing.T) {
	s := startQuietStream(t)
	startedAt := s.getStatus("a").Top.Time
	s.restartOriginWithOffset(t, 24*time.Hour)
	s.findNode("a").wallOffset = 0
	s.advance(2 * time.Second)
	s.requireExpiryOnTime(t, startedAt)
}

func TestOldWriteExpiresItsIndexOnlyUnderTheSameEntry(t *testing.T) {
	s := startQuietStream(t)
	machine, first := s.findNode("a").machine, s.getStatus("a").FirstIndex
	tentative := Write{Kind: WritePart, Stream: simulatedStream, Record: s.findNode("a").read(Slot{Index: first + 2})}
	superseded := tentative
	superseded.Term--
	machine.ExpireWrite(superseded)
	require.Equal(t, first, s.getStatus("a").FirstIndex)
	machine.ExpireWrite(tentative)
	require.Equal(t, first+3, s.getStatus("a").FirstIndex)
}

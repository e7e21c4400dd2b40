package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// runClock synchronizes clock each second with references in different regions, whose wall clocks are
// off by errors, and returns the largest error of its cluster time. The caller is in a synctest bubble.
func runClock(t *testing.T, clock *Clock, seconds int, errors ...time.Duration) (worst time.Duration) {
	const roundTrip = 20 * time.Millisecond
	var references []cluster.Node
	for index := range errors {
		references = append(references, cluster.Node{Name: string(rune('a' + index)), Region: string(rune('a' + index))})
	}
	if len(references) > 0 {
		clock.SetReferences(references)
	}
	for range seconds {
		for index, offset := range errors {
			clock.AddSample(references[index].Name, time.Now().Add(offset-roundTrip/2), roundTrip)
		}
		before := clock.Now()
		clock.Synchronize()
		if clock.Now().Sub(before).Abs() < stepThreshold {
			require.False(t, clock.Now().Before(before), "cluster time went backward")
		}
		time.Sleep(time.Second)
		worst = max(worst, time.Until(clock.Now()).Abs())
	}
	return worst
}

func TestOwnStepAndDriftAreOutvoted(t *testing.T) {
	for _, step := range []time.Duration{0, time.Minute, -time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			clock := New()
			require.Zero(t, runClock(t, clock, 3, 0, 0))
			clock.InjectFault(step, 500)
			require.Less(t, runClock(t, clock, 600, 0, 0), 15*time.Millisecond)
		})
	}
}

func TestWrongReferencesAreOutvoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, runClock(t, New(), 10, time.Hour, time.Hour, 0, 0))
		require.Zero(t, runClock(t, New(), 10, time.Hour, time.Hour, 0))
	})
}

func TestWrongClockAtStartIsCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InDelta(t, time.Hour, runClock(t, New(), 1, time.Hour, time.Hour), float64(time.Millisecond))
	})
}

func TestIsolatedNodeIgnoresItsWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := New()
		runClock(t, clock, 3, 0, 0)
		clock.InjectFault(time.Minute, 0)
		require.Zero(t, runClock(t, clock, 30))
	})
}

func TestTiedVoteDoesNotConfirmTheClock(t *testing.T) {
	for offset, isConfirmed := range map[time.Duration]bool{0: true, 300 * time.Millisecond: true, time.Hour: false, -time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			clock := New()
			clock.SetReferences([]cluster.Node{{Name: "a", Region: "a"}, {Name: "down", Region: "b"}})
			clock.Synchronize()
			require.False(t, clock.IsConfirmed(), "without a sample")
			clock.AddSample("a", time.Now().Add(offset), 0)
			clock.Synchronize()
			require.Equal(t, isConfirmed, clock.IsConfirmed(), "offset %s", offset)
		})
	}
}

func TestOnlyAnUnconfirmedClockAdoptsAPeersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := New()
		clock.Adopt(time.Now().Add(time.Hour), 0)
		clock.Adopt(time.Now().Add(-time.Hour), 0)
		require.True(t, clock.IsConfirmed())
		require.Equal(t, time.Hour, time.Until(clock.Now()))
	})
}

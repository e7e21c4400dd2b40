package periodic

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunRepeatsAfterASlowTaskAndStopsWithItsContext(t *testing.T) {
	const interval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	startedAt, callCount := time.Now(), 0
	Run(ctx, interval, func() {
		switch callCount++; callCount {
		case 2:
			time.Sleep(10 * interval)
		case 10:
			cancel()
		}
	})
	require.Equal(t, 10, callCount)
	// The calls that the slow task missed are not made up for.
	require.GreaterOrEqual(t, time.Since(startedAt), 16*interval)
}

func TestRunStopsBetweenCalls(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	Run(ctx, 1000*time.Hour, func() { t.Error("the task ran before its interval") })
}

func TestLatenessCountsFromTheFirstMissedCall(t *testing.T) {
	const interval = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var latenesses []time.Duration
	RunWithLateness(ctx, interval, func(lateness time.Duration) {
		if latenesses = append(latenesses, lateness); len(latenesses) == 1 {
			time.Sleep(10 * interval)
		} else {
			cancel()
		}
	})
	require.GreaterOrEqual(t, latenesses[0], time.Duration(0))
	require.GreaterOrEqual(t, latenesses[1], 9*interval)
}

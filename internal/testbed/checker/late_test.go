package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestSamplesAreLateByTheBudgetOfTheirChannel(t *testing.T) {
	// The fixture plays at a delay of 800 ms.
	for budget, expectedShare := range map[time.Duration]float64{0: 0, 800 * time.Millisecond: 0, 799 * time.Millisecond: 1} {
		f := newFixture(t)
		f.scenario.Channels[0].Budget = budget
		figures := f.check().Select(scenario.Filter{})
		require.InDelta(t, expectedShare, figures.LateShare, 1e-9, "budget %s", budget)
		require.InDelta(t, expectedShare*figures.ViewerSeconds, figures.LateSeconds, 1e-9, "budget %s", budget)
		require.Zero(t, figures.OutOfBudgetSeconds)
	}
}

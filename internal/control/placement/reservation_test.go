package placement

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
)

// reserve replaces the reservations with one that is in effect, and runs three rounds.
func (s *simulation) reserve(channel string, viewerCount int, ladderKbps ...float64) Reservation {
	reservation := Reservation{Channel: channel, Start: s.now, End: s.now.Add(time.Hour), Viewers: viewerCount, LadderKbps: ladderKbps}
	s.inputs.Policy.Reservations = []Reservation{reservation}
	s.run(3)
	return reservation
}

func TestReservationWithAnOverflowingBitrateIsRejectedAndIgnored(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 4, scarceBackhaul, config.Testing{})
	s.run(3)
	require.Error(t, s.reserve("show", 100, 1e308).Validate())
	require.NotContains(t, s.planner.channels, "show")
}

func TestExtremeValidReservationsGiveAFinitePlan(t *testing.T) {
	t.Parallel()
	for _, viewerCount := range []int{1, math.MaxInt} {
		for _, ladderKbps := range [][]float64{{maxRenditionKbps}, {math.SmallestNonzeroFloat64}, {maxRenditionKbps, math.SmallestNonzeroFloat64}, {math.SmallestNonzeroFloat64, maxRenditionKbps}} {
			s := newSimulation(t, 4, scarceBackhaul, config.Testing{})
			s.run(3)
			require.NoError(t, s.reserve("show", viewerCount, ladderKbps...).Validate())
			prediction, err := s.planner.PredictLoss(Loss{Site: "a"})
			require.NoError(t, err)
			_, err = json.Marshal(prediction)
			require.NoError(t, err, "%d viewers, ladder %v", viewerCount, ladderKbps)
		}
	}
}

func TestReservedLadderAppliesUntilOneIsMeasured(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, scarceBackhaul, config.Testing{})
	s.run(3)
	for id, live := range s.planner.channels {
		s.reserve(id, 100, 8000)
		s.planner.applyReservations(s.now, s.inputs)
		require.NotContains(t, live.Ladder, 8000e3)
	}
	for _, kbps := range []float64{500, 8000} {
		s.reserve("show", 100, kbps)
		require.Equal(t, []float64{kbps * 1000}, s.planner.channels["show"].Ladder)
	}
}

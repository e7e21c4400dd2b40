package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// loadSmallScenario returns 40 channels on 6 regions and 6 sites, with the faults of seed.
func loadSmallScenario(t *testing.T, seed uint64) *scenario.Scenario {
	s, err := scenario.Load("../../../scenarios/simulated.yaml", func(s *scenario.Scenario) {
		s.Seed, s.Scale.Channels, s.Scale.Sites, s.Scale.Viewers = seed, 0.02, 0.15, 1
		// The time of a run grows with its chunks. Their headers matter most under the tightest cap, in the first episode.
		if seed != 0 {
			s.Channels[0].FrameRate = 15
		}
	})
	require.NoError(t, err)
	DrawFaults(s)
	return s
}

func runScenario(t *testing.T, s *scenario.Scenario) (table string, violations []string) {
	result, err := Run(s)
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, result.WriteTable(&output))
	return output.String(), result.Violations
}

func TestEachEpisodeHoldsTheInvariants(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := loadSmallScenario(t, seed)
			table, violations := runScenario(t, s)
			require.Empty(t, violations, "faults %v\n%s", s.Faults, table)
		})
	}
}

func TestSeedDeterminesTheResult(t *testing.T) {
	t.Parallel()
	var tables [2]string
	for index := range tables {
		s := loadSmallScenario(t, 1)
		s.Faults[0].At, s.Duration = 2*time.Second, 6*time.Second
		tables[index], _ = runScenario(t, s)
	}
	require.Equal(t, tables[0], tables[1])
}

func TestCapBelowTheAudioIsReported(t *testing.T) {
	t.Parallel()
	s := loadSmallScenario(t, 0)
	s.Faults[0].At, s.Faults[0].AudioMultiple, s.Duration = 3*time.Second, 0.2, 9*time.Second
	_, violations := runScenario(t, s)
	require.Contains(t, strings.Join(violations, "\n"), "has been silent for")
}

func TestFaultWithoutModelIsRefused(t *testing.T) {
	s := loadSmallScenario(t, 0)
	s.Faults[0].Kind = scenario.FaultClock
	_, err := Run(s)
	require.ErrorContains(t, err, "the simulation has only")
}

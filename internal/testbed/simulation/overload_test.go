package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// channelShare of a scenario's channels keeps a run short. The busiest regional node then needs steadyCores.
	channelShare = 0.3
	steadyCores  = 0.079
)

// runUnderLoad simulates a shipped scenario with regional nodes whose steady load is utilization.
func runUnderLoad(t *testing.T, name string, utilization float64, duration time.Duration) (result *Result, table string) {
	s, err := scenario.Load("../../../scenarios/"+name+".yaml", func(s *scenario.Scenario) {
		s.Scale.Channels, s.Duration, s.Thresholds = channelShare, duration, nil
		for index := range s.Topology.Regions {
			s.Topology.Regions[index].CPUCores = steadyCores / utilization
		}
	})
	require.NoError(t, err)
	result, err = Run(s)
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, result.WriteTable(&output))
	return result, output.String()
}

func TestClusterRecoversFromAFaultOfAMinute(t *testing.T) {
	const faultEnd = 70 * time.Second
	for utilization, recoveryTime := range map[float64]time.Duration{0.7: 10 * time.Second, 0.9: 30 * time.Second} {
		for _, name := range []string{"recovery-partition", "recovery-pause", "recovery-starvation"} {
			t.Run(fmt.Sprintf("%s at %v", name, utilization), func(t *testing.T) {
				t.Parallel()
				result, table := runUnderLoad(t, name, utilization, faultEnd+recoveryTime+15*time.Second)
				require.InDelta(t, utilization, result.Seconds[8].MaxUtilization, 0.05, "the steady load")
				recovered := result.Seconds[(faultEnd+recoveryTime)/time.Second:]
				for _, second := range recovered {
					require.LessOrEqual(t, second.GetOutOfBudgetShare(), maxOutOfBudgetShare, table)
				}
				require.LessOrEqual(t, result.MaxOriginStartCount, 3, table)
				require.Less(t, recovered[len(recovered)-1].UnsavedPartCount, recovered[0].UnsavedPartCount, table)
			})
		}
	}
}

func TestEveryChannelKeepsItsAudioOnOverloadedNodes(t *testing.T) {
	// The first case has the scenario's limit, which no node knows of, and the second a known one before it.
	for _, utilization := range []float64{0.1, 1.2} {
		t.Run(fmt.Sprint(utilization), func(t *testing.T) {
			t.Parallel()
			result, table := runUnderLoad(t, "regional-overload", utilization, 75*time.Second)
			for _, second := range result.Seconds {
				require.LessOrEqual(t, second.MaxAudioGap, maxAudioGap, table)
			}
			require.LessOrEqual(t, result.MaxOriginStartCount, 3, table)
		})
	}
}

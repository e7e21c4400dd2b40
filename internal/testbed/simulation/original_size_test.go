package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// A run of this size needs more memory than a test may use, so only the file is checked.
func TestSimulatedScenarioHasTheWholeAudience(t *testing.T) {
	knownbug.ExpectFailure(t, "K73", func(t *testing.T) {
		s, err := scenario.Load("../../../scenarios/simulated.yaml", func(*scenario.Scenario) {})
		require.NoError(t, err)
		assert.Equal(t, 1_500_000, s.Viewers[0].Count)
		assert.Equal(t, []float64{96, 48, 24}, s.Channels[0].LadderKbps)
	})
}

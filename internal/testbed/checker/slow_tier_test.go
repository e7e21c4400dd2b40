package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestSlowRegionalTierExcusesVideoOnlyWithoutTwiceTheCPUTimeOfAudio(t *testing.T) {
	for share, hasPath := range map[float64]bool{0.2: false, 0.5: true, 0.83: true} {
		s, err := scenario.Load("../../../scenarios/recovery-starvation.yaml", func(s *scenario.Scenario) { s.Faults[0].CPUShare = share })
		require.NoError(t, err)
		p := newHealth(s).derivePath(0, s.ListChannels()[0], false)
		assert.False(t, p.noAudio.overlaps(0, 110*second), share)
		assert.Equal(t, !hasPath, p.noVideo.overlaps(11*second, 69*second), share)
		assert.False(t, p.noVideo.overlaps(71*second, 110*second), share)
	}
}

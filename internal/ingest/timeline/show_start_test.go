package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestGenerationThatMayContinueAShowNamesItsStart(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-31", func(t *testing.T) {
		s := newSimulation(t)
		s.publish(generateAudio(48000, 0, time.Second))
		require.NotZero(t, s.records[0].Entry.ShowStartIndex)
	})
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestVideoContinuesWhenAHostStopsItsTopRenditions(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-18", func(t *testing.T) {
		report := runForReport(t, "bench", "testdata/scenarios/top-renditions-stop.yaml")
		require.Equal(t, map[string]int64{"P1": 0, "P2": 0, "P3": 0, "P4": 0, "P5": 0}, report.Violations)
	})
}

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/checker"
)

func TestVideoContinuesWhenAHostStopsItsTopRenditions(t *testing.T) {
	report := runForReport(t, "bench", "testdata/scenarios/top-renditions-stop.yaml")
	require.Empty(t, listInvalidReasons(report))
	require.Zero(t, report.ViolationsByRule[checker.RuleVideoReturn])
	require.Zero(t, report.Violations["P1"])
	if *measure {
		// The other rules allow a fraction of a second, which a busy machine exceeds.
		require.Empty(t, report.ViolationsByRule)
	}
}

package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestDelayThatRisesOnAnUplinkOf98PercentIsDegraded(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-32", func(t *testing.T) {
		// The delay rises from 1.5 to 3.5 s, so viewers hold for most of that time.
		findDelay := simulateUplink(0.98, 100*time.Second, 0)
		require.Contains(t, listStates(func(position time.Duration) time.Duration { return 1400*time.Millisecond + findDelay(position) }), StateDegraded)
	})
}

func TestShowWithoutAQuorumIsReportedWhileTheRegistryHasNoLeader(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-32", func(t *testing.T) {
		f := newFixture(t)
		f.startHost(skipDrain)
		f.expectStates(StateLive)
		f.stopAndDeleteOutboxes("b", "c")
		f.startAvailabilityMonitorAs(f.cluster.Node(registryName), false)
		f.expectStates(stateUnavailable)
	})
}

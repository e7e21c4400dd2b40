package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQuotaBelowTheUsageShedsWhatCannotFitInOneTick(t *testing.T) {
	const usedCores = 0.5
	for quotaShare, expectedShedCount := range map[float64]float64{0.1: 3, 0.2: 3, 0.4: 2, 0.6: 1, 0.9: 0} {
		n := newLoadedNode()
		n.run(5*time.Second, usedCores, false)
		n.state.Quota = quotaShare * usedCores
		n.run(timerInterval, n.state.Quota, false)
		assert.InDelta(t, expectedShedCount, n.machine.MeasureShedRenditions(), 0.05, "shed renditions at %g", quotaShare)
		assert.Zero(t, n.machine.GetStreamingShare(), "the streaming share at %g", quotaShare)
		assert.EqualValues(t, 1, n.machine.GetBatchedShare(), "the batched share at %g", quotaShare)
	}
}

func TestQuotaThatLiveMediaFitsShedsNothing(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		n := newLoadedNode()
		n.run(5*time.Second, 0.3, hasBacklog)
		n.state.Quota = 0.5
		n.run(timerInterval, 0.3, hasBacklog)
		assert.False(t, n.machine.IsShortOfCPU(), "hasBacklog is %t", hasBacklog)
		n.run(5*time.Second, 0.3, true)
		assert.InDelta(t, 0.75, n.machine.cpu.utilization, 0.03, "backlog fills the quota, and not the cores")
	}
}

func TestVideoAndChunksReturnWhenAQuotaEnds(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.5, false)
	n.state.Quota, n.state.Lag = 0.1, 2*overloadLag
	n.run(10*time.Second, 0.1, false)
	require.Zero(t, n.machine.GetCutoff())
	n.state.Quota, n.state.Lag = 0, 0
	n.run(4*time.Second, 0.5, false)
	assert.Equal(t, NoCutoff, n.machine.GetCutoff())
	n.run(streamingRecoveryTime, 0.5, false)
	assert.InDelta(t, 1, n.machine.GetStreamingShare(), 0)
}

func TestOnlyLowestRenditionsReturnToANodeThatFillsItsQuota(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.5, false)
	n.state.Quota = 0.1
	n.run(5*time.Second, n.state.Quota, false)
	assert.InDelta(t, 1, float64(n.machine.GetCutoff()), 0.05, "the cutoff without lag")

	n.state.Lag = 2 * BusyLag
	n.run(10*time.Second, 0.95*n.state.Quota, false)
	assert.InDelta(t, 1, float64(n.machine.GetCutoff()), 0.05, "the cutoff of a busy node")
}

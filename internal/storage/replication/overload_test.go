package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageCollectionsAreNoOverload(t *testing.T) {
	for seed := range uint64(20) {
		n, random := newLoadedNode(), rand.New(rand.NewPCG(seed, 0))
		for range 10 {
			n.state.Lag = 0
			n.run(2400*time.Millisecond, 0.7, false)
			n.state.Lag = time.Duration(50+random.IntN(150)) * time.Millisecond
			for range 4 + random.IntN(3) {
				n.run(100*time.Millisecond, 1.1, false)
				require.False(t, n.machine.IsShortOfCPU() || n.machine.isOverloaded(), "seed %d, lag %v", seed, n.state.Lag)
			}
		}
	}
}

func TestLastingLagShedsVideoWithinASecond(t *testing.T) {
	for _, lag := range []time.Duration{2 * overloadLag, severeLag, time.Minute} {
		n := newLoadedNode()
		n.run(5*time.Second, 0.3, false)
		n.state.Lag = lag
		n.run(time.Second, 0.3, false)
		require.True(t, n.machine.isShedding(), lag)
	}
}

func TestBusySerialStageCountsAsUtilization(t *testing.T) {
	n := newLoadedNode()
	for range 5 * time.Second / timerInterval {
		n.state.BusyTime += timerInterval * 95 / 100
		n.run(timerInterval, 0.2, false)
	}
	require.Zero(t, n.machine.GetStreamingShare())
	require.Less(t, n.machine.GetTransferRate(), 0.05*loadedPartRate)
	n.offerAllOrigins(flagOptional)
	require.Empty(t, n.campaigns)
}

func TestNodeThatGetsFewOfItsCoresStartsNoOptionalWorkAfterASaturation(t *testing.T) {
	n := newLoadedNode()
	n.state.Lag = severeLag
	n.run(3*time.Second, 0.25, false)
	n.state.Lag = 0
	n.run(8*time.Second, 0.25, false)
	require.False(t, n.machine.isShedding())
	require.Zero(t, n.machine.GetStreamingShare())
	require.Less(t, n.machine.GetTransferRate(), 0.2*loadedPartRate)
	n.run(capacityDoublingTime, 0.25, false)
	require.EqualValues(t, 1, n.machine.GetStreamingShare())
}

func TestHostsBatchFramesOnlyAfterAFullNodeHasBeenLate(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 0.9, false)
	require.False(t, n.machine.GetBatchedShare().Contains("ch1"), "the node is full, and keeps up")
	n.state.Lag = 2 * BusyLag
	n.run(timerInterval, 0.9, false)
	n.state.Lag = 0
	n.run(time.Minute, 0.75, false)
	require.True(t, n.machine.GetBatchedShare().Contains("ch1"), "the batches may be what keeps the load at 75%")
	n.run(streamingRecoveryTime+time.Second, 0.5, false)
	require.Zero(t, n.machine.GetBatchedShare())
}

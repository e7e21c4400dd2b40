package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startRecord offers 1 MiB of Bulk with a deadline of 4 s to a link of mbps that carries audio.
func startRecord(t *testing.T, seed uint64, mbps float64, onDrop func()) (_ *network, _ *workload, recordIndex int) {
	n := newNetwork(t, seed)
	w := n.startWorkload(70 * ms)
	w.addChannels(1, nil)
	n.during(0, Never, conditions{mbps: mbps, loss: 0.02 * n.random.Float64()})
	n.runUntil(2 * time.Second)
	w.offer(Message{Class: Bulk, Deadline: epoch.Add(n.now + 4*time.Second), OnDrop: onDrop}, 1<<20)
	return n, w, len(w.parts) - 1
}

func TestStartedBulkIsCompletedOnALinkOfAnySpeed(t *testing.T) {
	t.Parallel()
	for seed, spareMbps := range []float64{0.3, 0.5, 0.8, 1.5, 5, 20} {
		n, w, recordIndex := startRecord(t, uint64(seed), spareMbps+0.2, func() { t.Errorf("the record is dropped at %g Mbit/s", spareMbps) })
		n.runUntil(n.now + time.Second + time.Duration(3*8.4/spareMbps*float64(time.Second)))
		require.NotZero(t, w.parts[recordIndex].arrivedAt, "%g Mbit/s", spareMbps)
		require.Zero(t, w.sender.getStatus().BulkTransferAge+w.receiver.getStatus().BulkTransferAge)
	}
}

func TestStartedBulkIsDroppedWithoutProgress(t *testing.T) {
	isDropped := false
	n, w, _ := startRecord(t, 1, 0.5, func() { isDropped = true })
	n.runUntil(n.now + 10*time.Second)
	for _, end := range []*endpoint{w.sender, w.receiver} {
		require.InDelta(t, 10, end.getStatus().BulkTransferAge.Seconds(), 0.5)
	}
	require.False(t, isDropped)
	n.during(n.now, Never, conditions{loss: 1})
	n.runUntil(n.now + bulkStallTimeout + time.Second)
	require.True(t, isDropped)
}

func TestUrgentBulkOvertakesAStartedMessage(t *testing.T) {
	n, w, recordIndex := startRecord(t, 1, 0.6, nil)
	n.runUntil(n.now + 6*time.Second)
	urgentIndex := len(w.parts)
	w.offer(Message{Class: Bulk, IsUrgent: true}, 30_000)
	n.runUntil(n.now + 3*time.Second)
	require.NotZero(t, w.parts[urgentIndex].arrivedAt)
	require.Zero(t, w.parts[recordIndex].arrivedAt)
	n.runUntil(n.now + time.Minute)
	require.NotZero(t, w.parts[recordIndex].arrivedAt)
}

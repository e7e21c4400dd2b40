package replication

import (
	"math"
	"time"
)

// BatchedShare is the share of the channels whose hosts a node asks to send in batches. That delays their parts, but
// unlike shedding it also saves the cost of audio and of frame headers. Channels join it in the order in which they lose their chunks.
type BatchedShare float64

// Contains reports whether channel is one of them.
func (s BatchedShare) Contains(channel string) bool {
	return float64(getShedKey(channel))/(math.MaxUint16+1) >= 1-float64(s)
}

// GetBatchedShare is 0 unless the node has been late while it was giving up chunks for lack of CPU time.
func (m *Machine) GetBatchedShare() BatchedShare { return m.batchedShare }

func (m *Machine) updateBatchedShare(elapsed time.Duration) {
	switch load := m.cpu.getLoad(); {
	case m.isBusy() && (load > maxStreamingUtilization || m.isSaturated()):
		m.batchedShare = max(m.batchedShare, BatchedShare(m.unstreamedShare))
	case load < resumeStreamingUtilization && !m.IsShortOfCPU():
		m.batchedShare = max(m.batchedShare-BatchedShare(elapsed.Seconds()/streamingRecoveryTime.Seconds()), 0)
	}
}

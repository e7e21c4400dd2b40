package replica

import (
	"math"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

// NeedsBatchedFrames reports whether this node lacks the CPU time to read each of the host's frames
// as it is captured. It is false until the channel's chunks have ended, whose viewers have no buffer for a batch.
func (o *Origin) NeedsBatchedFrames() bool {
	return replication.BatchedShare(math.Float64frombits(o.service.batchedShare.Load())).Contains(o.Channel()) && o.ListStreamedTracks() == 0
}

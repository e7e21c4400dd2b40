package replica

import (
	"context"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// IsSearching reports whether the history of set may be only on nodes that it does not list.
// That holds while a replica searches such nodes, and while fewer than two replicas can tell.
func (r *Reader) IsSearching(ctx context.Context, channelID string, set *cluster.ReplicaSet) bool {
	if set.ReplicaVersion == 0 {
		return false
	}
	config := getConfig(set)
	answers := r.fetchRanges(ctx, config.Replicas, rangeRequest{Channel: channelID, Generation: set.Generation, UnixMilliseconds: math.MaxInt64}, needsQuorum)
	return slices.ContainsFunc(answers, func(answer *indexRange) bool { return answer.Searching }) ||
		!hasQuorum(answers, func(answer *indexRange) bool { return answer.Version >= config.Version })
}

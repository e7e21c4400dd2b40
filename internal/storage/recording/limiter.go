package recording

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxExports limits one node's concurrent exports.
	maxExports = 24
	// maxBytesPerSecond limits what they read together, so that replicas and links keep serving live channels.
	maxBytesPerSecond = 40_000_000
	maxBurstBytes     = 4 << 20
)

// ErrBusy reports that a node runs as many exports as it may.
var ErrBusy = fmt.Errorf("this node is serving its limit of %d recordings at once: retry later, or use another node", maxExports)

// Limiter bounds the exports of one node. It is safe for concurrent use.
type Limiter struct {
	exports   *semaphore.Weighted
	bandwidth *rate.Limiter
}

// NewLimiter returns a Limiter for the exports of a node.
func NewLimiter() *Limiter {
	return &Limiter{exports: semaphore.NewWeighted(maxExports), bandwidth: rate.NewLimiter(maxBytesPerSecond, maxBurstBytes)}
}

// Run calls export with a view of store that has the node's shared bandwidth, or returns ErrBusy.
func (l *Limiter) Run(store Store, export func(Store) error) error {
	if !l.exports.TryAcquire(1) {
		return ErrBusy
	}
	defer l.exports.Release(1)
	return export(pacedStore{store, l.bandwidth})
}

type pacedStore struct {
	Store
	bandwidth *rate.Limiter
}

// ReadPart waits after the read, when the size is known.
func (s pacedStore) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	payload, err := s.Store.ReadPart(ctx, key)
	for size := len(payload); size > 0 && err == nil; size -= maxBurstBytes {
		err = s.bandwidth.WaitN(ctx, min(size, maxBurstBytes))
	}
	return payload, err
}

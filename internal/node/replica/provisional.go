package replica

import (
	"context"
	"sync/atomic"
)

type provisionalKey struct{}

// WatchProvisional returns a context for reads, and a function that reports whether one of them has returned
// provisional content: a slot that only one disk is known to mark as saved, so that it can be lost with that disk.
func WatchProvisional(ctx context.Context) (_ context.Context, isProvisional func() bool) {
	flag := &atomic.Bool{}
	return context.WithValue(ctx, provisionalKey{}, flag), flag.Load
}

// reportProvisional tells the WatchProvisional of ctx, if any, and returns payloads.
func reportProvisional(ctx context.Context, payloads [][]byte) [][]byte {
	if flag, isWatched := ctx.Value(provisionalKey{}).(*atomic.Bool); isWatched {
		flag.Store(true)
	}
	return payloads
}

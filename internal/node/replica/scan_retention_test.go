package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// b and c expire the first entries, as with a shorter retention than that of a, which the reader asks first.
func TestScanOmitsNoEntryThatOnlyASlowReplicaRetains(t *testing.T) {
	f := newFixture(t, nil, "a", "b", "c")
	origin, now := f.acquire("a"), time.Now()
	expected := append(f.saveEntriesAt(origin, now, 10), f.saveEntriesAt(origin, now.Add(time.Minute), 10)...)
	for name, service := range f.services {
		for _, index := range expected {
			f.waitUntil(func() bool {
				return service.getSlotState(media.PartKey{Channel: testChannel, Index: index}) == replication.SlotSaved
			})
		}
		f.waitUntilConfirmed(name, media.PartKey{Channel: testChannel, Index: expected[len(expected)-1]})
	}
	for _, name := range []string{"b", "c"} {
		f.services[name].lock()
		f.services[name].machine.Expire(now.Add(30 * time.Second).UnixMilli())
		f.services[name].unlock()
	}
	require.Equal(t, expected, f.scanIndexes(time.Time{}, time.Time{}), "while a answers at once")

	transport.Serve(f.cluster.Node("a").Transport, rangeMethod, func(ctx context.Context, caller string, request rangeRequest) (indexRange, error) {
		time.Sleep(rangeTimeout / 2)
		return f.services["a"].handleRange(ctx, caller, request)
	})
	require.Equal(t, expected, f.scanIndexes(time.Time{}, time.Time{}), "while a is slow")
}

// The reader asks a first and c last.
func TestScanOmitsNoEntryThatOnlyTheLastReplicaRetains(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) {
		if node.Name == "c" {
			node.Retention *= 2
		}
	}, "a", "b", "c")
	origin, now := f.acquire("a"), time.Now()
	expected := append(f.saveEntriesAt(origin, now, 10), f.saveEntriesAt(origin, now.Add(time.Minute), 10)...)
	for name, service := range f.services {
		for _, index := range expected {
			f.waitUntil(func() bool {
				return service.getSlotState(media.PartKey{Channel: testChannel, Index: index}) == replication.SlotSaved
			})
		}
		f.waitUntilConfirmed(name, media.PartKey{Channel: testChannel, Index: expected[len(expected)-1]})
	}
	for _, name := range []string{"a", "b"} {
		f.services[name].lock()
		f.services[name].machine.Expire(now.Add(30 * time.Second).UnixMilli())
		f.services[name].unlock()
	}
	transport.ServeBytes(f.cluster.Node("c").Transport, readMethod, func(ctx context.Context, caller string, request []byte) ([]byte, error) {
		time.Sleep(2 * hedgeDelay)
		return f.services["c"].handleRead(ctx, caller, request)
	})
	require.Equal(t, expected, f.scanIndexes(time.Time{}, time.Time{}))
}

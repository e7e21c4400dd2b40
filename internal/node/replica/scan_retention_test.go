package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// b and c expire the first entries, as with a shorter retention than that of a, which the reader asks first.
func TestScanOmitsNoEntryThatOnlyASlowReplicaRetains(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-39", func(t *testing.T) {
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
	})
}

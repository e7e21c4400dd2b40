package replica

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// saveEntriesAt saves count entries that were captured and created from start on, and returns their indexes.
func (f *fixture) saveEntriesAt(origin *Origin, start time.Time, count int) (indexes []uint64) {
	for offset := range count {
		record, err := media.DecodeIndexRecord(buildEntry(origin, origin.NextIndex()).Payload)
		require.NoError(f, err)
		record.Entry.CaptureTime = start.Add(time.Duration(offset) * record.Entry.Duration)
		entry := replication.NewRecord(replication.Slot{Index: record.Entry.Index}, record.Encode(), record.Entry.CaptureTime.UnixMilli())
		origin.withLock(func() { origin.service.machine.Append(origin.stream, origin.epoch, entry) })
		indexes = append(indexes, entry.Index)
	}
	f.waitUntil(func() bool { return origin.IsSaved(media.TrackIndex, indexes[count-1]) })
	return indexes
}

func TestScanFindsEntriesAfterAClockStep(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin, now := f.acquire("a"), time.Now()
	before := f.saveEntriesAt(origin, now, 10)
	f.saveEntriesAt(origin, now.Add(24*time.Hour), 100)
	after := f.saveEntriesAt(origin, now.Add(time.Minute), 200)
	require.Equal(t, append(before, after[:100]...), f.scanIndexes(now.Add(-time.Second), now.Add(80*time.Second-time.Millisecond)))
}

func TestExpiredAndDeletedSlotsReadAsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin, now := f.acquire("a"), time.Now()
	expired, retained := f.saveEntriesAt(origin, now, 10), f.saveEntriesAt(origin, now.Add(time.Minute), 10)
	read := func(track media.Track, index uint64) error {
		_, err := f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Track: track, Index: index})
		return err
	}
	expire := func(name string) {
		service := f.services[name]
		f.waitUntil(func() bool {
			return service.getSlotState(media.PartKey{Channel: testChannel, Index: retained[9]}) == replication.SlotSaved
		})
		service.lock()
		defer service.unlock()
		service.machine.Expire(now.Add(30 * time.Second).UnixMilli())
	}
	expire("a")
	require.NoError(t, read(media.TrackIndex, expired[9]), "the retention of one replica does not decide")
	expire("b")
	expire("c")
	require.ErrorIs(t, read(media.TrackIndex, expired[9]), ErrRemoved)
	require.ErrorIs(t, read(media.TrackVideo0, expired[0]), ErrRemoved)
	require.Equal(t, retained, f.scanIndexes(time.Time{}, time.Time{}))

	neverSaved := read(media.TrackVideo0, retained[0])
	require.ErrorIs(t, neverSaved, ErrAbsent)
	require.NotErrorIs(t, neverSaved, ErrRemoved)

	_, err := f.UpdateChannel(t.Context(), testChannel, func(channel *cluster.Channel) error { channel.Deleted = true; return nil })
	require.NoError(t, err)
	require.ErrorIs(t, read(media.TrackIndex, retained[0]), ErrRemoved)
}

func TestScanSucceedsAfterASiteLossWhileAReplicaCopiesItsHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	origin, now := f.acquire("a"), time.Now()
	const missedCount = 20
	// Only a and c get the first entries, so only the list from d's catch-up shows that they exist once both have stopped.
	for _, name := range []string{"b", "d"} {
		f.dropMessages(name, func(_ string, message *replication.Message) bool {
			return len(message.Records) == 1 && message.Records[0].Index < media.FirstIndex(1)+missedCount
		})
	}
	indexes := f.saveEntriesAt(origin, now, missedCount)
	later := f.saveEntriesAt(origin, now.Add(time.Minute), replication.LiveWindow)
	latest := f.saveEntriesAt(origin, now.Add(2*time.Minute), 5)
	f.waitUntil(func() bool { return f.services["b"].getStatus(origin.stream).NextIndex == origin.NextIndex() })
	f.drain("c")
	f.waitUntil(func() bool {
		return f.services["d"].getStatus(origin.stream).CaughtUp && f.services["b"].getStatus(origin.stream).Version == 1
	})
	f.cluster.Stop("a")
	require.Equal(t, slices.Concat(indexes, later, latest), f.scanIndexes(time.Time{}, time.Time{}))

	f.cluster.Stop("c")
	channel := f.getChannel()
	span, err := f.reader.findRange(t.Context(), channel, &channel.ReplicaSet, time.Time{})
	require.NoError(t, err)
	require.Equal(t, indexes[0], span.First, "a scan must not omit the entries that it cannot read")
	require.Equal(t, latest, f.scanIndexes(now.Add(100*time.Second), time.Time{}))
}

func TestRangeIncludesAnUncopiedEntryAtIndexZero(t *testing.T) {
	require.Zero(t, findFirstUncopied([]*indexRange{{CaughtUp: true, Repaired: true, First: 90, Next: 100}, {CaughtUp: true, FirstMissing: 0}}))
}

func TestScanDoesNotWaitForAStalledReplicaOnceItHasAQuorum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 5)
	transport.Serve(f.cluster.Node("c").Transport, rangeMethod, func(ctx context.Context, _ string, _ rangeRequest) (indexRange, error) {
		<-ctx.Done()
		return indexRange{}, ctx.Err()
	})
	f.waitUntil(func() bool {
		ctx, channel := f.withTimeout(rangeTimeout/2), f.getChannel()
		_, err := f.reader.findRange(ctx, channel, &channel.ReplicaSet, time.Time{})
		return err == nil && ctx.Err() == nil
	})
}

func TestSlotThatOneReplicaHasLostAndOneHasExpiredIsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	for name, state := range map[string]replication.SlotState{"a": replication.SlotLost, "b": slotExpired, "c": replication.SlotUnknown} {
		transport.ServeBytes(f.cluster.Node(name).Transport, readMethod, func(context.Context, string, []byte) ([]byte, error) { return []byte{byte(state), 0}, nil })
	}
	_, err := f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Index: media.FirstIndex(1)})
	require.ErrorIs(t, err, ErrRemoved)
}

func TestScanWaitsForTwoReplicasToAdoptOneVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.waitUntil(func() bool { return f.getScanError() == nil })
	for name, getAnswer := range map[string]func(callCount uint64) indexRange{
		"a": func(uint64) indexRange { return indexRange{Repaired: true, Version: 1} },
		"b": func(callCount uint64) indexRange { return indexRange{Repaired: true, Version: min(callCount-1, 1)} },
		"c": func(uint64) indexRange { return indexRange{} },
	} {
		var callCount atomic.Uint64
		transport.Serve(f.cluster.Node(name).Transport, rangeMethod, func(context.Context, string, rangeRequest) (indexRange, error) {
			return getAnswer(callCount.Add(1)), nil
		})
	}
	require.NoError(t, f.getScanError())
}

// Nodes "a" and "b" end in the state of TestScanSucceedsAfterASiteLossAndARestart, but "c" has later entries.
func TestScanFailsWhileOnlyASilentReplicaHasTheLastEntries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 5)
	f.cluster.Stop("b")
	snapshot := t.TempDir()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(f.getPartsDirectory("b"))))
	f.restart("b")
	f.waitUntilRepaired("b")
	origin := f.handOver("c")
	allowMessages := f.dropMessages("a", func(string, *replication.Message) bool { return true })
	f.publish(origin, 5)
	f.cluster.Stop("c")
	f.cluster.Stop("b")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("b")))
	require.NoError(t, os.CopyFS(f.getPartsDirectory("b"), os.DirFS(snapshot)))
	f.restart("b")
	allowMessages()
	require.ErrorIs(t, f.getScanError(), ErrUnknown)
}

package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func (f *fixture) scanIndexes(from, to time.Time) (indexes []uint64) {
	for record, err := range f.reader.ScanIndex(f.Context(), testChannel, from, to) {
		require.NoError(f, err)
		indexes = append(indexes, record.Entry.Index)
	}
	return indexes
}

func (f *fixture) getPartsDirectory(name string) string {
	return filepath.Join(f.cluster.Node(name).Config.DataDirectory, "parts")
}

func TestSavedPartsReadBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	first := media.FirstIndex(1)
	require.Equal(t, first, origin.NextIndex())
	require.Empty(t, origin.Tail())
	f.publish(origin, 300)
	f.requireSavedPartsReadBack()

	indexes := f.scanIndexes(time.Time{}, time.Time{})
	require.Len(t, indexes, 300)
	require.Equal(t, first+299, indexes[299])
	require.Empty(t, f.scanIndexes(time.Now().Add(time.Minute), time.Time{}))
	require.Empty(t, f.scanIndexes(time.Time{}, time.Now().Add(-time.Minute)))
	require.Len(t, origin.Tail(), tailLength)

	audio, err := f.reader.ReadAudio(t.Context(), media.PartKey{Channel: testChannel, Track: media.TrackAudio, Index: first})
	require.NoError(t, err)
	require.Contains(t, string(audio), "audio")
	_, err = f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Track: media.VideoTrack(1), Index: first})
	require.ErrorIs(t, err, ErrAbsent)
}

func TestUnsavedVideoDoesNotLengthenTheTail(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, tailLength+10)
	withoutVideo := buildEntry(origin, origin.NextIndex())
	f.save(origin, withoutVideo)
	f.publish(origin, 2*tailLength)
	require.Len(t, origin.Tail(), tailLength)
}

func TestAcquireTakesOnlyAReleasedOrigin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	origin := f.acquire("b")
	f.publish(origin, 3)
	_, err := f.tryAcquire("c")
	require.Equal(t, NotOriginError{Origin: "b"}, err)
	_, err = f.tryAcquire("d")
	require.ErrorAs(t, err, &NotOriginError{})

	origin.Release()
	require.NotSame(t, origin, f.acquire("b"))
	f.acquire("b").Release()
	// A late refusal of the first attempt redirects once more, and a host then tries again.
	var successor *Origin
	f.waitUntil(func() bool {
		successor, err = f.tryAcquire("c")
		return err == nil
	})
	require.Equal(t, media.FirstIndex(1)+3, successor.NextIndex())
	require.Greater(t, successor.Epoch(), origin.Epoch())
}

func TestFailoverContinuesTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 20)
	f.cluster.Stop("a")
	successor := f.waitForOrigin("b", "c")
	require.Equal(t, media.FirstIndex(1)+20, successor.NextIndex())
	require.Len(t, successor.Tail(), 20)
	f.publish(successor, 5)
	f.requireSavedPartsReadBack()
}

func TestEmptyDiskIsRepairedBeforeTheNextLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.cluster.Stop("c")
	origin := f.acquire("a")
	f.publish(origin, 300)
	f.restart("c")
	f.waitUntilRepaired("c")
	f.cluster.Stop("b")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("b")))
	f.restart("b")
	f.waitUntilRepaired("b")
	f.cluster.Stop("a")
	f.cluster.Stop("c")
	f.requireSavedPartsReadBack()
}

func TestColdStartKeepsPartsAndStartsAGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 10)
	f.restart("a", "b", "c")
	f.requireSavedPartsReadBack()
	f.waitUntil(func() bool { return f.cluster.Node("b").CheckReady() == nil })
	origin := f.acquire("a")
	require.Equal(t, media.FirstIndex(2), origin.NextIndex())
	f.publish(origin, 10)
	require.Len(t, f.scanIndexes(time.Time{}, time.Time{}), 20)
	f.requireSavedPartsReadBack()
}

func TestAppendsAndMessagesDoNotWaitForTheLock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	entry := buildEntry(origin, origin.NextIndex())
	f.services["a"].lock()
	origin.Append(entry)
	f.services["a"].handleMessages("b", nil, nil)
	f.services["a"].unlock()
	require.Equal(t, entry.Index+1, origin.NextIndex())
	f.waitUntil(func() bool { return origin.IsSaved(entry.Track, entry.Index) })
}

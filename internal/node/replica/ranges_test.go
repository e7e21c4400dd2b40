package replica

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

// publishHistory saves about 20 MB in parts of very different sizes, backlog records among them, and waits until every node has them.
func (f *fixture) publishHistory(origin *Origin) {
	for range 12 {
		var parts []media.Part
		for offset := range uint64(25) {
			index := origin.NextIndex() + offset
			parts = append(parts, buildEntry(origin, index), buildVideo(origin, index))
			sizes := map[uint64]int{0: 1 << 20, 5: 300 << 10, 10: 100, 15: 1}
			if track := media.TrackAudioBacklog + media.Track(offset%2); sizes[offset] > 0 {
				payload := bytes.Repeat(fmt.Appendf(nil, "backlog %d;", index), sizes[offset])[:sizes[offset]]
				parts = append(parts, media.Part{PartKey: media.PartKey{Channel: testChannel, Track: track, Index: index}, Payload: payload})
			}
		}
		f.save(origin, parts...)
		for _, part := range parts {
			f.saved[part.PartKey] = part.Payload
		}
	}
	// A start copies what a follower has missed.
	for _, name := range []string{"b", "c"} {
		f.restart(name)
		f.waitUntilRepaired(name)
	}
}

func (f *fixture) restartOnEmptyDisk(name string) {
	f.cluster.Stop(name)
	require.NoError(f, os.RemoveAll(f.getPartsDirectory(name)))
	f.restart(name)
}

// requireStoredCopies requires every saved part in the store of the node called name.
func (f *fixture) requireStoredCopies(name string) {
	for key, expected := range f.saved {
		record, err := f.services[name].store.Read(key)
		require.NoError(f, err)
		require.True(f, bytes.Equal(expected, record.Payload), "%s", key)
	}
}

func TestRepairCopiesTheHistoryInFewMessages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publishHistory(f.acquire("a"))
	f.restartOnEmptyDisk("c")
	messageCount := 0
	stop := f.dropMessages("c", func(_ string, message *replication.Message) bool {
		messageCount += min(len(message.Records), 1)
		return false
	})
	f.waitUntilRepaired("c")
	stop()
	f.requireStoredCopies("c")
	f.services["c"].lock()
	defer f.services["c"].unlock()
	require.Less(t, messageCount, len(f.saved)/2)
}

func TestRepairContinuesAfterAPowerLossOnEitherSide(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publishHistory(f.acquire("a"))
	f.restartOnEmptyDisk("c")
	for step, name := range []string{"c", "b", "c"} {
		f.waitUntil(func() bool { return f.services["c"].store.GetHealth().UsedBytes > int64(step+1)<<21 })
		f.services[name].store.SetFault(store.Fault{PowerLoss: true})
		f.restart(name)
		f.waitUntil(func() bool { return f.services[name].checkReady() == nil })
	}
	f.waitUntilRepaired("c")
	f.requireStoredCopies("c")
}

func TestRepairTakesEachPartFromThePeerWhoseCopyIsIntact(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publishHistory(origin)
	// The first scrub is over, and so only a read finds the damage.
	for position, name := range []string{"a", "b"} {
		paths, err := filepath.Glob(filepath.Join(f.getPartsDirectory(name), "media-*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			for index := media.FirstIndex(1) + uint64(position); index < origin.NextIndex(); index += 7 {
				if offset := bytes.Index(content, f.saved[buildVideo(origin, index).PartKey]); offset >= 0 {
					_, err = file.WriteAt([]byte{0}, int64(offset))
					require.NoError(t, err)
				}
			}
			require.NoError(t, file.Close())
		}
	}
	f.restartOnEmptyDisk("c")
	f.waitUntilRepaired("c")
	f.requireStoredCopies("c")
	require.Positive(t, testutil.ToFloat64(f.services["a"].metrics.damagedParts)+testutil.ToFloat64(f.services["b"].metrics.damagedParts))
}

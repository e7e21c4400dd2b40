package replica

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

// addGeneration gives the channel a second generation, which claims to be an hour old.
func (f *fixture) addGeneration() {
	_, err := f.UpdateChannel(f.Context(), testChannel, func(channel *cluster.Channel) error {
		channel.EarlierSets = listReplicaSets(channel)
		channel.Generation, channel.CreatedAt = channel.Generation+1, time.Now().Add(-time.Hour)
		return nil
	})
	require.NoError(f, err)
}

func (f *fixture) getCutoff(name string) int64 {
	service := f.services[name]
	service.lock()
	defer service.unlock()
	return service.cutoff
}

func TestShortRetentionOfOneNodeDropsNoGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) {
		if node.Name == "a" {
			node.Retention = time.Second
		}
	}, "a", "b", "c")
	f.publish(f.acquire("b"), 5)
	publishedAt := time.Now()
	f.addGeneration()
	f.waitUntil(func() bool { return f.getCutoff("a") > publishedAt.UnixMilli() })
	require.Never(t, func() bool { return len(f.getChannel().EarlierSets) == 0 }, generationExpiryInterval+time.Second, pollInterval)
	f.requireSavedPartsReadBack()
}

func TestGenerationIsDroppedOnceEveryHolderHasExpiredIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) { node.Retention = 3 * time.Second }, "a", "b", "c")
	f.publish(f.acquire("a"), 5)
	f.addGeneration()
	f.waitUntil(func() bool { return len(f.getChannel().EarlierSets) == 0 })
}

func TestEntriesFromAClockThatWasAheadExpireAndAreDeleted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) { node.Retention = 2 * time.Second }, "a", "b", "c")
	key := media.PartKey{Channel: testChannel, Index: f.saveEntriesAt(f.acquire("a"), time.Now().Add(24*time.Hour), 5)[0]}
	f.waitUntil(func() bool {
		_, err := f.reader.ReadPart(t.Context(), key)
		_, _, isStored := f.services["a"].store.Describe(key)
		return errors.Is(err, ErrRemoved) && !isStored
	})
}

func TestNodeOnAnEmptyDiskExpiresPartsWithItsPeers(t *testing.T) {
	t.Parallel()
	const retention = 8 * time.Second
	f := newFixture(t, func(node *config.Node) { node.Retention = retention }, "a", "b", "c")
	f.waitUntil(func() bool { return f.getCutoff("a") > 0 })
	f.cluster.Stop("c")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("c")))
	f.restart("c")
	f.waitUntil(func() bool { return f.getCutoff("c") > 0 })
	require.Zero(t, f.services["c"].store.GetProvenCutoff(retention), "c waited for a whole retention")
}

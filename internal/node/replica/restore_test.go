package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// restoreMovedChannel returns stopped nodes. The part logs are from before three replacements, and the registry is from after them.
func restoreMovedChannel(t *testing.T) (f *fixture, names []string) {
	names = []string{"a", "b", "c", "d", "e", "f"}
	f = newFixture(t, nil, names...)
	f.publish(f.acquire("a"), 20)
	for _, name := range names {
		f.cluster.Stop(name)
	}
	_, err := f.UpdateChannel(t.Context(), testChannel, func(channel *cluster.Channel) error {
		channel.Replicas, channel.ReplicaVersion = names[3:], 3
		return nil
	})
	require.NoError(t, err)
	return f, names
}

func TestRestoredNodeCountsAChannelUntilItsReplicasHaveCopiedIt(t *testing.T) {
	t.Parallel()
	f, names := restoreMovedChannel(t)
	f.restart("a")
	f.services["a"].setBaseline()
	f.services["a"].releaseUnlistedStreams(t.Context())
	require.Equal(t, 1, f.services["a"].CountUnlistedChannels())

	f.restart(names[1:]...)
	f.waitUntil(func() bool { return f.services["a"].CountUnlistedChannels() == 0 })
	for _, name := range names[:3] {
		f.cluster.Stop(name)
	}
	f.requireSavedPartsReadBack()
}

func TestBackupRestoresAfterEveryReplicaHasMoved(t *testing.T) {
	t.Parallel()
	f, names := restoreMovedChannel(t)
	f.restart(names[3:]...)
	f.waitUntil(func() bool {
		return !slices.ContainsFunc(names[3:], func(name string) bool {
			stream, _ := f.services[name].findCurrentStream(testChannel)
			return !f.services[name].getStatus(stream).CaughtUp
		})
	})
	require.ErrorIs(t, f.getScanError(), ErrUnknown, "the nodes that have the history have not started")

	f.restart(names[:3]...)
	for _, name := range names[3:] {
		f.waitUntilRepaired(name)
	}
	for _, name := range names[:3] {
		f.cluster.Stop(name)
	}
	require.Len(t, f.scanIndexes(time.Time{}, time.Time{}), 20)
	f.requireSavedPartsReadBack()
}

func TestSearchAfterARestoreSurvivesARestart(t *testing.T) {
	t.Parallel()
	f, names := restoreMovedChannel(t)
	for range 2 {
		f.restart(names[3:]...)
		for _, name := range names[3:] {
			stream, _ := f.services[name].findCurrentStream(testChannel)
			f.waitUntil(func() bool { return f.services[name].getStatus(stream).CaughtUp })
			require.True(t, f.services[name].getStatus(stream).Searching, name)
		}
		require.ErrorIs(t, f.getScanError(), ErrUnknown)
	}
}

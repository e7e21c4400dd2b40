package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func TestShowSurvivesTheLossOfItsOriginWhileAFollowerIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	f.publish(f.acquire("a"), 50)
	// The origin is not the replica that proposes the change, which is b.
	origin := f.handOver("c")
	f.publish(origin, 5)
	stopped := make(chan struct{})
	f.beforeChange = func(*cluster.Channel) {
		f.beforeChange = nil
		f.cluster.Stop("c")
		close(stopped)
	}
	f.drain("a")
	<-stopped
	successor := f.waitForOrigin("b", "d")
	require.Equal(t, media.FirstIndex(1)+55, successor.NextIndex())
	f.publish(successor, 5)
	f.waitForReplicas("d", "b", "c")
	f.cluster.Stop("a")
	require.Len(t, f.scanIndexes(time.Time{}, time.Time{}), 60)
	f.requireSavedPartsReadBack()
}

func TestPartOfTwoLostDisksReadsAsAbsentAndTakesNoOtherContent(t *testing.T) {
	// Concurrent restarts start a generation, and consecutive ones do not.
	for name, restarts := range map[string][][]string{"concurrent": {{"a", "b"}}, "consecutive": {{"a"}, {"b"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil, "a", "b", "c")
			origin, first := f.acquire("a"), media.FirstIndex(1)
			f.save(origin, buildEntry(origin, first))
			allowVideo := f.dropMessages("c", func(_ string, message *replication.Message) bool {
				return len(message.Records) == 1 && !message.Records[0].IsEntry()
			})
			video := buildVideo(origin, first)
			f.save(origin, video)
			for _, name := range []string{"a", "b"} {
				paths, err := filepath.Glob(filepath.Join(f.getPartsDirectory(name), "media-*.log"))
				require.NoError(t, err)
				require.NoError(t, os.Truncate(paths[0], 0))
			}
			for _, names := range restarts {
				for _, name := range names {
					f.cluster.Stop(name)
					require.NoError(t, os.RemoveAll(f.getPartsDirectory(name)))
				}
				f.restart(names...)
				f.waitUntil(func() bool { return f.services[names[0]].getStatus(origin.stream).CaughtUp })
			}
			allowVideo()
			f.waitUntilRepaired("a")
			f.waitUntilRepaired("b")
			if len(restarts) == 1 {
				require.Equal(t, media.FirstIndex(2), f.acquire("c").NextIndex())
			}
			successor := f.handOver("c")
			successor.Append(buildVideo(successor, first))
			require.Never(t, func() bool { return successor.IsSaved(video.Track, video.Index) }, time.Second, pollInterval)
			f.publish(successor, 3)
			_, err := f.reader.ReadPart(t.Context(), video.PartKey)
			require.ErrorIs(t, err, ErrLost)
		})
	}
}

func TestRemovalOfALostReplicaWithoutASpareEndsTheCatchUp(t *testing.T) {
	for name, restarted := range map[string][]string{"one restart": {"b"}, "two restarts": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil, "a", "b", "c")
			f.publish(f.acquire("a"), 5)
			f.cluster.Stop("c")
			f.restart(restarted...)
			membership := cluster.Membership{Nodes: slices.DeleteFunc(slices.Clone(f.cluster.Membership.Nodes), func(node cluster.Node) bool { return node.Name == "c" })}
			for _, name := range []string{"a", "b"} {
				f.cluster.Node(name).Directory.Apply(cluster.Update{Membership: &membership, MembershipRevision: 1 << 40})
				f.lengthenSilence(name, "c")
			}
			for _, name := range []string{"a", "b"} {
				f.waitUntilRepaired(name)
			}
			f.publish(f.acquire("a"), 5)
			f.waitUntil(func() bool { return f.getScanError() == nil })
			require.Len(t, f.scanIndexes(time.Time{}, time.Time{}), 10)
			f.requireSavedPartsReadBack()
		})
	}
}

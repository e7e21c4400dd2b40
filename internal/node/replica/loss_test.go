package replica

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
)

func TestShowSurvivesTheLossOfItsOriginWhileAFollowerIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	f.publish(f.acquire("a"), 50)
	// The first retained replica proposes the change, so that is b.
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

func TestPartsOfTwoLostDisksReadAsAbsentAndTakeNoOtherContent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin, first := f.acquire("a"), media.FirstIndex(1)
	f.save(origin, buildEntry(origin, first))
	f.waitUntil(func() bool { return f.services["c"].getStatus(origin.stream).NextIndex > first })
	// Only a and b get the video.
	f.dropMessages("c", func(_ string, message *replication.Message) bool {
		return len(message.Records) == 1 && !message.Records[0].IsEntry()
	})
	video := buildVideo(origin, first)
	f.save(origin, video)
	for _, name := range []string{"a", "b"} {
		f.cluster.Stop(name)
		require.NoError(t, os.RemoveAll(f.getPartsDirectory(name)))
	}
	f.restart("a", "b")
	successor := f.acquire("c")
	require.Equal(t, media.FirstIndex(2), successor.NextIndex())
	successor.Append(buildVideo(successor, first))
	f.publish(successor, 3)
	_, err := f.reader.ReadPart(t.Context(), video.PartKey)
	require.ErrorIs(t, err, ErrAbsent)
}

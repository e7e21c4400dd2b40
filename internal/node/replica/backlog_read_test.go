package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

func TestBacklogRecordIsReadForAsLongAsItArrives(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(*config.Node) {}, "a", "b", "c")
	origin := f.acquire("a")
	index := origin.NextIndex()
	record := media.Part{PartKey: media.PartKey{Channel: testChannel, Track: media.TrackVideoBacklog, Index: index}, Payload: bytes.Repeat([]byte("late"), 1<<18)}
	f.save(origin, buildEntry(origin, index), record)

	// The links from b and c to the reader's site get a ceiling at which the record takes over 10 s.
	f.cluster.Stop("a")
	membership := cluster.Membership{Nodes: slices.Clone(f.cluster.Membership.Nodes)}
	membership.Nodes[slices.IndexFunc(membership.Nodes, func(node cluster.Node) bool { return node.Name == "reader" })].Capacity.BackhaulBitsPerSecond = 800_000
	for _, name := range []string{"b", "c"} {
		f.cluster.Node(name).Directory.Apply(cluster.Update{Membership: &membership, MembershipRevision: 1 << 40})
		f.waitUntil(func() bool { return f.cluster.Node(name).Transport.Peer("reader").BitsPerSecond <= 800_000 })
	}
	startedAt := time.Now()
	payload, err := f.reader.ReadPart(f.Context(), record.PartKey)
	require.NoError(t, err)
	require.True(t, bytes.Equal(record.Payload, payload))
	require.Greater(t, time.Since(startedAt), readTimeout)
}

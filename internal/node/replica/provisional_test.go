package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestReadIsProvisionalOnlyWhileOneDiskIsKnownToHaveIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 3)
	key := media.PartKey{Channel: testChannel, Index: media.FirstIndex(1) + 2}
	readEntry := func() bool {
		ctx, isProvisional := WatchProvisional(t.Context())
		_, err := f.reader.ReadPart(ctx, key)
		require.NoError(t, err)
		return isProvisional()
	}
	f.waitUntil(func() bool {
		_, _, isOnB := f.services["b"].store.Describe(key)
		_, _, isOnC := f.services["c"].store.Describe(key)
		return isOnB && isOnC
	})
	require.False(t, readEntry())

	f.cluster.Stop("a")
	f.cluster.Stop("c")
	f.restart("b")
	require.True(t, readEntry(), "a restart forgets which entries were confirmed")

	f.restart("c")
	f.waitUntil(func() bool { return !readEntry() })
}

func TestTentativeBacklogRecordOfASealedStreamIsSaved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	state := media.OriginState{Session: 42, Backlog: []media.BacklogRange{{Session: 42, Track: media.TrackVideo0, Count: 1}}}
	tentative := f.saveTentatively(state.Encode(), media.TrackVideoBacklog)
	var payload []byte
	var err error
	f.waitUntil(func() bool {
		payload, err = f.reader.ReadPart(t.Context(), tentative.PartKey)
		return !errors.Is(err, ErrUnknown)
	})
	require.NoError(t, err)
	require.Equal(t, tentative.Payload, payload)
}

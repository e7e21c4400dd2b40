package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// waitUntilConfirmed waits until the node called name knows of a second mark of the entry at key.
func (f *fixture) waitUntilConfirmed(name string, key media.PartKey) {
	f.Helper()
	f.waitUntil(func() bool {
		isWithheld, _ := f.services[name].getConfirmation(key)
		return !isWithheld && f.services[name].readSaved(key).Payload != nil
	})
}

func TestLoneReplicaWithholdsTheEndOfItsLogAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), replication.LiveWindow+1)
	first := media.PartKey{Channel: testChannel, Index: media.FirstIndex(1)}
	last := media.PartKey{Channel: testChannel, Index: first.Index + replication.LiveWindow}
	readEntry := func(key media.PartKey) bool {
		ctx, isProvisional := WatchProvisional(t.Context())
		_, err := f.reader.ReadPart(ctx, key)
		require.NoError(t, err)
		return isProvisional()
	}
	for _, name := range []string{"b", "c"} {
		f.waitUntilConfirmed(name, first)
		f.waitUntilConfirmed(name, last)
	}
	require.False(t, readEntry(last))

	f.cluster.Stop("a")
	f.cluster.Stop("c")
	f.restart("b")
	require.True(t, readEntry(first), "a restart forgets which slots were confirmed")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := f.reader.ReadPart(ctx, last)
	require.ErrorIs(t, err, ErrUnknown)

	f.restart("c")
	f.waitUntilConfirmed("b", last)
	f.waitUntil(func() bool { return !readEntry(first) && !readEntry(last) })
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

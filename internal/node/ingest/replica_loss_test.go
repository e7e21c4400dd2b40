package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// startShowAfterTwoReplicaLosses returns a live show in a second generation. Of the first one's replicas, b has restarted and c is silent.
func startShowAfterTwoReplicaLosses(t *testing.T) *fixture {
	f := newFixture(t)
	f.startHost(nil)
	f.waitForParts(3)
	f.loseTwoReplicas()
	return f
}

// loseTwoReplicas continues a live show as startShowAfterTwoReplicaLosses describes.
func (f *fixture) loseTwoReplicas() {
	f.cluster.Stop("b")
	f.cluster.Stop("c")
	f.startServices(f.cluster.Restart("b"))
	// The fixture has no registry, which would start this generation.
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 2, Replicas: []string{"a", "b", "d"}, CreatedAt: f.getTime()}
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool {
		status := f.getStatus()
		return status.State == StateLive && media.GenerationOf(status.PartIndex) == 2
	})
}

func TestRepeatedEventIsReturnedAfterTwoReplicaLosses(t *testing.T) {
	f := newFixture(t)
	f.startHost(nil)
	f.waitForParts(3)
	saved, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	f.loseTwoReplicas()
	var repeated SavedEvent
	f.waitUntil(func() bool { repeated, err = f.appendEvent("bid", 10); return err == nil })
	require.Equal(t, saved, repeated)
}

func TestNewEventIDIsSavedAfterTwoReplicaLosses(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-8", func(t *testing.T) {
		_, err := startShowAfterTwoReplicaLosses(t).appendEvent("new", 10)
		require.NoError(t, err)
	})
}

// The silent replica may have saved any ID together with the restarted one, whose disk may be old.
func TestUnknownEventIDIsRefusedAfterTwoReplicaLossesUntilTheSilentOneReturns(t *testing.T) {
	f := startShowAfterTwoReplicaLosses(t)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "new", Type: "bid"})
	require.ErrorIs(t, err, ErrUnknownOutcome)
	generated, err := f.appendEvent("", 10)
	require.NoError(t, err, "no earlier request can have had a generated ID")
	require.Equal(t, media.FirstIndex(2)+1, generated.Sequence)

	f.startServices(f.cluster.Restart("c"))
	f.waitUntil(func() bool { _, err = f.appendEvent("new", 10); return err == nil })
	require.Equal(t, []string{generated.ID, "new"}, f.listEventIDs())
}

func TestRepeatedEventIsReturnedWhileAShowIsReconnectingAfterAColdStart(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	started := f.startHost(skipDrain)
	f.waitForParts(1)
	saved, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	f.stopAndDeleteOutboxes(replicaNames...)
	started.stop()
	t.Log("the host stopped with the result", f.waitForHost(started))
	// The fixture has no registry, which would start this generation.
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.Generation, f.record.CreatedAt = 2, f.getTime()
	f.cluster.PutChannel(f.record)
	for _, name := range replicaNames {
		f.startServices(f.cluster.Restart(name))
	}
	f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
	require.Contains(t, f.listEventIDs(), saved.ID)

	repeated, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	require.Equal(t, saved, repeated)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "new", Type: "bid"})
	require.ErrorIs(t, err, ErrUnknownOutcome, "the host may yet return")
}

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

func TestEventWithANewIDIsSavedAfterTwoReplicaLosses(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-8", func(t *testing.T) {
		f := newFixture(t)
		f.startHost(nil)
		f.waitForParts(3)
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
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, err := AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "new", Type: "bid"})
		require.NoError(t, err, "the show is live in generation 2")
	})
}

func TestRepeatedEventIsReturnedWhileAShowIsReconnectingAfterAColdStart(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-8", func(t *testing.T) {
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
		var services []*Service
		for _, name := range replicaNames {
			services = append(services, f.startServices(f.cluster.Restart(name)))
		}
		f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
		require.Contains(t, f.listEventIDs(), saved.ID)

		// This is one round of the calls that AppendEvent repeats until originCallTimeout.
		request := appendEventRequest{Channel: testChannel, Event: saved.Event, Generation: f.record.Generation}
		for _, service := range services {
			reply, err := service.serveAppendEvent(t.Context(), "d", request)
			if require.NoError(t, err); reply.Result != nil {
				require.Equal(t, saved, reply.Result.Saved)
				return
			}
		}
		require.Fail(t, "no replica returned the saved event")
	})
}

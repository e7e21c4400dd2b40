package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/media"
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

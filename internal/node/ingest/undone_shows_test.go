package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/webhook"
)

func TestShowOfAGenerationThatARestoreHasUndoneEnds(t *testing.T) {
	for _, channel := range []string{testChannel, "created-after-the-backup"} {
		t.Run(channel, func(t *testing.T) {
			f := newFixture(t)
			f.cluster.Stop("d")
			saved := webhook.NewOutbox(f.cluster.Restart("d").Environment)
			saved.MarkSettled(newNotification(channel, StateLive, media.FirstIndex(f.record.Generation+1), time.Now()))
			stopped, cancel := context.WithCancel(t.Context())
			cancel()
			saved.Run(stopped)
			node := f.cluster.Restart("d")
			hosts := f.startServices(node)
			findState := func() ShowState {
				return hosts.findStateWithoutOrigin(testChannel, replica.LogStatus{Generation: f.record.Generation, IsCaughtUp: true})
			}
			if channel == testChannel {
				require.Empty(t, findState(), "without a restore, the record is only outdated")
			}

			node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{registry.NewGenerationFloor(20_000, 1)}})
			require.Equal(t, StateEnded, findState())
			f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
		})
	}
}

package e2e

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestShowOutlastsAnOutageOfEveryRegionalNode(t *testing.T) {
	t.Parallel()
	const reconnectWindow, hostReturnDelay = 12 * time.Second, 4 * time.Second
	type nodeAction func(running *launcher.Cluster, ctx context.Context, name string) error
	for name, outage := range map[string]struct{ stop, resume nodeAction }{
		"pause": {(*launcher.Cluster).Pause, (*launcher.Cluster).Resume},
		"restart": {(*launcher.Cluster).Kill, func(running *launcher.Cluster, ctx context.Context, name string) error {
			return running.Restart(ctx, name, launcher.DiskIntact)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running := startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, settings *config.Node) { settings.ReconnectWindow = reconnectWindow }})
			api := newAPIClient(t, running)
			notifications, _ := receiveWebhooks(api, "auction")
			channel := createChannel(t, running, "auction", "east")
			publisher := startHost(t, running, channel, useLowBitrates)
			waitForNotification(t, notifications, "channel.live")

			var playedAt atomic.Int64
			viewer, err := client.NewViewer(client.ViewerOptions{
				EdgeURLs: []string{running.InSite("east-1")[0].HTTPURL}, Channel: "auction",
				Trace: client.ViewerTrace{OnPlayed: func(played client.ViewerPlayed) {
					if played.Track.IsVideo() {
						playedAt.Store(played.End.UnixNano())
					}
				}},
			})
			require.NoError(t, err)
			stopped := make(chan error, 1)
			go func() { stopped <- viewer.Run(t.Context()) }()
			requireVideoSince := func(since time.Time) {
				require.Eventually(t, func() bool { return playedAt.Load() > since.UnixNano() || len(stopped) > 0 }, 30*time.Second, 100*time.Millisecond)
				require.Empty(t, stopped, "the viewer was told that the show has ended")
			}
			requireVideoSince(time.Now())

			require.NoError(t, publisher.stop())
			regionals := running.WithRole(cluster.RoleRegional)
			for _, node := range regionals {
				require.NoError(t, outage.stop(running, t.Context(), node.Name))
			}
			time.Sleep(reconnectWindow)
			for _, node := range regionals {
				require.NoError(t, outage.resume(running, t.Context(), node.Name))
			}
			time.Sleep(hostReturnDelay)
			startHost(t, running, channel, useLowBitrates)
			requireVideoSince(time.Now())
		})
	}
}

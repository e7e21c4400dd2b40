package ingest

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

// Node b takes over with the old record, and gets the new one only in a late answer.
func TestNewOriginSavesNothingUnderAnOldRecord(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(func(options *host.Options) {
		options.Publisher.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(f.cluster.Node("c").Self.PublishURL, address) {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	f.waitForPartsAt("a", 3)
	// As it stops, a may still vote and answer. Its record is newer than b's, and keeps the host until then.
	unchanged := f.cluster.Node("a").Directory.GetChannelRecord(testChannel)
	unchanged.Revision++
	f.cluster.Node("a").Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&unchanged}})
	revoked := unchanged
	revoked.Revision, revoked.StreamKeyHash, revoked.AccessVersion = revoked.Revision+1, "", 1
	f.cluster.Node("c").Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&revoked}})
	for _, name := range []string{"a", "c"} {
		transport.Serve(f.cluster.Node(name).Transport, "directory.get_record", func(context.Context, string, string) (cluster.Channel, error) {
			time.Sleep(time.Second)
			return revoked, nil
		})
	}
	f.cluster.Stop("a")
	stoppedAt := f.cluster.Node("d").Transport.Now()
	require.ErrorIs(t, f.waitForHost(started), client.ErrUnauthorized)
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })

	laterCount := 0
	for _, entry := range f.readEntries() {
		if cutTime := entry.CaptureTime.Add(entry.Duration + entry.CutDelay); cutTime.After(stoppedAt) {
			assert.True(t, entry.Hold, "entry %d has the revoked host's media", entry.Index)
			assert.EqualValues(t, 1, entry.AccessVersion)
			laterCount++
		}
	}
	assert.Positive(t, laterCount)
}

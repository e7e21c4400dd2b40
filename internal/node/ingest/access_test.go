package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

// Whichever follower becomes the origin has the old record, and learns the new one only from the other's late answer.
func TestNewOriginSavesNothingUnderAnOldRecord(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForParts(3)
	revoked := f.cluster.Node("a").Directory.GetChannelRecord(testChannel)
	revoked.Revision, revoked.StreamKeyHash, revoked.AccessVersion = revoked.Revision+1, "", 1
	for _, name := range replicaNames[1:] {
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

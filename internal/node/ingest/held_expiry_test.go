package ingest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestChannelThatCannotBeArchivedKeepsNoOtherFromExpiring(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-29", func(t *testing.T) {
		const retention = 10 * time.Second
		directory := t.TempDir()
		f := newConfiguredFixture(t, func(node *config.Node) { node.Retention, node.Archive = retention, "file://"+directory })
		blocked := f.record
		blocked.ID = "blocked"
		require.NoError(t, os.WriteFile(filepath.Join(directory, blocked.ID), nil, 0o600))
		f.cluster.PutChannel(blocked)
		f.startHost(func(options *host.Options) { options.Publisher.Channel = blocked.ID })
		started := f.startHost(nil)
		f.waitForParts(5)
		f.finishHost(started)
		f.waitUntil(func() bool {
			paths, _ := filepath.Glob(filepath.Join(directory, testChannel, "*", "v0.m3u8"))
			return len(paths) > 0
		})
		require.Eventually(t, func() bool {
			_, err := f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Index: media.FirstIndex(f.record.Generation)})
			return errors.Is(err, replica.ErrRemoved)
		}, 4*retention, time.Second, "the archived channel has not expired")
	})
}

package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestDeletionThatWaitsForUnsavedFramesMakesTheChannelPrivate(t *testing.T) {
	f := startRemovalFixture(t)
	var isSaved atomic.Bool
	f.serveUnsavedFrames(func() bool { return !isSaved.Load() })
	f.requireStatus(http.StatusServiceUnavailable, "a", "DELETE /v1/channels/ch0", "")
	record := f.Node("a").Directory.GetChannelRecord("ch0")
	require.True(t, record.Ended && record.Private && !record.Deleted, "%+v", record)
	isSaved.Store(true)
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
}

func TestChannelWithUnsavedFramesCanBeDeleted(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-30", func(t *testing.T) {
		f := startRemovalFixture(t)
		f.serveUnsavedFrames(func() bool { return true })
		f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	})
}

func (f *registryFixture) serveUnsavedFrames(hasUnsavedFrames func() bool) {
	for _, name := range []string{"a", "b", "c"} {
		transport.Serve(f.Node(name).Transport, "ingest.HasUnsavedFrames", func(context.Context, string, string) (bool, error) { return hasUnsavedFrames(), nil })
	}
}

package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/node/health"
)

// As after a restore, node "c" reports history although the registry lists it for no channel.
func TestStoppedNodeWithUnlistedHistoryCannotBeRemoved(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-15", func(t *testing.T) {
		f := startRegistryFixture(t)
		health.Serve(f.Node("c").Transport, func() health.Status { return health.Status{Work: health.Work{UnlistedChannelCount: 1}} })
		f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
		f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
		require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/c", "")), "may have history")
		f.Stop("c")
		f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/c", "")
	})
}

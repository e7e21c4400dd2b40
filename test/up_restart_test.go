package e2e

import (
	"testing"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestClusterRestartsWithADrainedEdgeAndARemovedMember(t *testing.T) {
	t.Parallel()
	api := newAPIClient(t, startCluster(t, launcher.Options{}))
	api.call(204, "PUT /v1/sites/west-1/drain", "")
	api.call(204, "DELETE /v1/nodes/west-registry-0", "")
	api.Stop()
	api = newAPIClient(t, startCluster(t, launcher.Options{StateDirectory: api.StateDirectory}))
	api.call(204, "DELETE /v1/sites/west-1/drain", "")
}

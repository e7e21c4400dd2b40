package api

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/health"
)

// failHealthChecks makes the health checks of the running node called name fail for caller.
func (f *registryFixture) failHealthChecks(name, caller string) {
	transport.Serve(f.Node(name).Transport, "health.check", func(_ context.Context, from string, _ struct{}) (health.Status, error) {
		if from == caller {
			return health.Status{}, errors.New("the link has failed")
		}
		return health.Status{}, nil
	})
}

func TestLinkFaultAllowsNoRemovalOfARunningReplica(t *testing.T) {
	f := startRemovalFixture(t)
	f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
	f.failHealthChecks("c", "a")
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/c", "")), "wait until it is drained")
}

func TestLinkFaultAllowsNoRemovalOfTheRegistrysQuorum(t *testing.T) {
	f := startRemovalFixture(t)
	f.requireStatus(http.StatusOK, "a", "PUT /v1/nodes/lost", `{"role":"registry","region":"b","site":"b","peer_address":"127.0.0.1:0","api_url":"https://127.0.0.1:0"}`)
	f.failHealthChecks("registry", "a")
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/registry", "")), "lose its quorum")
}

func TestRemovalOfAnUnreachableNodeNeedsAWitness(t *testing.T) {
	f := startRemovalFixture(t)
	f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
	f.Stop("c")
	for _, name := range []string{"registry", "stale", "b"} {
		transport.Serve(f.Node(name).Transport, "health.relay_check", func(context.Context, string, string) (*health.Status, error) {
			return nil, errors.New("the link has failed")
		})
	}
	f.requireStatus(http.StatusServiceUnavailable, "a", "DELETE /v1/nodes/c", "")
}

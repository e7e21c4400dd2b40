package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestRemovedNodeCannotChangeTheCluster(t *testing.T) {
	running := startCluster(t, launcher.Options{})
	createChannel(t, running, "show", "east")
	newNodeClient := func(node launcher.Node) *apiClient {
		return newAPIClient(t, &launcher.Cluster{Description: launcher.Description{APIURL: node.APIURL, APIToken: running.APIToken}})
	}
	operator, removed := newNodeClient(running.WithRole(cluster.RoleRegistry)[0]), running.WithRole(cluster.RoleController)[0]
	operator.call(204, "DELETE /v1/nodes/"+removed.Name, "")
	// Each registry member has applied the removal once it has committed a later change.
	for index, member := range running.WithRole(cluster.RoleRegistry) {
		newNodeClient(member).call(201, "POST /v1/channels", fmt.Sprintf(`{"id":"later-%d"}`, index))
	}
	require.NoError(t, running.Restart(t.Context(), removed.Name, launcher.DiskEmpty))
	waitUntil(t, time.Minute, func() error {
		response, err := http.Get(removed.AdminURL + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	waitUntil(t, time.Minute, func() error {
		if _, body := fetchURL(t, removed.AdminURL+"/readyz"); !strings.Contains(body, "is not a member") {
			return fmt.Errorf("/readyz does not report the removal: %s", body)
		}
		return nil
	})
	newNodeClient(removed).call(503, "DELETE /v1/channels/show", "")
	operator.call(200, "GET /v1/channels/show", "")
}

package api

import (
	"encoding/json"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/registry"
)

// startRemovalFixture is startRegistryFixture with nodes that answer health checks.
func startRemovalFixture(t *testing.T, spares ...string) *registryFixture {
	f := startRegistryFixture(t, spares...)
	for _, node := range f.Membership.Nodes {
		health.Serve(f.Node(node.Name).Transport, func() health.Status { return health.Status{} })
	}
	return f
}

// Each of the three regional nodes is a replica of ch0.
func TestDeadRegionalNodeCanBeRemovedWithoutASpare(t *testing.T) {
	f := startRemovalFixture(t)
	f.Stop("c")
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/c", "")), "drain it")
	f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
	require.Contains(t, string(f.requireStatus(http.StatusOK, "a", "GET /v1/nodes", "")), `"channels_missing_copies":0`)
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/c", "")
	require.Contains(t, string(f.requireStatus(http.StatusOK, "a", "GET /v1/nodes", "")), `"channels_missing_copies":1`)

	register := func(expected int, region string) {
		node := f.Node("c").Self
		node.Region = region
		body, err := json.Marshal(node)
		require.NoError(t, err)
		f.requireStatus(expected, "a", "PUT /v1/nodes/c", string(body))
	}
	register(http.StatusConflict, "b")
	register(http.StatusOK, "c")
}

func TestDrainingReplicaCannotBeRemoved(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ spares, stopped []string }{
		"while it runs":              {},
		"before a spare replaces it": {spares: []string{"d"}, stopped: []string{"c"}},
		"with another replica down":  {stopped: []string{"b", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRemovalFixture(t, test.spares...)
			f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
			for _, name := range test.stopped {
				f.Stop(name)
			}
			f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/c?disk_lost=true", "")
		})
	}
}

func TestRemovalReachesAMemberWithoutASource(t *testing.T) {
	f := startRemovalFixture(t)
	_, err := directory.New(f.Node("stale").Environment, nil)
	require.NoError(t, err)
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/edge", "")
	require.Empty(t, f.Node("stale").Transport.FindRole("edge"))
}

func TestDeletionCanBeRepeatedAfterTheRemovalOfItsReplicas(t *testing.T) {
	f := startRemovalFixture(t)
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	for _, name := range []string{"b", "c"} {
		f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/"+name, "")
		f.Stop(name)
	}
	f.requireStatus(http.StatusNotFound, "a", "DELETE /v1/channels/ch0", "")
}

func TestStaleNodeCreatesNoChannelOnARemovedNode(t *testing.T) {
	f := startRemovalFixture(t, "d")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/b", "")
	var channel channelResponse
	require.NoError(t, json.Unmarshal(f.requireStatus(http.StatusCreated, "stale", "POST /v1/channels", `{"id":"ch1","region":"a"}`), &channel))
	require.ElementsMatch(t, []string{"a", "c", "d"}, channel.Replicas)
}

func TestRemovalKeepsAQuorumOfTheRegistry(t *testing.T) {
	f := startRemovalFixture(t)
	// Nothing listens on port 0.
	f.requireStatus(http.StatusOK, "a", "PUT /v1/nodes/lost", `{"role":"registry","region":"b","site":"b","peer_address":"127.0.0.1:0","api_url":"https://127.0.0.1:0"}`)
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "DELETE /v1/nodes/registry", "")), "lose its quorum")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/lost", "")
}

func TestRemovalChecksTheQuorumOfTheMembershipThatItReplaces(t *testing.T) {
	f := startRemovalFixture(t)
	addMember := sync.OnceValue(func() error {
		return registry.NewClient(f.Node("a").Environment).UpdateMembership(t.Context(), func(membership *cluster.Membership) error {
			membership.Nodes = append(membership.Nodes, cluster.Node{Name: "lost", Role: cluster.RoleRegistry, Region: "b", Site: "b"})
			return nil
		})
	})
	// The membership changes after the removal has read it.
	health.Serve(f.Node("registry").Transport, func() health.Status { _ = addMember(); return health.Status{} })
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "stale", "DELETE /v1/nodes/registry", "")), "lose its quorum")
	require.NoError(t, addMember())
}

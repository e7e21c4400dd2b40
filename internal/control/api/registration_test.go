package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// provisionMember returns the member.json that init writes for the regional node called
// name, from a directory with the cluster's secrets except for those in secretOverrides.
func provisionMember(t *testing.T, name, region string, roundTrips []cluster.RoundTrip, secretOverrides map[string]string) string {
	directory := t.TempDir()
	for _, secrets := range []map[string]string{{provision.APITokenFile: servicetest.APIToken, provision.PlaybackKeyFile: servicetest.PlaybackKey}, secretOverrides} {
		for file, content := range secrets {
			require.NoError(t, os.WriteFile(filepath.Join(directory, file), []byte(content), 0o600))
		}
	}
	node := topology.Node{Node: cluster.Node{Name: name, Role: cluster.RoleRegional, Region: region, Site: region}, Host: "127.0.0.1"}
	// Nothing listens on port 0, so the node is never reached.
	assignPort := func(topology.Node, provision.Listener) int { return 0 }
	deployment, err := provision.Write(provision.Options{Directory: directory, Nodes: []topology.Node{node}, RoundTrips: roundTrips, AssignPort: assignPort, SeparateMachines: true})
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(filepath.Dir(deployment.Nodes[0].ConfigFile), "member.json"))
	require.NoError(t, err)
	return string(content)
}

func TestNewNodeWithARevokedSecretIsRefused(t *testing.T) {
	f := startRegistryFixture(t)
	const revoked = "\nrevoked-secret-0123456789"
	for file, current := range map[string]string{provision.APITokenFile: servicetest.APIToken, provision.PlaybackKeyFile: servicetest.PlaybackKey} {
		f.requireStatus(http.StatusConflict, "a", "PUT /v1/nodes/new", provisionMember(t, "new", "a", nil, map[string]string{file: current + revoked}))
	}
	f.requireStatus(http.StatusOK, "a", "PUT /v1/nodes/new", provisionMember(t, "new", "a", nil, nil))
}

func TestRegistrationSetsTheRoundTripsOfItsRegion(t *testing.T) {
	f := startRegistryFixture(t)
	for _, roundTrip := range []cluster.RoundTrip{{From: "a", To: "d", Milliseconds: 300}, {From: "d", To: "a", Milliseconds: 200}} {
		f.requireStatus(http.StatusOK, "a", "PUT /v1/nodes/new", provisionMember(t, "new", "d", []cluster.RoundTrip{roundTrip}, nil))
		members := f.Node("a").Directory.Members()
		require.Equal(t, time.Duration(roundTrip.Milliseconds)*time.Millisecond, members.RoundTrip("a", "d"))
		require.Len(t, members.RoundTrips, 1)
	}
	for _, milliseconds := range []float64{-1, 1e18} {
		f.requireStatus(http.StatusBadRequest, "a", "PUT /v1/nodes/new", provisionMember(t, "new", "d", []cluster.RoundTrip{{From: "a", To: "d", Milliseconds: milliseconds}}, nil))
	}
}

func TestNegativeCapacityIsRefused(t *testing.T) {
	f := startRegistryFixture(t)
	member := provisionMember(t, "new", "a", nil, nil)
	for _, key := range []string{"cpu_cores", "memory_bytes", "backhaul_bits_per_second", "egress_bits_per_second", "viewers"} {
		require.Contains(t, string(f.requireStatus(http.StatusBadRequest, "a", "PUT /v1/nodes/new", fmt.Sprintf(`{"capacity":{%q:-1},%s`, key, member[1:]))), key)
	}
}

func TestChannelGetsNoReplicaOnAnUnstartedNode(t *testing.T) {
	f := startRegistryFixture(t)
	for _, region := range []string{"a", "b", "c"} {
		for index := range 4 {
			name := fmt.Sprint(region, "-unstarted-", index)
			f.requireStatus(http.StatusOK, "stale", "PUT /v1/nodes/"+name, provisionMember(t, name, region, nil, nil))
		}
	}
	var channel channelResponse
	require.NoError(t, json.Unmarshal(f.requireStatus(http.StatusCreated, "stale", "POST /v1/channels", `{"id":"ch1"}`), &channel))
	require.ElementsMatch(t, []string{"a", "b", "c"}, channel.Replicas)
}

func TestMovedNodeWithARevokedSecretIsRefused(t *testing.T) {
	f := startRegistryFixture(t)
	member := provisionMember(t, "c", "c", nil, map[string]string{provision.APITokenFile: "revoked-secret-0123456789"})
	require.Contains(t, string(f.requireStatus(http.StatusConflict, "a", "PUT /v1/nodes/c", member)), "secret_fingerprints")
}

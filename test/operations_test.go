package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/api"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func (c *apiClient) findNodeStatus(name string) (api.NodeStatus, bool) {
	var response struct{ Nodes []api.NodeStatus }
	require.NoError(c.t, json.Unmarshal(c.call(200, "GET /v1/nodes", ""), &response))
	index := slices.IndexFunc(response.Nodes, func(node api.NodeStatus) bool { return node.Name == name })
	if index < 0 {
		return api.NodeStatus{}, false
	}
	return response.Nodes[index], true
}

// watchAudio runs a viewer and returns it with a function that lists the audio parts that it has played.
func watchAudio(t *testing.T, edgeURL, channel string) (*client.Viewer, func() []uint64) {
	var mutex sync.Mutex
	var played []uint64
	viewer, err := client.NewViewer(client.ViewerOptions{EdgeURLs: []string{edgeURL}, Channel: channel, Trace: client.ViewerTrace{
		OnPlayed: func(span client.ViewerPlayed) {
			mutex.Lock()
			defer mutex.Unlock()
			if span.Track == client.TrackAudio {
				played = append(played, span.Index)
			}
		},
	}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = viewer.Run(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
	return viewer, func() []uint64 {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Compact(slices.Clone(played))
	}
}

// TestNodesAndSitesChangeWhileLive replaces a channel's origin node and its viewer's site during a show.
func TestNodesAndSitesChangeWhileLive(t *testing.T) {
	layout := newSmallTopology()
	layout.Regions[0].Nodes = 2
	running := startCluster(t, launcher.Options{Topology: layout})
	operator := newAPIClient(t, running)
	channel := createChannel(t, running, "show", "east")
	origin := operator.callObject(200, "GET /v1/channels/show", "")["replicas"].([]any)[0].(string)
	spareNodes := []string{map[string]string{"east-regional-0": "east-regional-1", "east-regional-1": "east-regional-0"}[origin], "west-1-edge-0"}
	for _, name := range spareNodes {
		operator.call(204, "DELETE /v1/nodes/"+name, "")
		require.NoError(t, running.Kill(t.Context(), name))
	}
	publisher := startHost(t, running, channel, endShowOnStop)
	operator.waitForShowState(channel.ID, "live")
	viewer, listPlayed := watchAudio(t, running.InSite("east-1")[0].HTTPURL, channel.ID)

	for _, name := range spareNodes {
		node, _ := running.FindNode(name)
		member, err := os.ReadFile(filepath.Join(filepath.Dir(node.ConfigFile), "member.json"))
		require.NoError(t, err)
		operator.call(200, "PUT /v1/nodes/"+name, string(member))
		require.NoError(t, running.Restart(t.Context(), name, launcher.DiskEmpty))
		require.NoError(t, running.WaitUntilReady(t.Context(), name))
	}
	operator.call(400, "PUT /v1/nodes/extra", `{"role":"edge","region":"east","site":"east-1","peer_address":"127.0.0.1:1"}`)
	operator.call(409, "DELETE /v1/nodes/"+origin, "")
	operator.call(204, "PUT /v1/nodes/"+origin+"/drain", "")
	operator.call(204, "PUT /v1/sites/east-1/drain", "")
	waitUntil(t, time.Minute, func() error {
		if status, _ := operator.findNodeStatus(origin); status.ReplicaCount > 0 {
			return fmt.Errorf("%s still stores %d channels", origin, status.ReplicaCount)
		}
		if edgeURL := viewer.Status().EdgeURL; edgeURL != running.InSite("west-1")[0].HTTPURL {
			return fmt.Errorf("the viewer is still at %s", edgeURL)
		}
		return nil
	})
	operator.call(204, "DELETE /v1/sites/east-1", "")
	operator.call(204, "DELETE /v1/nodes/"+origin, "")
	for _, name := range []string{origin, "east-1-edge-0"} {
		require.NoError(t, running.ApplyFault(t.Context(), launcher.NodeFault{Node: name, Action: launcher.ActionStop}))
		_, found := operator.findNodeStatus(name)
		require.False(t, found)
	}

	playedCount := len(listPlayed())
	waitUntil(t, 15*time.Second, func() error {
		if count := len(listPlayed()); count < playedCount+10 {
			return fmt.Errorf("%d parts were played after the removal, expected 10", count-playedCount)
		}
		return nil
	})
	played := listPlayed()
	require.EqualValues(t, len(played)-1, played[len(played)-1]-played[0], "played parts: %v", played)
	require.NoError(t, publisher.stop())
	var manifest recording.Manifest
	require.NoError(t, json.Unmarshal(operator.call(200, "GET /v1/channels/show/recording.json", ""), &manifest))
	require.Empty(t, manifest.Gaps)
	require.Zero(t, manifest.Parts[0].Index)

	output, err := exec.Command(getBinary(t), "status", "--state-dir", running.StateDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "west-1")
}

func TestCertificatesAndTokensReloadWithoutRestart(t *testing.T) {
	running := startCluster(t, launcher.Options{})
	authority, err := pki.LoadAuthority(running.CAFile, filepath.Join(running.StateDirectory, "ca-key.pem"))
	require.NoError(t, err)
	edge, regional := running.WithRole(cluster.RoleEdge)[0], running.WithRole(cluster.RoleRegional)[0]
	for url, node := range map[string]launcher.Node{edge.HTTPSURL: edge, regional.RTMPSURL: regional} {
		settings, err := config.Load(node.ConfigFile)
		require.NoError(t, err)
		pair, err := authority.Issue(node.Name, "127.0.0.1", "renewed.test")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(settings.CertificateFile, pair.CertificatePEM, 0o600))
		require.NoError(t, os.WriteFile(settings.KeyFile, pair.KeyPEM, 0o600))
		tlsConfig, err := running.LoadTLSConfig()
		require.NoError(t, err)
		tlsConfig.ServerName = "renewed.test"
		_, address, _ := strings.Cut(url, "://")
		waitUntil(t, 10*time.Second, func() error {
			connection, err := tls.Dial("tcp", address, tlsConfig)
			if err != nil {
				return err
			}
			return connection.Close()
		})
	}

	const newToken = "a-replacement-api-token"
	require.NoError(t, os.WriteFile(filepath.Join(running.StateDirectory, "api-token"), []byte(newToken), 0o600))
	renewed := launcher.Description{APIURL: running.APIURL, APIToken: newToken}
	waitUntil(t, 5*time.Second, func() error { return renewed.CallAPI(t.Context(), http.MethodGet, "/v1/channels", nil, nil) })
	require.ErrorContains(t, running.CallAPI(t.Context(), http.MethodGet, "/v1/channels", nil, nil), "401")
}

// TestInitWritesNodesThatRunAnywhere moves each node's directory away from the others before it starts.
func TestInitWritesNodesThatRunAnywhere(t *testing.T) {
	binary, directory := getBinary(t), t.TempDir()
	topologyFile, outputDirectory := filepath.Join(directory, "topology.yaml"), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(topologyFile, []byte(`
regions: [{name: a, hosts: [127.0.0.1]}, {name: b, hosts: [127.0.0.1]}, {name: c, hosts: [127.0.0.1]}]
sites: [{name: a-1, region: a, hosts: [127.0.0.1]}]
`), 0o600))
	output, err := exec.Command(binary, "init", topologyFile, "--output-dir", outputDirectory).CombinedOutput()
	require.NoError(t, err, string(output))
	deployment, err := launcher.Attach(outputDirectory)
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(deployment.APIURL, "https://"))
	for _, node := range deployment.Nodes {
		moved := filepath.Join(t.TempDir(), "node")
		require.NoError(t, os.Rename(filepath.Dir(node.ConfigFile), moved))
		require.NoFileExists(t, filepath.Join(moved, "ca-key.pem"))
		command := exec.CommandContext(t.Context(), binary, "node", "--config", filepath.Join(moved, "node.yaml"))
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
	}
	waitUntil(t, 30*time.Second, func() error { return exec.Command(binary, "status", "--state-dir", outputDirectory).Run() })
	channel := createChannel(t, deployment, "show", "b")
	startHost(t, deployment, channel, nil)
	waitForStatus(t, 15*time.Second, deployment.InSite("a-1")[0].HTTPURL+"/live/show/v2/playlist.m3u8", http.StatusOK)
}

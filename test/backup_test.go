package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// TestBackupOfARunningClusterRestores follows docs/reference/backup.md.
func TestBackupOfARunningClusterRestores(t *testing.T) {
	t.Parallel()
	stateDirectory, backupDirectory := t.TempDir(), t.TempDir()
	original := startCluster(t, launcher.Options{StateDirectory: stateDirectory})
	api := newAPIClient(t, original)
	channel := createChannel(t, original, "show", "east")
	publisher := startHost(t, original, channel, useLowBitrates)
	var saved recording.Manifest
	waitUntil(t, 30*time.Second, func() error {
		if status, body := api.send("GET /v1/channels/show/recording.json", ""); status != 200 || json.Unmarshal(body, &saved) != nil || len(saved.Parts) < 20 {
			return fmt.Errorf("the recording has %d parts", len(saved.Parts))
		}
		return nil
	})
	copyFiles := func(source, target string) {
		output, err := exec.Command("cp", "-a", source, target).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	for _, node := range original.WithRole(cluster.RoleRegional) {
		copyFiles(filepath.Join(node.DataDirectory, "parts"), filepath.Join(backupDirectory, node.Name))
	}
	leader := original.WithRole(cluster.RoleRegistry)[0]
	for _, node := range original.WithRole(cluster.RoleRegistry) {
		if status, _ := api.findNodeStatus(node.Name); status.RegistryLeader {
			leader = node
		}
	}
	copyFiles(filepath.Join(leader.DataDirectory, "registry.log"), backupDirectory)
	createChannel(t, original, "later", "east")
	signToken := func(channel string) string {
		return api.callObject(201, "POST /v1/channels/"+channel+"/playback-tokens", "{}")["token"].(string)
	}
	earlierTokens := map[string]string{"show": signToken("show"), "later": signToken("later")}
	runRestore := func() (string, error) {
		output, err := exec.Command(getBinary(t), "restore", filepath.Join(backupDirectory, "registry.log"), "--state-dir", stateDirectory).CombinedOutput()
		return string(output), err
	}
	output, err := runRestore()
	require.Error(t, err)
	require.Contains(t, output, "stop every node first")
	require.NoError(t, publisher.stop())
	original.Stop()

	for _, node := range original.Nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
		if node.Role == cluster.RoleRegional {
			copyFiles(filepath.Join(backupDirectory, node.Name), filepath.Join(node.DataDirectory, "parts"))
		}
	}
	output, err = runRestore()
	require.NoError(t, err, output)
	require.Contains(t, output, "Suspended stream keys (1): show")
	restored := startCluster(t, launcher.Options{StateDirectory: stateDirectory})
	api = newAPIClient(t, restored)
	api.call(404, "GET /v1/channels/later", "")
	createChannel(t, restored, "new", "west")
	require.Contains(t, string(api.call(200, "GET /v1/channels/show", "")), `"stream_key_suspended":true`)
	api.call(201, "POST /v1/channels", `{"id": "later", "private": true}`)
	// A token that is accepted gets the answer for an unknown show.
	requireReplayStatus := func(channel, token string, expected int) {
		waitForStatus(t, 30*time.Second, restored.InSite("east-1")[0].HTTPURL+"/replay/"+channel+"/20270101T000000Z-7/show.json?token="+token, expected)
	}
	for channel, token := range earlierTokens {
		requireReplayStatus(channel, signToken(channel), 404)
		requireReplayStatus(channel, token, 401)
	}
	requireReplayStatus("show", "", 401)
	refusal := startHost(t, restored, channel, useLowBitrates).waitForRefusal(t)
	require.ErrorIs(t, refusal, client.ErrUnauthorized)
	require.ErrorContains(t, refusal, "suspended, because the cluster was restored")
	replaced := api.call(200, "POST /v1/channels/show/stream-key", "{}")
	require.Contains(t, string(replaced), `"stream_key_suspended":false`)
	require.NoError(t, json.Unmarshal(replaced, &channel))
	requireReplayStatus("show", "", 404)
	publisher = startHost(t, restored, channel, endShowOnStop)
	api.waitForShowState("show", "live")
	for _, part := range saved.Parts {
		content := api.call(200, fmt.Sprintf("GET /v1/channels/show/parts/%s/%d", part.Track, part.Index), "")
		require.Equal(t, part.SHA256, fmt.Sprintf("%x", sha256.Sum256(content)))
	}

	// A later restore tells the shows of this cluster from those of a test of a backup by its ID.
	require.NoError(t, publisher.stop())
	waitUntil(t, time.Minute, func() error {
		file, err := statefile.Read[struct{ Catalog catalog.Catalog }](filepath.Join(restored.WithRole(cluster.RoleRegional)[0].DataDirectory, "shows", "show.0.v1.json.gz"))
		if stored := file.Catalog; err == nil && (stored.GetLatest() == nil || !strings.Contains(output, fmt.Sprintf("cluster_id %d.", stored.GetLatest().ClusterID))) {
			return fmt.Errorf("the last of %d shows lacks the cluster ID", len(stored.Shows))
		}
		return err
	})
}

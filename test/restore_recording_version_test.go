package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// requireFinalRecordingSurvivesARestore restores a backup from before the recording's first export. The lost origin returns with the other nodes.
func requireFinalRecordingSurvivesARestore(t *testing.T, keepsDirectories bool, archive string) {
	api, _, query := endShowWithAbsentParts(t, archive)
	backupDirectory := t.TempDir()
	for _, node := range api.WithRole(cluster.RoleRegistry) {
		if status, _ := api.findNodeStatus(node.Name); status.RegistryLeader {
			output, err := exec.Command("cp", filepath.Join(node.DataDirectory, "registry.log"), backupDirectory).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
	}
	request, isFinal := "GET /v1/channels/shop/recording.json"+query, func(manifest recording.Manifest) bool { return !manifest.IsProvisional }
	final := api.waitForManifest(request, isFinal)
	require.NotEmpty(t, final.AbsentParts)
	// The file of a regional directory can be a second old.
	survivor, _ := api.FindNode("west-regional-0")
	waitUntil(t, time.Minute, func() error {
		state, err := directory.ReadFile(filepath.Join(survivor.DataDirectory, directory.FileName))
		if err == nil && !slices.ContainsFunc(state.Channels, func(record *cluster.Channel) bool { return len(record.RecordingVersions) > 0 }) {
			return fmt.Errorf("the directory file of %s has no recording version", survivor.Name)
		}
		return err
	})
	api.Stop()

	if !keepsDirectories {
		for _, node := range api.Nodes {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, directory.FileName)))
		}
	}
	output, err := exec.Command(getBinary(t), "restore", filepath.Join(backupDirectory, "registry.log"), "--state-dir", api.StateDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	api = newAPIClient(t, startCluster(t, launcher.Options{StateDirectory: api.StateDirectory, Archive: archive}))
	if archive != "" {
		// The new processes lack the clock step, without which the range is not over.
		advanceClusterTime(t, api.Nodes)
	}
	api.waitForManifest(request+"&absent_parts=none", func(manifest recording.Manifest) bool { return len(manifest.Parts) > len(final.Parts) })
	restored := api.waitForManifest(request, func(recording.Manifest) bool { return true })
	require.Equal(t, final.SHA256, restored.SHA256, "absent_parts %q and %q, gaps %v and %v", final.AbsentParts, restored.AbsentParts, final.Gaps, restored.Gaps)
}

func TestFinalRecordingSurvivesARestoreWithARegionalDirectory(t *testing.T) {
	t.Parallel()
	requireFinalRecordingSurvivesARestore(t, true, "")
}

func TestFinalRecordingSurvivesARestoreWithAnArchive(t *testing.T) {
	t.Parallel()
	requireFinalRecordingSurvivesARestore(t, false, "file://"+t.TempDir())
}

func TestFinalRecordingSurvivesARestoreWithoutARegionalDirectory(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-34", func(t *testing.T) { requireFinalRecordingSurvivesARestore(t, false, "") })
}

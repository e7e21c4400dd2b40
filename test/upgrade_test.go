package e2e

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// TestOpensStateDirectoriesOfEarlierReleases must pass on every directory
// testdata/state-*. Never rewrite one: operators have disks in that format.
//
// Each holds what "livedge up --state-dir" of one release left behind, without
// its keys and logs: the part logs, the registry logs and the directory copies of
// a cluster with one show. recording.json is that release's answer for the show.
// In state-v1-after-crash, a registry member was removed and added again, and two
// regional nodes were killed, so their segments have no tables. state-v2 has a
// revoked subject, retention holds and webhook notifications, and one killed node.
// The registry stores the nodes' addresses, so layout.json fixes the ports.
func TestOpensStateDirectoriesOfEarlierReleases(t *testing.T) {
	directories, err := filepath.Glob("testdata/state-*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) { checkStateDirectory(t, directory) })
	}
}

// startOnCopy starts a cluster on a copy of the state directory state, with a retention that keeps all of it.
func startOnCopy(t *testing.T, state fs.FS) *launcher.Cluster {
	stateDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(stateDirectory, state))
	return startOnDirectory(t, stateDirectory, "")
}

func startOnDirectory(t *testing.T, stateDirectory, archiveURL string) *launcher.Cluster {
	running, err := launcher.Start(t.Context(), launcher.Options{
		Binary: getBinary(t), StateDirectory: stateDirectory, Archive: archiveURL,
		ConfigureNode: func(_ cluster.Node, settings *config.Node) { settings.Retention = 100 * 365 * 24 * time.Hour },
	})
	require.NoError(t, err)
	t.Cleanup(running.Stop)
	return running
}

func checkStateDirectory(t *testing.T, directory string) {
	running := startOnCopy(t, os.DirFS(directory))
	api := newAPIClient(t, running)

	require.Subset(t, api.callObject(200, "GET /v1/channels/show", ""),
		map[string]any{"region": "east", "private": true, "budget_ms": 1200.0, "priority": 3.0})
	require.Subset(t, api.callObject(200, "GET /v1/channels/show/placement", "")["pin"], map[string]any{"cut": 2.0})
	require.EqualValues(t, 1, api.callObject(201, "POST /v1/channels", `{"id":"deleted"}`)["generation"], "the tombstone is kept")

	var expected, actual recording.Manifest
	content, err := os.ReadFile(filepath.Join(directory, "recording.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &expected))
	require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/show/recording.json", ""), &actual))
	require.Equal(t, expected.Parts, actual.Parts)
	require.Len(t, actual.Events, 1)
	require.Equal(t, expected.Events[0].Time, actual.Events[0].Time)
	require.JSONEq(t, string(expected.Events[0].Data), string(actual.Events[0].Data))

	// The old stream key starts a new show, which leaves the old parts unchanged.
	publisher := startHost(t, running, launcher.Channel{ID: "show", StreamKey: "stream-key-of-release-1"}, endShowOnStop)
	api.waitForShowState("show", "live")
	require.NoError(t, publisher.stop())
	for _, part := range expected.Parts {
		content := api.call(200, fmt.Sprintf("GET /v1/channels/show/parts/%s/%d", part.Track, part.Index), "")
		require.Equal(t, part.SHA256, fmt.Sprintf("%x", sha256.Sum256(content)))
	}
}

// TestOpensDataOfEarlierReleases must pass on every archive testdata/release-COMMIT.zip. Never rewrite one.
//
// Each is the state directory of that release after two shows, and its recordings/CHANNEL-RENDITION.json. Both shows have
// bids and the late parts of a host's outage. "four" has four renditions, and "auction" spans a failover and a new generation.
func TestOpensDataOfEarlierReleases(t *testing.T) {
	for _, release := range []string{"4edeb2b", "5468474", "65ef63e"} {
		t.Run(release, func(t *testing.T) {
			archive, err := zip.OpenReader("testdata/release-" + release + ".zip")
			require.NoError(t, err)
			defer archive.Close()
			running := startOnCopy(t, archive)
			api := newAPIClient(t, running)
			checkRecordings := func(query string, checksFile bool) {
				for _, name := range []string{"auction-v0", "auction-v1", "four-v3", "four-audio"} {
					var expected, actual recording.Manifest
					content, err := fs.ReadFile(archive, "recordings/"+name+".json")
					require.NoError(t, err)
					require.NoError(t, json.Unmarshal(content, &expected))
					channel, rendition, _ := strings.Cut(name, "-")
					require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/"+channel+"/recording.json?rendition="+rendition+query, ""), &actual))
					require.Subset(t, listPartChecksums(actual), listPartChecksums(expected), name)
					require.Len(t, actual.Events, len(expected.Events), name)
					for index, event := range expected.Events {
						require.Equal(t, event.Time, actual.Events[index].Time, name)
					}
					if actual.IsProvisional, actual.AbsentParts = false, ""; checksFile {
						require.Equal(t, expected, actual, name)
					}
				}
			}
			// Later releases have corrected the gaps and the overlap of generations in the files of the first two.
			checkRecordings("", release == "65ef63e")

			// A new show shares a file with the old one.
			streamKey, err := fs.ReadFile(archive, "stream-key.txt")
			require.NoError(t, err)
			startedAt := time.Now()
			publisher := startHost(t, running, launcher.Channel{ID: "auction", StreamKey: string(streamKey)}, endShowOnStop)
			api.waitForShowState("auction", "live")
			require.NoError(t, publisher.stop())
			checkRecordings("", false)
			checkRecordings("&to="+startedAt.Add(-time.Second).UTC().Format(time.RFC3339), release == "65ef63e")
			var both recording.Manifest
			require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/auction/recording.json", ""), &both))
			require.True(t, both.To.After(startedAt))
			require.Equal(t, recording.CauseOffAir, both.Gaps[len(both.Gaps)-1].Cause)
		})
	}
}

func listPartChecksums(manifest recording.Manifest) (checksums []string) {
	for _, part := range manifest.Parts {
		checksums = append(checksums, fmt.Sprint(part.Track, part.Index, part.SHA256))
	}
	return checksums
}

package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// waitForManifest returns the first manifest of request that matches.
func (c *apiClient) waitForManifest(request string, matches func(recording.Manifest) bool) (manifest recording.Manifest) {
	waitUntil(c.t, 2*time.Minute, func() error {
		manifest = recording.Manifest{}
		if status, body := c.send(request, ""); status != http.StatusOK || json.Unmarshal(body, &manifest) != nil || !matches(manifest) {
			return fmt.Errorf("%s has status %d: %.2000s", request, status, body)
		}
		return nil
	})
	return manifest
}

// advanceClusterTime steps the clocks of nodes by 10 minutes, and waits until cluster time has followed.
func advanceClusterTime(t *testing.T, nodes []launcher.Node) {
	for _, node := range nodes {
		admin := launcher.Description{APIURL: node.AdminURL}
		require.NoError(t, admin.CallAPI(t.Context(), http.MethodPost, "/debug/faults/clock", map[string]int64{"step_ms": (10 * time.Minute).Milliseconds()}, nil))
	}
	for _, node := range nodes {
		waitUntil(t, time.Minute, func() error {
			if offset := readClockOffset(t, node); math.Abs(offset) > 1 {
				return fmt.Errorf("node %s has the clock offset %.0f s", node.Name, offset)
			}
			return nil
		})
	}
}

// lostOrigin is the node that endShowWithAbsentParts kills.
const lostOrigin = "east-regional-0"

// endShowWithAbsentParts runs a show in channel "shop" whose video only lostOrigin has, and moves cluster time
// 10 minutes past its end. It returns the query of a range that has the show.
func endShowWithAbsentParts(t *testing.T, archive string) (_ *apiClient, _ launcher.Channel, query string) {
	followers := []string{"west-regional-0", "north-regional-0"}
	api := newAPIClient(t, startCluster(t, launcher.Options{Archive: archive, ConfigureNode: func(_ cluster.Node, node *config.Node) { node.ReconnectWindow = 10 * time.Second }}))
	for _, name := range followers {
		api.fillDisk(name)
	}
	var publisher atomic.Pointer[client.Publisher]
	channel := createChannel(t, api.Cluster, "shop", "east")
	startHost(t, api.Cluster, channel, func(options *host.Options) {
		useLowBitrates(options)
		options.OnStart = publisher.Store
	})
	api.waitForParts("shop", media.TrackAudio, 15)
	publisher.Load().Close()
	require.NoError(t, api.Kill(t.Context(), lostOrigin))
	query = "?to=" + time.Now().Add(time.Second).UTC().Format(time.RFC3339)
	callAdmin := func(node launcher.Node, fault string, body map[string]int64) {
		admin := launcher.Description{APIURL: node.AdminURL}
		require.NoError(t, admin.CallAPI(t.Context(), http.MethodPost, "/debug/faults/"+fault, body, nil))
	}
	for _, name := range followers {
		node, _ := api.FindNode(name)
		callAdmin(node, "disk", map[string]int64{})
	}
	api.waitForShowState("shop", "ended")
	advanceClusterTime(t, slices.DeleteFunc(slices.Clone(api.Nodes), func(node launcher.Node) bool { return node.Name == lostOrigin }))
	return api, channel, query
}

func TestRecordingDoesNotChangeWhenALostNodeSuppliesAPart(t *testing.T) {
	t.Parallel()
	api, channel, query := endShowWithAbsentParts(t, "")
	const path = "GET /v1/channels/shop/recording."
	final := api.waitForManifest(path+"json"+query, func(manifest recording.Manifest) bool { return !manifest.IsProvisional })
	require.NotEmpty(t, final.AbsentParts)
	whole := api.waitForManifest(path+"json", func(manifest recording.Manifest) bool { return !manifest.IsProvisional })

	require.NoError(t, api.Restart(t.Context(), lostOrigin, ""))
	api.waitForManifest(path+"json"+query+"&absent_parts=none", func(manifest recording.Manifest) bool { return len(manifest.Parts) > len(final.Parts) })
	for _, parameters := range []string{query, query + "&absent_parts=" + final.AbsentParts} {
		require.Equal(t, final.SHA256, api.waitForManifest(path+"json"+parameters, func(recording.Manifest) bool { return true }).SHA256)
		require.Equal(t, final.SHA256, fmt.Sprintf("%x", sha256.Sum256(api.call(http.StatusOK, path+"mp4"+parameters, ""))))
	}
	require.Equal(t, whole.SHA256, api.waitForManifest(path+"json", func(recording.Manifest) bool { return true }).SHA256)

	// A range without an end follows the next show, and then has the returned frames too.
	startHost(t, api.Cluster, channel, useLowBitrates)
	api.waitForManifest(path+"json", func(manifest recording.Manifest) bool {
		return manifest.To.After(whole.To.Add(5*time.Second)) && manifest.Parts[0].Index == whole.Parts[0].Index &&
			slices.ContainsFunc(manifest.Parts, func(part recording.Part) bool {
				return part.Track.IsVideo() && part.Index < whole.Parts[len(whole.Parts)-1].Index
			})
	})
}

// The channel's record has room for about 200 versions.
func TestEveryFinalRangeOfAnArchivedChannelKeepsItsChecksum(t *testing.T) {
	t.Parallel()
	api, _, query := endShowWithAbsentParts(t, "file://"+t.TempDir())
	const path = "GET /v1/channels/shop/recording.json"
	exportRanges := func(matches func(recording.Manifest) bool) (checksums [260]string) {
		var exports errgroup.Group
		exports.SetLimit(20)
		for index := range checksums {
			exports.Go(func() error {
				checksums[index] = api.waitForManifest(path+query+"&from="+time.Unix(int64(1+index), 0).UTC().Format(time.RFC3339), matches).SHA256
				return nil
			})
		}
		require.NoError(t, exports.Wait())
		return checksums
	}
	expected := exportRanges(func(manifest recording.Manifest) bool { return !manifest.IsProvisional })
	require.NoError(t, api.Restart(t.Context(), lostOrigin, ""))
	api.waitForManifest(path+query+"&absent_parts=none", func(manifest recording.Manifest) bool { return manifest.SHA256 != expected[0] })
	require.Equal(t, expected, exportRanges(func(recording.Manifest) bool { return true }))
}

func TestReplicaThatReturnsAfterRetentionSavesNoArchivedFrameAgain(t *testing.T) {
	t.Parallel()
	requireNoArchivedFrameIsSavedAgain(t, 8*time.Second, func(string) {})
}

func TestReplicaThatReturnsDuringAnOutageOfTheArchiveSavesNoArchivedFrameAgain(t *testing.T) {
	t.Parallel()
	requireNoArchivedFrameIsSavedAgain(t, 45*time.Second, func(archiveDirectory string) {
		// A link to itself makes each read fail, and no file absent.
		require.NoError(t, os.Rename(archiveDirectory, filepath.Join(t.TempDir(), "archive")))
		require.NoError(t, os.Symlink(archiveDirectory, archiveDirectory))
	})
}

// requireNoArchivedFrameIsSavedAgain restarts a follower after retention, and watches it for observationTime.
func requireNoArchivedFrameIsSavedAgain(t *testing.T, observationTime time.Duration, beforeRestart func(archiveDirectory string)) {
	const follower = "west-regional-0"
	archiveDirectory := t.TempDir()
	api := newAPIClient(t, startCluster(t, launcher.Options{
		Archive: "file://" + archiveDirectory, ConfigureNode: func(_ cluster.Node, node *config.Node) { node.Retention = 10 * time.Second },
	}))
	publisher := startHost(t, api.Cluster, createChannel(t, api.Cluster, "auction", "east"), endShowOnStop)
	var chunkCount atomic.Int64
	viewer, err := client.NewViewer(client.ViewerOptions{
		EdgeURLs: []string{api.InSite("west-1")[0].HTTPURL}, Channel: "auction", Trace: client.ViewerTrace{OnChunk: func(client.ViewerChunk) { chunkCount.Add(1) }},
	})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = viewer.Run(t.Context()) }) // The show's end or the test's ends it.
	t.Cleanup(running.Wait)
	require.Eventually(t, func() bool { return chunkCount.Load() > 100 }, time.Minute, time.Millisecond)
	require.NoError(t, api.Kill(t.Context(), follower))
	killedAt := time.Now()
	const path = "GET /v1/channels/auction/recording.json"
	api.waitForManifest(path, func(manifest recording.Manifest) bool { return manifest.To.After(killedAt.Add(2 * time.Second)) })
	require.NoError(t, publisher.stop())
	last := api.waitForManifest(path, func(recording.Manifest) bool { return true }).Parts
	lastIndex := last[len(last)-1].Index
	waitUntil(t, 2*time.Minute, func() error {
		if status, _ := api.send(fmt.Sprint("GET /v1/channels/auction/parts/audio/", lastIndex), ""); status != http.StatusNotFound {
			return fmt.Errorf("part %d has not expired: status %d", lastIndex, status)
		}
		return nil
	})

	node, _ := api.FindNode(follower)
	earlierLog, err := os.ReadFile(node.LogFile)
	require.NoError(t, err)
	beforeRestart(archiveDirectory)
	require.NoError(t, api.Restart(t.Context(), follower, ""))
	require.NoError(t, api.WaitUntilReady(t.Context(), follower))
	// The node offers its chunks within a few seconds. Nothing signals that it has none to offer.
	time.Sleep(observationTime)
	log, err := os.ReadFile(node.LogFile)
	require.NoError(t, err)
	require.NotContains(t, string(log[len(earlierLog):]), "streamed frames")
}

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func readReplayFile(t *testing.T, replayURL, name string) []byte {
	t.Helper()
	location := strings.TrimSuffix(replayURL, "index.m3u8") + name
	waitForStatus(t, 30*time.Second, location, http.StatusOK)
	_, body := fetchURL(t, location)
	return []byte(body)
}

func sumMetric(t *testing.T, nodes []launcher.Node, name string) (total float64) {
	for _, node := range nodes {
		_, metrics := fetchURL(t, node.MetricsURL)
		_, sample, _ := strings.Cut(metrics, "\n"+name+" ")
		var value float64
		_, err := fmt.Sscan(sample, &value)
		require.NoError(t, err, name)
		total += value
	}
	return total
}

func TestReplayOfAnEncodersShowWithoutAnArchive(t *testing.T) {
	t.Parallel()
	running := startIngestCluster(t)
	api, channel := newAPIClient(t, running), createChannel(t, running, "auction", "east")
	require.JSONEq(t, `{"shows": []}`, string(api.call(200, "GET /v1/channels/auction/shows", "")))
	api.call(404, "GET /v1/channels/unknown/shows", "")
	clip := encodeClip(t, "30", "-t", "14", "-bf", "2")
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { publishClip(t, clip, channel.RTMPURLs[0]) })
	ctx, stopViewers := context.WithCancel(t.Context())
	defer stopViewers()
	show := waitForShows(t, running, "auction", hasOneShow)[0]
	for _, edge := range running.WithRole(cluster.RoleEdge) {
		viewer, err := client.NewViewer(client.ViewerOptions{EdgeURLs: []string{edge.HTTPURL}, Channel: "auction"})
		require.NoError(t, err)
		tasks.Go(func() { _ = viewer.Run(ctx) })
	}
	require.NotContains(t, string(readReplayFile(t, show.ReplayURL, "v0.m3u8")), "#EXT-X-ENDLIST")
	bid := api.callObject(201, "POST /v1/channels/auction/events", `{"id": "bid-1", "type": "bid", "data": {"amount": 40}}`)
	show = waitForShows(t, running, "auction", hasOneEndedShow)[0]
	require.InDelta(t, 14, show.End.Sub(show.Start).Seconds(), 1)
	waitUntil(t, 15*time.Second, func() error {
		if !strings.Contains(string(readReplayFile(t, show.ReplayURL, "v0.m3u8")), "#EXT-X-ENDLIST") {
			return errors.New("the playlist has no end")
		}
		return nil
	})

	t.Run("ffmpeg decodes each picture once, and seeks", func(t *testing.T) {
		expected, expectedAudioCount := decodeFrames(t, clip)
		replayed, audioCount := decodeFrames(t, show.ReplayURL)
		require.Equal(t, expected, replayed)
		require.InDelta(t, expectedAudioCount, audioCount, 5)
		output := runFFmpeg(t, "-ss", "9.5", "-i", show.ReplayURL, "-an", "-frames:v", "1", "-f", "framecrc", "-")
		position := slices.Index(expected, strings.TrimSpace(output[strings.LastIndex(output, ",")+1:]))
		require.InDelta(t, 9.75*30, position, 12, "ffmpeg continues at the time or at the next keyframe")
	})
	t.Run("the bid is at its time", func(t *testing.T) {
		var description struct {
			EventFiles []struct{ Name string } `json:"event_files"`
		}
		require.NoError(t, json.Unmarshal(readReplayFile(t, show.ReplayURL, "show.json"), &description))
		require.Len(t, description.EventFiles, 1)
		var events []struct {
			ID, Time string
			Offset   float64
		}
		require.NoError(t, json.Unmarshal(readReplayFile(t, show.ReplayURL, description.EventFiles[0].Name), &events))
		require.Len(t, events, 1)
		bidTime, err := time.Parse(time.RFC3339, bid["time"].(string))
		require.NoError(t, err)
		require.InDelta(t, bidTime.Sub(show.Start).Seconds(), events[0].Offset, 0.5)
	})
	t.Run("the recording has a length and ranges", func(t *testing.T) {
		link := running.APIURL + api.callObject(201, "POST /v1/channels/auction/recording-links", "")["path"].(string)
		whole, response, err := fetchBody(t.Context(), link) //nolint:bodyclose // fetchBody closes it.
		require.NoError(t, err)
		require.EqualValues(t, len(whole), response.ContentLength)
		require.EqualValues(t, len(whole), api.callObject(200, "GET /v1/channels/auction/recording.json", "")["size"])
		for byteRange, expected := range map[string][]byte{"0-99": whole[:100], "70000-": whole[70000:], "-10": whole[len(whole)-10:]} {
			part, response, _ := fetchBody(t.Context(), link, "Range", "bytes="+byteRange) //nolint:bodyclose // fetchBody closes it.
			require.Equal(t, http.StatusPartialContent, response.StatusCode)
			require.Equal(t, expected, part)
		}
	})
	t.Run("many viewers cost one build", func(t *testing.T) {
		name := listURIs(readReplayFile(t, show.ReplayURL, "v0.m3u8"))[0]
		before := sumMetric(t, running.WithRole(cluster.RoleRegional), "livedge_replay_builds_total")
		for _, edge := range slices.Repeat(running.WithRole(cluster.RoleEdge), 100) {
			status, _ := fetchURL(t, edge.HTTPURL+"/replay/auction/"+show.ID+"/"+name)
			require.Equal(t, http.StatusOK, status)
		}
		require.LessOrEqual(t, sumMetric(t, running.WithRole(cluster.RoleRegional), "livedge_replay_builds_total"), before+1)
	})
	t.Run("a private channel needs a token", func(t *testing.T) {
		api.call(200, "PATCH /v1/channels/auction", `{"private": true}`)
		for _, name := range []string{"index.m3u8", "v0.m3u8", "v0/100.ts", "show.json", "token/invalid/v0/100.ts"} {
			status, _ := fetchURL(t, strings.TrimSuffix(show.ReplayURL, "index.m3u8")+name)
			require.Equal(t, http.StatusUnauthorized, status, name)
		}
		token := api.callObject(201, "POST /v1/channels/auction/playback-tokens", "")["token"].(string)
		replayed, _ := decodeFrames(t, show.ReplayURL+"?token="+token)
		require.Len(t, replayed, 14*30)
		api.call(200, "PATCH /v1/channels/auction", `{"private": false}`)
		require.Contains(t, waitForBody(t, show.ReplayURL+"?token="+token), "token/"+token+"/", "the channel may become private again")
	})
	t.Run("the figures survive the loss of the origin and restarts", func(t *testing.T) {
		show = waitForShows(t, running, "auction", func(shows []client.Show) bool { return shows[0].PeakViewers == 2 && shows[0].FirstFrame != nil })[0]
		api.call(200, "GET /v1/channels/auction/shows", "")
		require.InDelta(t, 26, show.ViewingSeconds, 14)
		require.Positive(t, show.RungShares["v0"])
		require.Positive(t, show.Delay.P50)
		hasFigures := func(shows []client.Show) bool {
			return hasOneEndedShow(shows) && shows[0].ID == show.ID && shows[0].PeakViewers == 2 && shows[0].ViewingSeconds >= show.ViewingSeconds
		}
		origin := findRegionalNode(running, "east").Name
		require.NoError(t, running.Kill(t.Context(), origin))
		waitForShows(t, running, "auction", hasFigures)
		readReplayFile(t, show.ReplayURL, "v0/101.ts")
		require.NoError(t, running.Kill(t.Context(), findRegionalNode(running, "west").Name))
		waitUntil(t, 30*time.Second, func() error {
			if status, body := api.send("GET /v1/channels/auction/shows", ""); status != http.StatusServiceUnavailable {
				return fmt.Errorf("one replica of three answers %d: %s", status, body)
			}
			return nil
		})
		require.NoError(t, running.Restart(t.Context(), origin, launcher.DiskEmpty))
		require.NoError(t, running.Restart(t.Context(), findRegionalNode(running, "west").Name, launcher.DiskIntact))
		waitForShows(t, running, "auction", hasFigures)
		require.NoError(t, running.WaitUntilReady(t.Context(), origin))
		require.NoError(t, running.Restart(t.Context(), origin, launcher.DiskEmpty))
		require.NoError(t, running.WaitUntilReady(t.Context(), origin))
		require.FileExists(t, filepath.Join(findRegionalNode(running, "east").DataDirectory, "shows", "auction.0.v1.json.gz"), "a ready node has the catalog")
	})
}

func startArchivingCluster(t *testing.T, archiveURL string) *launcher.Cluster {
	return startCluster(t, launcher.Options{Archive: archiveURL, ConfigureNode: func(_ cluster.Node, node *config.Node) { node.Retention = 10 * time.Second }})
}

func startAcknowledgedHost(t *testing.T, running *launcher.Cluster, channel launcher.Channel) (*runningHost, *savedFrames) {
	saved := &savedFrames{}
	return startHost(t, running, channel, func(options *host.Options) {
		endShowOnStop(options)
		options.Publisher.OnAcknowledgement, options.DrainTimeout = saved.addAcknowledgement, time.Minute
	}), saved
}

func waitForShowLength(t *testing.T, show client.Show, segmentCount int) {
	t.Helper()
	waitUntil(t, time.Minute, func() error {
		if count := len(listURIs(readReplayFile(t, show.ReplayURL, "v0.m3u8"))); count < segmentCount {
			return fmt.Errorf("the replay has %d segments, expected %d", count, segmentCount)
		}
		return nil
	})
}

func waitForArchiveWebhook(t *testing.T, notifications <-chan map[string]any) map[string]any {
	t.Helper()
	select {
	case notification := <-notifications:
		return notification
	case <-time.After(90 * time.Second):
		t.Fatal("no show.archived notification after 90s")
		return nil
	}
}

func waitForExpiry(api *apiClient, channel string) {
	waitUntil(api.t, time.Minute, func() error {
		if status, _ := api.send("GET /v1/channels/"+channel+"/parts/v0/5", ""); status != http.StatusNotFound {
			return fmt.Errorf("the first parts answer %d", status)
		}
		return nil
	})
}

func TestDirectoryArchiveHasEachFrameOnceThroughAFailover(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	running := startArchivingCluster(t, "file://"+directory)
	api, channel := newAPIClient(t, running), createChannel(t, running, "auction", "east")
	notifications := receiveArchiveWebhooks(api)
	publisher, saved := startAcknowledgedHost(t, running, channel)
	show := waitForShows(t, running, "auction", hasOneShow)[0]
	waitForShowLength(t, show, 1)
	api.call(201, "POST /v1/channels/auction/events", `{"id": "bid-1", "type": "bid"}`)
	clipQuery := "?from=" + show.Start.Add(1500*time.Millisecond).Format(time.RFC3339Nano) + "&to=" + show.Start.Add(4500*time.Millisecond).Format(time.RFC3339Nano)
	clip := api.call(200, "GET /v1/channels/auction/recording.mp4"+clipQuery, "")
	origin := findRegionalNode(running, "east").Name
	require.NoError(t, running.Kill(t.Context(), origin))
	waitForShowLength(t, show, 3)
	require.NoError(t, running.Restart(t.Context(), origin, launcher.DiskEmpty))
	waitForShowLength(t, show, 4)
	require.NoError(t, publisher.stop())

	notification := waitForArchiveWebhook(t, notifications)
	showDirectory := filepath.Join(directory, "auction", show.ID)
	require.Equal(t, []any{show.ID, "file://" + showDirectory + "/index.m3u8", 0.0}, []any{notification["show_id"], notification["archive_url"], notification["gap_count"]})
	readArchive := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(showDirectory, name))
		require.NoError(t, err)
		return content
	}
	saved.requireOnce(t, readArchive, media.TrackVideo0)
	saved.requireOnce(t, readArchive, media.VideoTrack(1))
	require.Contains(t, string(readArchive("v1.m3u8")), "#EXT-X-ENDLIST")
	require.Contains(t, string(readArchive("events/101.json")), "bid-1")

	waitForExpiry(api, "auction")
	require.Equal(t, sha256.Sum256(clip), sha256.Sum256(api.call(200, "GET /v1/channels/auction/recording.mp4"+clipQuery, "")))
	manifest := api.callObject(200, "GET /v1/channels/auction/recording.json?rendition=v1", "")
	require.Len(t, manifest["events"], 1)
	require.Empty(t, manifest["gaps"])
	saved.requireOnce(t, func(name string) []byte { return readReplayFile(t, show.ReplayURL, name) }, media.TrackVideo0)

	// The archive still serves that time after retention is raised.
	for _, node := range running.WithRole(cluster.RoleRegional) {
		settings, err := os.ReadFile(node.ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(node.ConfigFile, []byte(strings.Replace(string(settings), "retention: 10s", "retention: 1h", 1)), 0o600))
		require.NoError(t, running.Restart(t.Context(), node.Name, launcher.DiskIntact))
		require.NoError(t, running.WaitUntilReady(t.Context(), node.Name))
	}
	waitForShows(t, running, "auction", hasOneEndedShow)
	require.Equal(t, sha256.Sum256(clip), sha256.Sum256(api.call(200, "GET /v1/channels/auction/recording.mp4"+clipQuery, "")))

	backup := filepath.Join(t.TempDir(), "registry.log")
	for _, node := range running.WithRole(cluster.RoleRegistry) {
		if status, _ := api.findNodeStatus(node.Name); status.RegistryLeader {
			require.NoError(t, exec.Command("cp", filepath.Join(node.DataDirectory, "registry.log"), backup).Run())
		}
	}
	api.call(204, "DELETE /v1/channels/auction", "")
	waitForStatus(t, 15*time.Second, show.ReplayURL, http.StatusNotFound)
	pictures, _ := decodeFrames(t, filepath.Join(showDirectory, "v0.m3u8"))
	require.Len(t, pictures, len(saved.numbers[media.TrackVideo0]))
	createChannel(t, running, "auction", "east")
	require.JSONEq(t, `{"shows": []}`, string(api.call(200, "GET /v1/channels/auction/shows", "")))

	// A backup of the registry and the archive are enough to get the show back.
	running.Stop()
	for _, node := range running.Nodes {
		require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.Mkdir(node.DataDirectory, 0o700)))
	}
	output, err := exec.Command(getBinary(t), "restore", backup, "--state-dir", running.StateDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	running = startCluster(t, launcher.Options{StateDirectory: running.StateDirectory, Archive: "file://" + directory})
	// The last step of a restore also makes the channel public again.
	newAPIClient(t, running).call(200, "POST /v1/channels/auction/stream-key", "{}")
	restored := waitForShows(t, running, "auction", hasOneEndedShow)[0]
	require.Equal(t, sha256.Sum256(clip), sha256.Sum256(newAPIClient(t, running).call(200, "GET /v1/channels/auction/recording.mp4"+clipQuery, "")))
	require.Equal(t, sha256.Sum256(readArchive("v0/101.ts")), sha256.Sum256(readReplayFile(t, restored.ReplayURL, "v0/101.ts")))
}

func TestS3ArchiveCatchesUpAfterAnOutageLongerThanRetention(t *testing.T) {
	t.Parallel()
	store := startMinio(t, requireProgram(t, "minio"))
	running := startArchivingCluster(t, store.archiveURL)
	api := newAPIClient(t, running)
	notifications := receiveArchiveWebhooks(api)
	require.NoError(t, store.process.Signal(syscall.SIGSTOP))
	publisher, saved := startAcknowledgedHost(t, running, createChannel(t, running, "auction", "east"))
	show := waitForShows(t, running, "auction", hasOneShow)[0]
	// The first replica misses most of the show, and returns as the cataloger after the deletion.
	first := findRegionalNode(running, "east").Name
	waitForShowLength(t, show, 1)
	require.NoError(t, running.Kill(t.Context(), first))
	waitForShowLength(t, show, 5)
	require.NoError(t, publisher.stop())
	require.Greater(t, sumMetric(t, []launcher.Node{findRegionalNode(running, "west")}, "livedge_archive_lag_seconds"), 15.0)
	api.call(200, "GET /v1/channels/auction/parts/v0/5", "")
	require.False(t, waitForShows(t, running, "auction", hasOneEndedShow)[0].Archive.IsComplete)
	// What the archive lacks at a deletion still reaches it.
	api.call(204, "DELETE /v1/channels/auction", "")
	require.NoError(t, running.Restart(t.Context(), first, launcher.DiskIntact))
	require.NoError(t, running.WaitUntilReady(t.Context(), first))
	require.NoError(t, store.process.Signal(syscall.SIGCONT))

	require.Equal(t, "s3://shows/archive/auction/"+show.ID+"/index.m3u8", waitForArchiveWebhook(t, notifications)["archive_url"])
	for _, rendition := range []media.Track{media.TrackVideo0, media.VideoTrack(1)} {
		saved.requireOnce(t, func(name string) []byte { return store.readFile(t, "auction/"+show.ID+"/"+name) }, rendition)
	}
	waitUntil(t, 30*time.Second, func() error {
		if lag := sumMetric(t, running.WithRole(cluster.RoleRegional), "livedge_archive_lag_seconds"); lag > 0 {
			return fmt.Errorf("the archive's lag is %.1f s", lag)
		}
		return nil
	})
}

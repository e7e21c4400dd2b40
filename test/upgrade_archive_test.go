package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// archivedRelease is a cluster on a copy of testdata/release-5237dcef.zip. Never rewrite that file.
//
// It is the state directory of that release, with its archive/. "four" has four renditions, and "auction" spans a failover and a
// new generation. Both have bids and backlog records, and recordings/ has that release's answers for them. The host and all
// replicas of "streamed" were killed during its show, so the last frames that a viewer got are only in the chunk logs.
type archivedRelease struct {
	*apiClient
	files fs.FS
}

// startArchivedRelease first removes the paths that match removedPattern.
func startArchivedRelease(t *testing.T, removedPattern string) *archivedRelease {
	files, err := zip.OpenReader("testdata/release-5237dcef.zip")
	require.NoError(t, err)
	t.Cleanup(func() { files.Close() })
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, files))
	removed, err := filepath.Glob(filepath.Join(directory, removedPattern))
	require.NoError(t, err)
	require.NotEmpty(t, removed)
	for _, path := range removed {
		require.NoError(t, os.RemoveAll(path))
	}
	return &archivedRelease{newAPIClient(t, startOnDirectory(t, directory, "file://"+directory+"/archive")), files}
}

func (r *archivedRelease) readFile(t *testing.T, name string) []byte {
	content, err := fs.ReadFile(r.files, name)
	require.NoError(t, err)
	return content
}

// checkRecordings requires the release's own manifests, and so the checksums of its files.
func (r *archivedRelease) checkRecordings(t *testing.T) {
	for _, name := range []string{"auction-v0", "auction-v1", "four-v3", "four-audio"} {
		var expected, actual recording.Manifest
		require.NoError(t, json.Unmarshal(r.readFile(t, "recordings/"+name+".json"), &expected))
		channel, rendition, _ := strings.Cut(name, "-")
		var content []byte
		waitUntil(t, time.Minute, func() error {
			var status int
			if status, content = r.send("GET /v1/channels/"+channel+"/recording.json?rendition="+rendition, ""); status == 503 {
				return fmt.Errorf("recording %s is unavailable: %s", name, content)
			}
			return nil
		})
		require.NoError(t, json.Unmarshal(content, &actual))
		actual.IsProvisional, actual.AbsentParts = false, ""
		require.Equal(t, expected, actual, name)
	}
}

// checkReplays requires the release's shows, and each segment and event file of its archive from an edge.
func (r *archivedRelease) checkReplays(t *testing.T) {
	for _, channel := range []string{"auction", "four"} {
		var expected struct{ Shows []client.Show }
		require.NoError(t, json.Unmarshal(r.readFile(t, "recordings/"+channel+"-shows.json"), &expected))
		show := waitForShows(t, r.Cluster, channel, hasOneEndedShow)[0]
		require.Equal(t, []any{expected.Shows[0].ID, expected.Shows[0].Start, expected.Shows[0].End}, []any{show.ID, show.Start, show.End})
		directory := "archive/" + channel + "/" + show.ID + "/"
		names, err := fs.Glob(r.files, directory+"[ev]*/*")
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			archived, served := r.readFile(t, name), readReplayFile(t, show.ReplayURL, strings.TrimPrefix(name, directory))
			if !strings.HasSuffix(name, ".json") {
				require.Equal(t, archived, served, name)
				continue
			}
			var archivedEvents, servedEvents []map[string]any
			require.NoError(t, errors.Join(json.Unmarshal(archived, &archivedEvents), json.Unmarshal(served, &servedEvents)))
			require.Len(t, servedEvents, len(archivedEvents), name)
			for index, event := range servedEvents {
				// Later releases take the offset from the event's picture.
				require.InDelta(t, archivedEvents[index]["offset"], event["offset"], 0.001, name)
				event["offset"] = archivedEvents[index]["offset"]
			}
			require.Equal(t, archivedEvents, servedEvents, name)
		}
		require.Equal(t, listURIs(r.readFile(t, directory+"v0.m3u8")), listURIs(readReplayFile(t, show.ReplayURL, "v0.m3u8")))
	}
}

func TestOpensDataAndArchiveOfRelease5237dcef(t *testing.T) {
	r := startArchivedRelease(t, "recordings")
	r.checkRecordings(t)
	r.checkReplays(t)

	startedAt := time.Now()
	publisher := startHost(t, r.Cluster, launcher.Channel{ID: "auction", StreamKey: string(r.readFile(t, "stream-key.txt"))}, endShowOnStop)
	r.waitForShowState("auction", "live")
	require.NoError(t, publisher.stop())
	waitForShows(t, r.Cluster, "auction", func(shows []client.Show) bool {
		return len(shows) == 2 && shows[0].Archive.IsComplete && shows[1].Archive.IsComplete
	})
	require.Contains(t, string(r.call(200, "GET /v1/channels/auction/recording.json?from="+startedAt.Add(-time.Second).UTC().Format(time.RFC3339), "")), `"parts"`)

	var shownFrames [][]byte
	require.NoError(t, json.Unmarshal(r.readFile(t, "recordings/streamed-audio-frames.json"), &shownFrames))
	waitUntil(t, 90*time.Second, func() error {
		status, file := r.send("GET /v1/channels/streamed/recording.mp4", "")
		for _, frame := range shownFrames {
			if stamp, _ := synthetic.ReadAudioStamp(frame); !bytes.Contains(file, frame) {
				return fmt.Errorf("the recording, with status %d, lacks frame %d of track %s from the chunk logs", status, stamp.Index, media.TrackAudio)
			}
		}
		return nil
	})

	segments, err := fs.Glob(r.files, "archive/*/*/[esv]*/1*")
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, name := range segments {
		content, err := os.ReadFile(filepath.Join(r.StateDirectory, name))
		require.NoError(t, err)
		require.Equal(t, r.readFile(t, name), content, name)
	}
}

func TestOpensArchiveOfRelease5237dcefWithoutThePartLogs(t *testing.T) {
	r := startArchivedRelease(t, "nodes/*-regional-*/data")
	r.checkReplays(t)
	r.checkRecordings(t)
}

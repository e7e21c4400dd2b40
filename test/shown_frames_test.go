package e2e

import (
	"bytes"
	"context"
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

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// streamedShow is a show with an archive, and a viewer that takes chunks.
type streamedShow struct {
	*apiClient
	directory string
	channel   launcher.Channel
	publisher atomic.Pointer[client.Publisher]
	// isAheadOfEntries is true while the viewer has audio that the next entry will name, which is not due yet.
	isAheadOfEntries atomic.Bool

	mutex sync.Mutex // guards shownAudio and shownData
	// shownAudio has the numbers of the audio frames that the viewer got in chunks.
	shownAudio []uint64
	// shownData has those frames.
	shownData [][]byte
}

func startStreamedShow(t *testing.T, reconnectWindow time.Duration) *streamedShow {
	s := &streamedShow{directory: t.TempDir()}
	s.apiClient = newAPIClient(t, startCluster(t, launcher.Options{
		Archive: "file://" + s.directory, ConfigureNode: func(_ cluster.Node, node *config.Node) { node.ReconnectWindow = reconnectWindow },
	}))
	s.channel = createChannel(t, s.Cluster, "auction", "east")
	startHost(t, s.Cluster, s.channel, func(options *host.Options) {
		useLowBitrates(options)
		options.OnStart = s.publisher.Store
	})
	waitForShows(t, s.Cluster, "auction", hasOneShow)
	var entryEnd time.Duration
	viewer, err := client.NewViewer(client.ViewerOptions{EdgeURLs: []string{s.WithRole(cluster.RoleEdge)[0].HTTPURL}, Channel: "auction", Trace: client.ViewerTrace{
		OnEntry: func(_ string, entry *client.IndexEntry) { entryEnd = entry.End() },
		OnChunk: func(chunk client.ViewerChunk) {
			frames, _ := fmp4.DecodeFragment(chunk.Data) // The end of a part has no data.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for _, frame := range frames {
				if stamp, found := synthetic.ReadAudioStamp(frame.Data); found {
					s.shownAudio, s.shownData = append(s.shownAudio, stamp.Index), append(s.shownData, bytes.Clone(frame.Data))
					lead := media.TicksToDuration(frame.DecodeTime, 48000) - entryEnd
					s.isAheadOfEntries.Store(len(s.shownAudio) > 100 && lead > 0 && lead < 100*time.Millisecond)
				}
			}
		},
	}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = viewer.Run(ctx) }) // The test's faults end it.
	t.Cleanup(running.Wait)
	t.Cleanup(cancel)
	require.Eventually(t, s.isAheadOfEntries.Load, time.Minute, time.Millisecond)
	return s
}

// waitForShownAudio requires that the archive gets one show, with each audio frame that the viewer got.
func (s *streamedShow) waitForShownAudio(t *testing.T) {
	waitUntil(t, 90*time.Second, func() error {
		playlists, err := filepath.Glob(filepath.Join(s.directory, "auction", "*", "v0.m3u8"))
		if err != nil || len(playlists) != 1 {
			return fmt.Errorf("the archive has the playlists %v, expected one: %w", playlists, err)
		}
		archived := listStamps(t, func(name string) []byte {
			content, err := os.ReadFile(filepath.Join(filepath.Dir(playlists[0]), name))
			require.NoError(t, err)
			return content
		}, "v0.m3u8")[media.TrackAudio]
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if missing := slices.DeleteFunc(slices.Clone(s.shownAudio), func(number uint64) bool { return slices.Contains(archived, number) }); len(missing) > 0 {
			return fmt.Errorf("the archive lacks the shown audio frames %v", missing)
		}
		return nil
	})
}

// killHostAndReplicas leaves the frames after the last saved part in the replicas' chunk logs.
func (s *streamedShow) killHostAndReplicas(t *testing.T) {
	s.publisher.Load().Close()
	var faults sync.WaitGroup
	for _, node := range s.WithRole(cluster.RoleRegional) {
		faults.Go(func() { require.NoError(t, s.Kill(t.Context(), node.Name)) })
	}
	faults.Wait()
}

func (s *streamedShow) restartReplicas(t *testing.T) {
	for _, node := range s.WithRole(cluster.RoleRegional) {
		require.NoError(t, s.Restart(t.Context(), node.Name, ""))
	}
}

func TestShownFramesAreArchivedAfterAllReplicasRestartWithoutAHost(t *testing.T) {
	t.Parallel()
	s := startStreamedShow(t, 5*time.Second)
	s.killHostAndReplicas(t)
	s.restartReplicas(t)
	s.waitForShownAudio(t)
	waitForShows(t, s.Cluster, "auction", hasOneEndedShow)
	s.waitForShowState("auction", "ended")
}

func TestShownFramesOfADeletedLiveChannelAreArchived(t *testing.T) {
	t.Parallel()
	s := startStreamedShow(t, 5*time.Second)
	s.publisher.Load().Close()
	waitUntil(t, time.Minute, func() error {
		if status, body := s.send("DELETE /v1/channels/auction", ""); status == 503 {
			return fmt.Errorf("the deletion is refused: %s", body)
		}
		return nil
	})
	s.call(404, "GET /v1/channels/auction", "")
	s.waitForShownAudio(t)
}

func TestShownFramesOfAChannelThatIsDeletedWithoutAQuorumAreArchived(t *testing.T) {
	t.Parallel()
	s := startStreamedShow(t, 5*time.Second)
	s.killHostAndReplicas(t)
	require.Contains(t, string(s.call(503, "DELETE /v1/channels/auction", "")), "committed but not yet in force")
	s.restartReplicas(t)
	s.waitForShownAudio(t)
	s.call(404, "GET /v1/channels/auction", "")
	waitUntil(t, time.Minute, func() error {
		if status, body := s.send("POST /v1/channels", `{"id":"auction"}`); status != 201 {
			return fmt.Errorf("the ID is not free: %s", body)
		}
		return nil
	})
}

func TestShownFramesAreRecordedWhenAHostFollowsALongOutage(t *testing.T) {
	t.Parallel()
	const outage = 10 * time.Minute
	// The host returns within the reconnect window, which starts again with the replicas.
	s := startStreamedShow(t, 2*time.Minute)
	s.killHostAndReplicas(t)
	killedAt := time.Now()
	rangeEnd := killedAt.Add(time.Second).UTC().Format(time.RFC3339)
	s.restartReplicas(t)
	replicas := s.WithRole(cluster.RoleRegional)
	for _, node := range replicas {
		require.NoError(t, s.WaitUntilReady(t.Context(), node.Name))
	}
	for _, node := range replicas {
		stepClocks(t, s.Cluster, node.Region, outage)
	}
	waitUntil(t, time.Minute, func() error {
		for _, node := range replicas {
			if offset := readClockOffset(t, node); math.Abs(offset) > 1 {
				return fmt.Errorf("node %s has the clock offset %.0f s", node.Name, offset)
			}
		}
		return nil
	})
	startHost(t, s.Cluster, s.channel, useLowBitrates)
	s.waitForShowState("auction", "live")
	s.waitForRecordedAudio(t, "?to="+rangeEnd, killedAt)
}

// waitForRecordedAudio requires that the recording with query gets each audio frame from before killedAt that the viewer got.
func (s *streamedShow) waitForRecordedAudio(t *testing.T, query string, killedAt time.Time) {
	waitUntil(t, time.Minute, func() error {
		status, file := s.send("GET /v1/channels/auction/recording.mp4"+query, "")
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for position, data := range s.shownData {
			if stamp, _ := synthetic.ReadAudioStamp(data); stamp.CaptureTime.Before(killedAt) && !bytes.Contains(file, data) {
				return fmt.Errorf("the recording, with status %d, lacks the shown audio frame %d", status, s.shownAudio[position])
			}
		}
		return nil
	})
}

// The two followers return on empty disks, and a host starts the next show before the origin returns.
func TestShownFramesAreRecordedWhenTheirOnlyReplicaReturnsAfterALongOutage(t *testing.T) {
	t.Parallel()
	s := startStreamedShow(t, 2*time.Minute)
	s.killHostAndReplicas(t)
	killedAt := time.Now()
	for _, name := range []string{"west-regional-0", "north-regional-0"} {
		require.NoError(t, s.Restart(t.Context(), name, launcher.DiskEmpty))
		node, _ := s.FindNode(name)
		waitUntil(t, time.Minute, func() error {
			return (&launcher.Description{APIURL: node.AdminURL}).CallAPI(t.Context(), http.MethodPost, "/debug/faults/disk", struct{}{}, nil)
		})
	}
	advanceClusterTime(t, slices.DeleteFunc(slices.Clone(s.Nodes), func(node launcher.Node) bool { return node.Name == lostOrigin }))
	publisher := startHost(t, s.Cluster, s.channel, endShowOnStop)
	// The new generation starts once the origin has been silent for 20 s.
	waitUntil(t, time.Minute, func() error {
		if status, body := s.send(fmt.Sprint("GET /v1/channels/auction/parts/audio/", media.FirstIndex(1)+10), ""); status != http.StatusOK {
			return fmt.Errorf("the next show has no part: %s", body)
		}
		return nil
	})
	require.NoError(t, s.Restart(t.Context(), lostOrigin, ""))
	s.waitForRecordedAudio(t, "", killedAt)
	require.NoError(t, publisher.stop())
	shows := waitForShows(t, s.Cluster, "auction", func(shows []client.Show) bool { return len(shows) == 2 && !shows[0].End.IsZero() })
	require.Greater(t, shows[0].Start.Sub(killedAt), 9*time.Minute, "the start of the second show")
}

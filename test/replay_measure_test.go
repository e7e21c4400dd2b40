package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/archive"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var archivedChannelCount = flag.Int("archived-channels", 12, "number of channels in TestArchiveCost")

func requireMeasure(t *testing.T) {
	if !*measure {
		t.Skip("this measurement needs -measure")
	}
}

// TestArchiveCost reports the CPU time of the regional nodes with full-payload channels, and how soon their shows are complete.
func TestArchiveCost(t *testing.T) {
	requireMeasure(t)
	for _, audience := range []string{"unwatched", "watched"} {
		for _, store := range []string{"none", "s3", "file"} {
			t.Run(audience+"/"+store, func(t *testing.T) { measureArchiveCost(t, store, audience == "watched") })
		}
	}
}

func measureArchiveCost(t *testing.T, store string, isWatched bool) {
	var options launcher.Options
	switch store {
	case "s3":
		options.Archive = startMinio(t, requireProgram(t, "minio")).archiveURL
	case "file":
		options.Archive = "file://" + t.TempDir()
	}
	running := startCluster(t, options)
	notifications := receiveArchiveWebhooks(newAPIClient(t, running))
	var hosts []*runningHost
	var viewers sync.WaitGroup
	defer viewers.Wait()
	ctx, stopViewers := context.WithCancel(t.Context())
	defer stopViewers()
	for index := range *archivedChannelCount {
		channel := createChannel(t, running, fmt.Sprint("ch", index), "east")
		hosts = append(hosts, startHost(t, running, channel, func(options *host.Options) { options.EndShow = true }))
		for _, edge := range running.WithRole(cluster.RoleEdge) {
			if viewer, err := client.NewViewer(client.ViewerOptions{EdgeURLs: []string{edge.HTTPURL}, Channel: channel.ID}); isWatched && err == nil {
				viewers.Go(func() { _ = viewer.Run(ctx) })
			}
		}
	}
	const warmUp, duration = 10 * time.Second, 24 * time.Second
	readCPUTime := func() float64 {
		return sumMetric(t, running.WithRole(cluster.RoleRegional), "process_cpu_seconds_total")
	}
	time.Sleep(warmUp)
	before := readCPUTime()
	time.Sleep(duration)
	t.Logf("regional cores: %.3f", (readCPUTime()-before)/duration.Seconds())
	if store == "none" {
		return
	}
	stoppedAt := time.Now()
	for _, publisher := range hosts {
		publisher.cancel()
	}
	for range hosts {
		require.Zero(t, waitForArchiveWebhook(t, notifications)["gap_count"])
	}
	checkTarget(t, "last frame until the last webhook", float64(time.Since(stoppedAt).Milliseconds()), 60_000)
}

// writeLongShow archives a show of length, but of its segments only those within 40 s after one of offsets. It logs the memory of the catalog.
func writeLongShow(t *testing.T, store archive.Store, length time.Duration, offsets []time.Duration) *catalog.Catalog {
	generator, err := savedshow.New(synthetic.Options{Channel: "long", VideoBitrates: []int{2_500_000}, AudioBitrate: 64_000, KeyframeInterval: 2 * time.Second, StartTime: time.Now().Add(-24 * time.Hour)})
	require.NoError(t, err)
	shows, slots, archivedCount := catalog.New(0), map[media.PartKey]replay.Slot{}, 0
	put := func(name string, content []byte) {
		_, err := store.Put(t.Context(), "long/"+shows.GetLatest().ID+"/"+name, replay.GetContentType(name), content, "")
		require.NoError(t, err)
	}
	for index := range uint64(length / savedshow.PartDuration) {
		record, parts := generator.Next()
		record.Entry.EndOfShow = record.Entry.End() == length
		for _, part := range append(parts, media.Part{PartKey: media.PartKey{Channel: "long", Index: index}, Payload: record.Encode()}) {
			slots[part.PartKey] = replay.Slot{Payload: part.Payload}
			part.Index -= 60
			delete(slots, part.PartKey)
		}
		require.NoError(t, shows.AddRecord(record, catalog.Rules{}))
		for show := shows.GetLatest(); archivedCount < show.CountSettledSegments(); archivedCount++ {
			plan := show.PlanSegment(show.Timeline.FirstNumber + archivedCount)
			if show.MarkArchived(plan, 0, nil); !slices.ContainsFunc(offsets, func(offset time.Duration) bool {
				return plan.End-plan.Origin >= offset && plan.Start-plan.Origin < offset+40*time.Second
			}) {
				continue
			}
			input, err := replay.LoadAll(t.Context(), func(_ context.Context, keys []media.PartKey) (read []replay.Slot) {
				for _, key := range keys {
					read = append(read, slots[key])
				}
				return read
			}, "long", plan)
			require.NoError(t, err)
			segment, _, err := input.BuildSegment(nil, media.TrackVideo0)
			require.NoError(t, err)
			put(replay.FormatSegmentName(media.TrackVideo0, plan.Number), segment)
		}
	}
	listing := replay.Listing{Channel: "long", Show: shows.GetLatest(), SegmentCount: archivedCount}
	description, err := listing.BuildDescription()
	require.NoError(t, err)
	put(replay.DescriptionName, description)
	put(replay.MultivariantName, listing.BuildMultivariant())
	put(replay.FormatPlaylistName(media.TrackVideo0), listing.BuildPlaylist(media.TrackVideo0))
	readHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	before := readHeap()
	listing.Show.ArchivedRevision, listing.Show.NotifiedRevision = listing.Show.Revision, listing.Show.Revision
	require.True(t, shows.CloseArchived(time.Now()))
	t.Logf("the timeline of %s had %d KiB of heap", length, (before-readHeap())>>10)
	return shows
}

// TestSeekInATwoHourShow reports the time from a seek on the watch page until its picture. No cache has the segment, which is in MinIO.
func TestSeekInATwoHourShow(t *testing.T) {
	requireMeasure(t)
	archiveURL := startMinio(t, requireProgram(t, "minio")).archiveURL
	store, err := archive.Open(archiveURL)
	require.NoError(t, err)
	random, offsets := rand.New(rand.NewPCG(1, 1)), []time.Duration{0}
	for _, step := range random.Perm(20) {
		offsets = append(offsets, time.Duration(step+1)*340*time.Second+time.Duration(random.Int64N(int64(time.Minute))))
	}
	shows := writeLongShow(t, store, 2*time.Hour, offsets)
	running := startCluster(t, launcher.Options{Archive: archiveURL})
	createChannel(t, running, "long", "east")
	for _, node := range running.WithRole(cluster.RoleRegional) {
		content, err := json.Marshal(shows)
		require.NoError(t, err)
		require.NoError(t, statefile.Write(filepath.Join(node.DataDirectory, "shows", "long.0.v1.json.gz"), map[string]any{"channel": "long", "catalog": json.RawMessage(content)}))
		require.NoError(t, running.Restart(t.Context(), node.Name, launcher.DiskIntact))
		require.NoError(t, running.WaitUntilReady(t.Context(), node.Name))
	}
	show := waitForShows(t, running, "long", hasOneEndedShow)[0]
	tab := startBrowserWithScript(t, onlineScript)
	for position, site := range []string{"east-1", "west-1"} {
		tab.run(chromedp.Navigate(running.InSite(site)[0].HTTPURL + "/watch/long?show=" + show.ID))
		tab.waitUntilTrue("video.currentTime > 1 && video.duration > 7199")
		var delays []float64
		for _, offset := range offsets[1+10*position:][:10] {
			time.Sleep(3 * time.Second)
			evaluate[float64](tab, fmt.Sprintf(`globalThis.seekDelay = 0; {
				const start = performance.now();
				const onFrame = (now, {mediaTime}) => Math.abs(mediaTime - %f) < 1 ? seekDelay = now - start : video.requestVideoFrameCallback(onFrame);
				video.requestVideoFrameCallback(onFrame);
			} video.currentTime = %[1]f`, offset.Seconds()))
			tab.waitUntilTrue("seekDelay")
			delays = append(delays, evaluate[float64](tab, "seekDelay"))
		}
		t.Logf("%s: %.0f", site, delays)
		checkTarget(t, site+": median seek", findPercentile(delays, 50), 500)
		checkTarget(t, site+": slowest seek", slices.Max(delays), 500)
	}
}

package e2e

import (
	"bufio"
	"cmp"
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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// clipSeconds is the length of the clips that the tests publish.
const clipSeconds = 8

// encodeClip returns the path of an FLV file with a test pattern and a tone.
// The pattern has no two equal frames. options follow the defaults and override them.
func encodeClip(t *testing.T, frameRate string, options ...string) string {
	path := filepath.Join(t.TempDir(), "clip.flv")
	arguments := strings.Fields(fmt.Sprintf("-f lavfi -i testsrc2=size=192x108:rate=%s -f lavfi -i sine=sample_rate=48000 -t %d "+
		"-c:v libx264 -preset ultrafast -threads 1 -pix_fmt yuv420p -g 30 -c:a aac -aac_coder fast -b:a 48k", frameRate, clipSeconds))
	runFFmpeg(t, slices.Concat(arguments, options, []string{path})...)
	return path
}

// publishClip sends clip in real time, without encoding it again.
func publishClip(t *testing.T, clip, url string, options ...string) {
	runFFmpeg(t, slices.Concat([]string{"-re", "-i", clip, "-c", "copy", "-max_interleave_delta", "50000"}, options,
		[]string{"-flvflags", "no_duration_filesize", "-f", "flv", url})...)
}

// requireRecordingHasClip checks that the recording decodes to each of the clip's pictures once, in order.
func requireRecordingHasClip(t *testing.T, running *launcher.Cluster, channel, clip string) {
	t.Helper()
	expected, expectedAudioCount := decodeFrames(t, clip)
	recorded, audioCount := decodeFrames(t, downloadRecording(t, running, channel, ""))
	recorded = slices.DeleteFunc(recorded, func(checksum string) bool { return !slices.Contains(expected, checksum) })
	assert.Equal(t, expected, recorded)
	assert.GreaterOrEqual(t, audioCount, expectedAudioCount)
}

func startIngestCluster(t *testing.T) *launcher.Cluster {
	requireProgram(t, "ffmpeg")
	return startCluster(t, launcher.Options{ConfigureNode: func(_ cluster.Node, node *config.Node) { node.ReconnectWindow = 4 * time.Second }})
}

func findRegionalNode(running *launcher.Cluster, region string) launcher.Node {
	nodes := running.WithRole(cluster.RoleRegional)
	return nodes[slices.IndexFunc(nodes, func(node launcher.Node) bool { return node.Region == region })]
}

func formatStreamURL(baseURL string, channel launcher.Channel) string {
	return baseURL + "/live/" + channel.ID + "?key=" + channel.StreamKey
}

func waitForPlaylist(t *testing.T, playlistURL string) {
	t.Helper()
	waitForStatus(t, 15*time.Second, playlistURL, http.StatusOK)
}

func TestFFmpegPublishesByRTMPSAndPlaysInAnotherRegion(t *testing.T) {
	running := startIngestCluster(t)
	channel, clip := createChannel(t, running, "ch0", "east"), encodeClip(t, "30")
	edgeURL := running.InSite("west-1")[0].HTTPURL
	stopObserving := observeTracks(t, edgeURL, channel.ID, "audio", "v0")
	var publishing sync.WaitGroup
	defer publishing.Wait()
	publishing.Go(func() {
		publishClip(t, clip, formatStreamURL(findRegionalNode(running, "north").RTMPSURL, channel), "-tls_verify", "1", "-ca_file", running.CAFile)
	})

	playlistURL := edgeURL + "/live/ch0/index.m3u8"
	waitForPlaylist(t, playlistURL)
	var playing sync.WaitGroup
	var played []string
	var playedAudioCount int
	playing.Go(func() {
		played, playedAudioCount = decodeFrames(t, playlistURL, "-map", "0:v:0", "-map", "0:a:0", "-t", "3")
	})
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/ch0/events", map[string]any{"id": "bid-1", "type": "bid", "data": 5}, nil))
	waitUntil(t, 3*time.Second, func() error {
		if _, text := fetchURL(t, edgeURL+"/live/ch0/audio/playlist.m3u8"); !strings.Contains(text, `#EXT-X-DATERANGE:ID="bid-1"`) {
			return fmt.Errorf("the playlist has no event:\n%s", text)
		}
		return nil
	})
	playing.Wait()

	expected, _ := decodeFrames(t, clip)
	require.GreaterOrEqual(t, len(played), 85)
	assert.Contains(t, strings.Join(expected, " "), strings.Join(played, " "), "the played pictures are consecutive pictures of the clip")
	assert.GreaterOrEqual(t, playedAudioCount, 130)
	for track, observer := range stopObserving() {
		assert.True(t, observer.hasEnded, "playlist of track %s has EXT-X-ENDLIST", track)
		assert.Zero(t, observer.countDiscontinuities())
	}
	requireRecordingHasClip(t, running, channel.ID, clip)
}

func TestEncoderVariantsAreServedWithoutLoss(t *testing.T) {
	running := startIngestCluster(t)
	variants := []struct {
		name, frameRate, encodeOptions, publishOptions, tracks string
		clip                                                   string
	}{
		{name: "b-frames-29-97", frameRate: "30000/1001", encodeOptions: "-preset veryfast -profile:v high -x264-params bframes=3:b-adapt=0"},
		{name: "24-fps-44100-hz", frameRate: "24", encodeOptions: "-ar 44100 -g 250"},
		{name: "irregular-keyframes", frameRate: "60", encodeOptions: "-g 999 -force_key_frames 0,0.9,1,1.02,4.3,5.5 -x264-params slices=6"},
		{name: "timestamp-wrap", publishOptions: "-output_ts_offset 2147480"},
		{name: "extended-timestamp", publishOptions: "-output_ts_offset 16774"},
		{name: "video-only", encodeOptions: "-an", tracks: "v0"},
		{name: "audio-only", encodeOptions: "-vn", tracks: "audio"},
	}
	for index, variant := range variants {
		variants[index].clip = encodeClip(t, cmp.Or(variant.frameRate, "30"), strings.Fields(variant.encodeOptions)...)
	}
	var publishing sync.WaitGroup
	for _, variant := range variants {
		channel := createChannel(t, running, variant.name, "east")
		stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, channel.ID, strings.Fields(cmp.Or(variant.tracks, "audio v0"))...)
		publishing.Go(func() {
			publishClip(t, variant.clip, channel.RTMPURLs[0], strings.Fields(variant.publishOptions)...)
			for track, observer := range stopObserving() {
				if assert.True(t, observer.hasEnded, "%s: playlist of track %s has EXT-X-ENDLIST", variant.name, track) {
					assert.Zero(t, observer.countDiscontinuities(), variant.name)
					assert.Greater(t, observer.countFrames(), 24*clipSeconds/2, variant.name)
				}
			}
		})
	}
	publishing.Wait()
	for _, variant := range variants {
		t.Run(variant.name, func(t *testing.T) { requireRecordingHasClip(t, running, variant.name, variant.clip) })
	}

	t.Run("mp3-audio", func(t *testing.T) {
		clip, channel := encodeClip(t, "30", "-c:a", "libmp3lame", "-ar", "44100"), createChannel(t, running, "mp3", "east")
		output, err := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-i", clip, "-c", "copy", "-f", "flv", channel.RTMPURLs[0]).CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(output), "audio codec MP3 is not supported")
	})
}

// TestMultitrackRTMPGivesOneRenditionForEachTrack uses the synthetic host, and
// also ffmpeg if it is version 8 or later. Earlier ones cannot write multitrack FLV.
func TestMultitrackRTMPGivesOneRenditionForEachTrack(t *testing.T) {
	running := startIngestCluster(t)
	requireRenditions := func(t *testing.T, channel string, widths ...string) {
		for rendition, width := range widths {
			recording := downloadRecording(t, running, channel, fmt.Sprint("?rendition=v", rendition))
			assert.Contains(t, runFFmpeg(t, "-i", recording, "-an", "-frames:v", "1", "-f", "framecrc", "-"), "#dimensions 0: "+width)
			pictures, _ := decodeFrames(t, recording)
			assert.GreaterOrEqual(t, len(pictures), 60)
		}
	}
	t.Run("synthetic", func(t *testing.T) {
		channel := createChannel(t, running, "synthetic", "east")
		runCommand(t, ".", getBinary(t), "publish", "--url", findRegionalNode(running, "east").RTMPURL, "--channel", channel.ID, "--key", channel.StreamKey,
			"--video-kbps", "600,300,50", "--duration", "5s")
		requireRenditions(t, channel.ID, "", "", "16x16")
	})
	t.Run("ffmpeg", func(t *testing.T) {
		if err := exec.Command("ffmpeg", strings.Fields("-nostdin -f lavfi -i testsrc2 -map 0 -map 0 -t 0.1 -c:v libx264 -f flv -y "+os.DevNull)...).Run(); err != nil {
			t.Skip("this ffmpeg cannot write multitrack FLV")
		}
		channel := createChannel(t, running, "ffmpeg", "east")
		clip := encodeClip(t, "30", "-t", "3", "-map", "0", "-map", "0", "-map", "0", "-map", "1", "-s:v:0", "96x54", "-s:v:1", "320x180")
		publishClip(t, clip, channel.RTMPURLs[0], "-map", "0")
		requireRenditions(t, channel.ID, "320x180", "192x108", "96x54")
	})
}

// startGateway runs `livedge publish --listen` until the test ends, and returns its base URL.
func startGateway(t *testing.T, running *launcher.Cluster, node launcher.Node) string {
	gateway := exec.CommandContext(t.Context(), getBinary(t), "publish", "--listen", "127.0.0.1:0", "--url", node.PublishURL, "--ca-file", running.CAFile)
	output, err := gateway.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The error reports the kill.
	banner, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	gatewayURL, _, _ := strings.Cut(strings.TrimPrefix(banner, "Publish to "), "/live/")
	return gatewayURL
}

func TestGatewayLosesNoFrameWhenTheOriginFailsSilently(t *testing.T) {
	running := startIngestCluster(t)
	channel, clip, origin := createChannel(t, running, "ch0", "east"), encodeClip(t, "30"), findRegionalNode(running, "east")
	gatewayURL := startGateway(t, running, origin)
	edgeURL := running.InSite("west-1")[0].HTTPURL
	stopObserving := observeTracks(t, edgeURL, channel.ID, "audio")
	var publishing sync.WaitGroup
	defer publishing.Wait()
	publishing.Go(func() { publishClip(t, clip, formatStreamURL(gatewayURL, channel)) })
	waitForPlaylist(t, edgeURL+"/live/ch0/audio/playlist.m3u8")
	require.NoError(t, running.Pause(t.Context(), origin.Name))

	audio := stopObserving()["audio"]
	require.True(t, audio.hasEnded)
	assert.Zero(t, audio.countDiscontinuities())
	require.NoError(t, running.Resume(t.Context(), origin.Name))
	requireRecordingHasClip(t, running, channel.ID, clip)
}

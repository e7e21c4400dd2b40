package e2e

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	defectiveVideoLag   = 800 * time.Millisecond
	defectiveVideoCount = 180
	defectiveAudioCount = 282
)

type scheduledPacket struct {
	rtmp.Packet
	sendAt time.Duration
}

// generateDefectivePackets returns 6 s with start codes and lag in the video, ADTS
// without a sequence header in bursts of six frames, and one message that is no frame.
func generateDefectivePackets(t *testing.T, channel string) []scheduledPacket {
	source, err := synthetic.NewSource(synthetic.Options{Channel: channel, VideoBitrates: []int{250_000}, AudioBitrate: 48_000, StartTime: time.Now()})
	require.NoError(t, err)
	packets := []scheduledPacket{
		{Packet: rtmp.Packet{IsVideo: true, IsConfig: true, Data: source.Configs()[1].Data}},
		{rtmp.Packet{IsVideo: true, Timestamp: 2000, Data: []byte("not a frame")}, 2*time.Second + defectiveVideoLag},
	}
	for source.NextTime() < 6*time.Second {
		frame := source.Next()
		packet := scheduledPacket{rtmp.Packet{IsVideo: frame.Track.IsVideo(), Keyframe: frame.Keyframe}, frame.Time}
		if packet.IsVideo {
			startCode := []byte{0, 0, 0, 1}
			packet.Timestamp, packet.sendAt = uint32(frame.Time.Milliseconds()), frame.Time+defectiveVideoLag
			packet.Data = append(startCode, bytes.Join(slices.Collect(bitstream.NALUnits(frame.Data)), startCode)...)
		} else {
			packet.sendAt = time.Duration(frame.Index/6*6+5) * 1024 * time.Second / 48000
			packet.Timestamp = uint32(packet.sendAt.Milliseconds())
			packet.Data, err = mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 1, AU: frame.Data}}.Marshal()
			require.NoError(t, err)
		}
		packets = append(packets, packet)
	}
	slices.SortStableFunc(packets, func(a, b scheduledPacket) int { return cmp.Compare(a.sendAt, b.sendAt) })
	return packets
}

func checkDefectiveStream(t *testing.T, running *launcher.Cluster, channel launcher.Channel, baseURL string) {
	stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, channel.ID, "v0")
	conn, err := net.Dial("tcp", strings.TrimPrefix(baseURL, "rtmp://"))
	require.NoError(t, err)
	defer conn.Close()
	encoder, err := rtmp.NewClient(conn, channel.ID, channel.StreamKey)
	require.NoError(t, err)
	startedAt := time.Now()
	for _, packet := range generateDefectivePackets(t, channel.ID) {
		time.Sleep(time.Until(startedAt.Add(packet.sendAt)))
		require.NoError(t, encoder.WritePacket(packet.Packet))
	}
	var status ingest.ShowStatus
	require.NoError(t, running.CallAPI(t.Context(), http.MethodGet, "/v1/channels/"+channel.ID+"/show", nil, &status))
	require.Len(t, status.Tracks, 2)
	assert.InDelta(t, defectiveVideoLag.Milliseconds(), status.Tracks[1].LagMilliseconds, 100)
	// Closing with unread input would reset the connection.
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	_, _ = io.Copy(io.Discard, conn)

	live := stopObserving()["v0"]
	assert.Zero(t, live.countDiscontinuities())
	assert.GreaterOrEqual(t, live.countFrames(), defectiveVideoCount*2/3, "the observer joins within 2 s")
	pictures, audioCount := decodeFrames(t, downloadRecording(t, running, channel.ID, ""))
	assert.Len(t, pictures, defectiveVideoCount)
	assert.InDelta(t, defectiveAudioCount, audioCount, 1, "silence may complete the last part")
}

// TestDefectiveEncodersOnOneCluster repeats on a cluster a sample of the cases of internal/ingest/gateway.
func TestDefectiveEncodersOnOneCluster(t *testing.T) {
	running := startIngestCluster(t)
	origin, edgeURL := findRegionalNode(running, "east"), running.InSite("west-1")[0].HTTPURL
	// watchClip expects the watch page, opened 2 s into the clip, to show frameCount pictures of its size.
	watchClip := func(t *testing.T, channel launcher.Channel, clip string, frameCount int) {
		tab := startBrowser(t)
		var publishing sync.WaitGroup
		defer publishing.Wait()
		publishing.Go(func() { publishClip(t, clip, channel.RTMPURLs[0]) })
		waitForPlaylist(t, edgeURL+"/live/"+channel.ID+"/v0/playlist.m3u8")
		time.Sleep(2 * time.Second)
		tab.run(chromedp.Navigate(edgeURL + "/watch/" + channel.ID))
		require.Eventually(t, func() bool {
			return evaluate[int](tab, `(video => video?.videoWidth === 192 ? video.getVideoPlaybackQuality().totalVideoFrames : 0)(document.querySelector("video"))`) >= frameCount
		}, 10*time.Second, 100*time.Millisecond)
		publishing.Wait()
		// The show's last part is saved within the reconnect window.
		observeTracks(t, edgeURL, channel.ID, "audio")()
		requireRecordingHasClip(t, running, channel.ID, clip)
	}
	var cases sync.WaitGroup
	for name, check := range map[string]func(*testing.T, launcher.Channel){
		"rtmp": func(t *testing.T, channel launcher.Channel) {
			checkDefectiveStream(t, running, channel, origin.RTMPURL)
		},
		"gateway": func(t *testing.T, channel launcher.Channel) {
			checkDefectiveStream(t, running, channel, startGateway(t, running, origin))
		},
		"intra-refresh": func(t *testing.T, channel launcher.Channel) {
			watchClip(t, channel, encodeClip(t, "30", "-x264-params", "intra-refresh=1"), 30)
		},
		"two-fps": func(t *testing.T, channel launcher.Channel) { watchClip(t, channel, encodeClip(t, "2", "-g", "4"), 8) },
	} {
		channel := createChannel(t, running, name, "east")
		cases.Go(func() { t.Run(name, func(t *testing.T) { check(t, channel) }) })
	}
	cases.Wait()
	_, metrics := fetchURL(t, origin.MetricsURL)
	assert.Contains(t, metrics, "livedge_ingest_media_defects_total{defect=\"malformed\"} 1\n")

	for name, rtmpURLs := range map[string][]string{"native": nil, "rtmp": {origin.RTMPURL}} {
		t.Run("bitrate-limit-"+name, func(t *testing.T) {
			show := startHost(t, running, createChannel(t, running, "bitrate-"+name, "east"), func(options *host.Options) {
				options.RTMPURLs, options.Source.VideoBitrates, options.Source.KeyframeSizeFactor = rtmpURLs, slices.Repeat([]int{50_000_000}, 5), 1
			})
			assert.ErrorContains(t, show.waitForRefusal(t), "exceeds the limit of 150 Mbit/s")
		})
	}
}

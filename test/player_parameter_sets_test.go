package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// encodedVideo is one second of H.264 at 30 frames a second, without in-band parameter sets.
type encodedVideo struct {
	*codecs.H264
	samples []*fmp4.Sample
}

func encodeVideo(t *testing.T, options string) encodedVideo {
	path := filepath.Join(t.TempDir(), "video.mp4")
	runFFmpeg(t, append(strings.Fields("-f lavfi -i testsrc2=rate=30 -t 1 -c:v libx264 -preset veryfast -tune zerolatency -threads 1 -pix_fmt yuv420p -movflags empty_moov+default_base_moof+frag_keyframe "+options), path)...)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	var header fmp4.Init
	var parts fmp4.Parts
	require.NoError(t, header.Unmarshal(bytes.NewReader(file)))
	require.NoError(t, parts.Unmarshal(file))
	return encodedVideo{header.Tracks[0].Codec.(*codecs.H264), parts[0].Tracks[0].Samples}
}

// encodeAVCConfig returns an AVCDecoderConfigurationRecord with any number of parameter sets.
func encodeAVCConfig(sequenceSets, pictureSets [][]byte) []byte {
	record := slices.Concat([]byte{1}, sequenceSets[0][1:4], []byte{0xff})
	for position, sets := range [][][]byte{sequenceSets, pictureSets} {
		record = append(record, [2]byte{0xe0, 0}[position]|byte(len(sets)))
		for _, set := range sets {
			record = append(binary.BigEndian.AppendUint16(record, uint16(len(set))), set...)
		}
	}
	return record
}

// startNativePublisher returns a publisher that is closed when the test ends.
func startNativePublisher(t *testing.T, running *launcher.Cluster, channel launcher.Channel) *client.Publisher {
	tlsConfig, err := running.LoadTLSConfig()
	require.NoError(t, err)
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: []string{running.WithRole(cluster.RoleRegional)[0].PublishURL}, Channel: channel.ID, StreamKey: channel.StreamKey,
		TLSConfig: tlsConfig, Dial: emulator.NewHostDialer(running.ProxyAddress, "east"),
	})
	require.NoError(t, err)
	t.Cleanup(publisher.Close)
	return publisher
}

// publishVideoLoop repeats video by the native protocol, with config, until the test ends.
func publishVideoLoop(t *testing.T, running *launcher.Cluster, channel launcher.Channel, config []byte, video encodedVideo) {
	publisher := startNativePublisher(t, running, channel)
	require.NoError(t, publisher.Configure(client.TrackConfig{Track: client.VideoTrack(0), Data: config}))
	go func() {
		var err error
		start := time.Now()
		for index := 0; err == nil; index++ {
			decodeTime, sample := time.Duration(index)*time.Second/30, video.samples[index%len(video.samples)]
			time.Sleep(time.Until(start.Add(decodeTime)))
			err = publisher.WriteFrame(client.HostFrame{
				Track: client.VideoTrack(0), DecodeTime: decodeTime, CaptureTime: start.Add(decodeTime), Keyframe: index%len(video.samples) == 0, Data: bytes.Clone(sample.Payload),
			})
		}
	}()
}

func TestPlayerShowsANativeHostWithAnOutdatedSequenceSet(t *testing.T) {
	outdated := encodeVideo(t, "-s 160x90 -profile:v baseline")
	for name, options := range map[string]string{"the same identifier": "", "another identifier": "-x264-params sps-id=1"} {
		t.Run(name, func(t *testing.T) {
			running, channel := startSingleSite(t)
			current := encodeVideo(t, "-s 320x180 "+options)
			publishVideoLoop(t, running, channel, encodeAVCConfig([][]byte{outdated.SPS, current.SPS}, [][]byte{current.PPS}), current)
			waitForPlaylist(t, running.InSite("west-1")[0].HTTPURL+"/live/show/index.m3u8")
			tab := openLibraryPage(t, running, "push")
			waitUntil(t, 30*time.Second, func() error {
				shown := evaluate[[]int](tab, `[video.videoWidth, video.getVideoPlaybackQuality().totalVideoFrames]`)
				if shown[0] != 320 || shown[1] < 45 {
					return fmt.Errorf("the width and the frame count are %v, expected 320 and at least 45", shown)
				}
				return nil
			})
		})
	}
}

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// startLossyRelay forwards the datagrams of one client to destination and back. It delays each by delay,
// and drops the fraction loss of them for lossDuration. It returns its address.
func startLossyRelay(t *testing.T, destination string, delay, lossDuration time.Duration, loss float64) string {
	lossEndsAt := time.Now().Add(lossDuration)
	clientSide, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	serverSide, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	serverAddress, err := net.ResolveUDPAddr("udp", destination)
	require.NoError(t, err)
	type datagram struct {
		data  []byte
		dueAt time.Time
	}
	var workers sync.WaitGroup
	var addresses [2]atomic.Value
	addresses[1].Store(serverAddress)
	sockets := [2]net.PacketConn{clientSide, serverSide}
	for side := range sockets {
		delayed, random := make(chan datagram, 4096), rand.New(rand.NewPCG(1, uint64(side)))
		workers.Go(func() {
			defer close(delayed)
			for {
				buffer := make([]byte, 1500)
				size, sender, err := sockets[side].ReadFrom(buffer)
				if err != nil {
					return
				} else if addresses[side].Store(sender); random.Float64() >= loss || time.Now().After(lossEndsAt) {
					delayed <- datagram{buffer[:size], time.Now().Add(delay)}
				}
			}
		})
		workers.Go(func() {
			for next := range delayed {
				time.Sleep(time.Until(next.dueAt))
				_, _ = sockets[1-side].WriteTo(next.data, addresses[1-side].Load().(net.Addr)) // A failure is a further loss.
			}
		})
	}
	t.Cleanup(func() {
		clientSide.Close()
		serverSide.Close()
		workers.Wait()
	})
	return clientSide.LocalAddr().String()
}

func TestFFmpegLosesNoFrameOverSRT(t *testing.T) {
	running := startIngestCluster(t)
	variants := []struct {
		name, encodeOptions, publishOptions, tracks string
		loss                                        float64
	}{
		{name: "defaults", tracks: "audio v0"},
		{name: "five-percent-loss", encodeOptions: "-b:v 1M", publishOptions: "-pes_payload_size 0", tracks: "audio v0", loss: 0.05},
		{name: "b-frames-and-wrap", encodeOptions: "-preset veryfast -ar 44100", publishOptions: "-output_ts_offset 95439", tracks: "audio v0"},
		{name: "audio-only", encodeOptions: "-vn", tracks: "audio"},
	}
	clips := map[string]string{}
	for _, variant := range variants {
		clips[variant.name] = encodeClip(t, "30", strings.Fields(variant.encodeOptions)...)
	}
	var publishing sync.WaitGroup
	for _, variant := range variants {
		channel := createChannel(t, running, variant.name, "east")
		target, err := url.Parse(channel.SRTURLs[0])
		require.NoError(t, err)
		if variant.loss > 0 {
			// The loss ends before the clip does, because an SRT receiver cannot detect that the last datagram is missing.
			target.Host = startLossyRelay(t, target.Host, 10*time.Millisecond, (clipSeconds-1)*time.Second, variant.loss)
		}
		stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, channel.ID, strings.Fields(variant.tracks)...)
		publishing.Go(func() {
			runFFmpeg(t, slices.Concat([]string{"-re", "-i", clips[variant.name], "-c", "copy"}, strings.Fields(variant.publishOptions), []string{"-f", "mpegts", target.String()})...)
			for track, observer := range stopObserving() {
				if assert.True(t, observer.hasEnded, "%s: playlist of track %s has EXT-X-ENDLIST", variant.name, track) {
					assert.Zero(t, observer.countDiscontinuities(), variant.name)
					assert.Greater(t, observer.countFrames(), 30*(clipSeconds-2), "%s: live frames of track %s", variant.name, track)
				}
			}
		})
	}
	publishing.Wait()
	for name, clip := range clips {
		t.Run(name, func(t *testing.T) { requireRecordingHasClip(t, running, name, clip) })
	}
}

func TestSRTOrdersRenditionsBySizeAndRefusesAWrongKey(t *testing.T) {
	running := startIngestCluster(t)
	channel, small, large := createChannel(t, running, "ch0", "east"), encodeClip(t, "30", "-t", "3"), encodeClip(t, "30", "-t", "3", "-s", "384x216")
	wrongURL := strings.Replace(channel.SRTURLs[0], channel.StreamKey, strings.ToLower(channel.StreamKey)+"x", 1)
	output, err := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-i", small, "-c", "copy", "-f", "mpegts", wrongURL).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "Connection to srt://")

	stopObserving := observeTracks(t, running.InSite("west-1")[0].HTTPURL, channel.ID, "v0", "v1")
	runFFmpeg(t, "-re", "-i", small, "-re", "-i", large, "-map", "0", "-map", "1:v", "-c", "copy", "-f", "mpegts", channel.SRTURLs[1])
	stopObserving()
	for rendition, clip := range map[string]string{"v0": large, "v1": small} {
		expected, _ := decodeFrames(t, clip)
		recorded, _ := decodeFrames(t, downloadRecording(t, running, channel.ID, "?rendition="+rendition))
		assert.Equal(t, expected, slices.DeleteFunc(recorded, func(checksum string) bool { return !slices.Contains(expected, checksum) }), rendition)
	}
}

func TestRenditionThatStartsLateIsOrderedBySize(t *testing.T) {
	running := startIngestCluster(t)
	channel, small, large := createChannel(t, running, "ch0", "east"), encodeClip(t, "30", "-t", "5"), encodeClip(t, "30", "-t", "3", "-s", "384x216")
	runFFmpeg(t, "-re", "-i", small, "-itsoffset", "2", "-i", large, "-map", "0", "-map", "1:v", "-c", "copy", "-f", "mpegts", channel.SRTURLs[0])
	var show struct{ Tracks []struct{ Width int } }
	require.NoError(t, running.CallAPI(t.Context(), http.MethodGet, "/v1/channels/ch0/show", nil, &show))
	require.Equal(t, []struct{ Width int }{{0}, {384}, {192}}, show.Tracks)
}

func TestRenditionThatStartsBetweenKeyframesIsRecordedWhole(t *testing.T) {
	running := startIngestCluster(t)
	channel, small, large := createChannel(t, running, "ch0", "east"), encodeClip(t, "30", "-t", "5"), encodeClip(t, "30", "-t", "3.5", "-s", "384x216")
	runFFmpeg(t, "-re", "-i", small, "-itsoffset", "1.5", "-i", large, "-map", "0", "-map", "1:v", "-c", "copy", "-f", "mpegts", channel.SRTURLs[0])
	newAPIClient(t, running).waitForShowState("ch0", "ended")
	var recorded []string
	for _, rendition := range []string{"v0", "v1", "v4"} {
		checksums, _ := decodeFrames(t, downloadRecording(t, running, "ch0", "?rendition="+rendition), "-autoscale", "0")
		recorded = append(recorded, checksums...)
	}
	for _, clip := range []string{small, large} {
		expected, _ := decodeFrames(t, clip)
		assert.Empty(t, slices.DeleteFunc(expected, func(checksum string) bool { return slices.Contains(recorded, checksum) }), "pictures that no recording has")
	}
}

func TestFifthRenditionThatStartsBetweenKeyframesIsRecordedWhole(t *testing.T) {
	running := startIngestCluster(t)
	channel := createChannel(t, running, "ch0", "east")
	var clips []string
	inputs, maps := []string{"-re"}, []string{"-map", "0:a"}
	for number, size := range []string{"192x108", "160x90", "128x72", "96x54", "224x126"} {
		duration, offset := "5", "0"
		if number == media.MaxRenditions-1 {
			duration, offset = "3.5", "1.5"
		}
		clips = append(clips, encodeClip(t, "30", "-t", duration, "-s", size))
		inputs, maps = append(inputs, "-itsoffset", offset, "-i", clips[number]), append(maps, "-map", fmt.Sprint(number, ":v"))
	}
	runFFmpeg(t, slices.Concat(inputs, maps, []string{"-c", "copy", "-f", "mpegts", channel.SRTURLs[0]})...)
	newAPIClient(t, running).waitForShowState("ch0", "ended")
	var recorded, lastChecksums []string
	for rank := range media.MaxRenditions {
		checksums, _ := decodeFrames(t, downloadRecording(t, running, "ch0", "?rendition="+media.VideoTrack(rank).String()), "-autoscale", "0")
		recorded, lastChecksums = append(recorded, checksums...), append(lastChecksums, checksums[len(checksums)-1])
	}
	for number, clip := range clips {
		expected, _ := decodeFrames(t, clip)
		assert.Equal(t, expected[len(expected)-1], lastChecksums[(number+1)%media.MaxRenditions], "the last picture of rendition %d is at its rank", number)
		assert.Empty(t, slices.DeleteFunc(expected, func(checksum string) bool { return slices.Contains(recorded, checksum) }), "pictures of rendition %d that no recording has", number)
	}
}

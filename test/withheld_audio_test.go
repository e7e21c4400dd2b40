package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
)

// WHIP's converter writes the last frames before a pause in this way.
func TestAudioThatIsOnlyRecordedKeepsItsPositionBeforeAPause(t *testing.T) {
	const pauseIndex, resumeIndex, withheldCount = 70, 140, 3
	path := filepath.Join(t.TempDir(), "audio.aac")
	runFFmpeg(t, append(strings.Fields("-f lavfi -i anoisesrc=sample_rate=48000:duration=4:seed=1 -c:a aac -aac_coder fast"), path)...)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	var packets mpeg4audio.ADTSPackets
	require.NoError(t, packets.Unmarshal(file))
	running := startIngestCluster(t)
	publisher, video := startNativePublisher(t, running, createChannel(t, running, "ch0", "east")), encodeVideo(t, "-s 160x90")
	require.NoError(t, publisher.Configure(client.TrackConfig{Track: client.TrackAudio, Data: []byte{0x11, 0x88}}))
	require.NoError(t, publisher.Configure(client.TrackConfig{Track: client.VideoTrack(0), Data: encodeAVCConfig([][]byte{video.SPS}, [][]byte{video.PPS})}))
	var withheld []client.HostFrame
	var expected [][]byte
	start := time.Now()
	for index, packet := range packets {
		decodeTime := media.TicksToDuration(int64(index)*media.AudioFrameSamples, 48000)
		time.Sleep(time.Until(start.Add(decodeTime)))
		frame := client.HostFrame{Track: client.VideoTrack(0), DecodeTime: decodeTime, CaptureTime: start.Add(decodeTime)}
		frame.Keyframe, frame.Data = index%len(video.samples) == 0, video.samples[index%len(video.samples)].Payload
		require.NoError(t, publisher.WriteFrame(frame))
		frame.Track, frame.Keyframe, frame.Data = client.TrackAudio, true, packet.AU
		switch {
		case index < pauseIndex-withheldCount || index >= resumeIndex:
			for ; len(withheld) > 0; withheld = withheld[1:] {
				require.NoError(t, publisher.RecordFrame(withheld[0], client.TrackConfig{}))
			}
			require.NoError(t, publisher.WriteFrame(frame))
		case index < pauseIndex:
			withheld = append(withheld, frame)
		default:
			continue
		}
		expected = append(expected, packet.AU)
	}
	require.NoError(t, publisher.Finish(t.Context(), true))
	runFFmpeg(t, "-y", "-i", downloadRecording(t, running, "ch0", ""), "-vn", "-c:a", "copy", path)
	file, err = os.ReadFile(path)
	require.NoError(t, err)
	for index, frame := range expected {
		position := bytes.Index(file, frame)
		require.GreaterOrEqual(t, position, 0, "the recording lacks audio frame %d after its predecessor", index)
		file = file[position+len(frame):]
	}
}

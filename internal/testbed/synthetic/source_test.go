package synthetic

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

var testOptions = Options{
	Channel: "ch0", VideoBitrates: []int{2_500_000, 500_000, 20_000}, AudioBitrate: 64_000,
	StartTime: time.Date(2027, 1, 2, 12, 34, 56, 0, time.UTC),
}

func generateFrames(t *testing.T, duration time.Duration) (*Source, map[media.Track][]Frame) {
	source, err := NewSource(testOptions)
	require.NoError(t, err)
	frames := map[media.Track][]Frame{}
	for source.NextTime() < duration {
		frame := source.Next()
		frames[frame.Track] = append(frames[frame.Track], frame)
	}
	return source, frames
}

func TestFramesCarryStampsAndMeetBitrate(t *testing.T) {
	source, frames := generateFrames(t, 4*time.Second)
	for _, config := range source.Configs() {
		var content, compressed bytes.Buffer
		for index, frame := range frames[config.Track] {
			read := ReadVideoStamp
			if config.Track == media.TrackAudio {
				read = ReadAudioStamp
			}
			stamp, found := read(frame.Data)
			require.True(t, found)
			require.Equal(t, "ch0", string(stamp.Channel))
			require.Equal(t, config.Track, stamp.Track)
			require.Equal(t, uint64(index), stamp.Index)
			require.WithinDuration(t, frame.CaptureTime, stamp.CaptureTime, time.Microsecond)
			content.Write(frame.Data)
		}
		require.InEpsilon(t, config.Bitrate, content.Len()*8/4, 0.02, "track %s", config.Track)
		if config.Track == media.TrackVideo0 {
			compressor := gzip.NewWriter(&compressed)
			_, err := compressor.Write(content.Bytes())
			require.NoError(t, err)
			require.NoError(t, compressor.Close())
			require.Greater(t, compressed.Len(), content.Len()*9/10)
		}
	}
}

func decodeWithFFmpeg(t *testing.T, config media.TrackConfig, payloads [][]byte, outputOptions ...string) []byte {
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") == "" {
		t.Skip("ffmpeg is not installed")
	}
	file, err := fmp4.EncodeInit(config)
	require.NoError(t, err)
	for index, payload := range payloads {
		part, err := fmp4.EncodePart(uint64(index), payload)
		require.NoError(t, err)
		file = append(file, part...)
	}
	var stderr bytes.Buffer
	command := exec.Command("ffmpeg", append(append([]string{"-v", "warning", "-i", "-"}, outputOptions...), "-")...)
	command.Stdin, command.Stderr = bytes.NewReader(file), &stderr
	output, err := command.Output()
	require.NoError(t, err, stderr.String())
	require.Empty(t, stderr.String())
	return output
}

func encodePayload(frames []Frame, frameTicks int64) (payload []byte) {
	for _, frame := range frames {
		payload = media.Frame{DecodeTime: int64(frame.Index) * frameTicks, Duration: frameTicks, Keyframe: frame.Keyframe, Data: frame.Data}.AppendTo(payload)
	}
	return payload
}

func TestDecodedPictureShowsCaptureTimeAroundSlate(t *testing.T) {
	const width, height = 320, 180
	source, frames := generateFrames(t, 2*time.Second)
	video := frames[media.VideoTrack(1)]
	slate := filler.SlatePayload(&media.IndexEntry{Start: 800 * time.Millisecond, Duration: 200 * time.Millisecond}, media.TrackSlate)
	pictures := decodeWithFFmpeg(t, source.Configs()[2], [][]byte{encodePayload(video[:24], 3000), slate, encodePayload(video[30:], 3000)},
		"-f", "rawvideo", "-pix_fmt", "gray")
	require.Len(t, pictures, 60*width*height)
	for index, frame := range video {
		var code uint32
		for bit := range 32 {
			x, y := bit/16*16+bit%4*4+2, bit%16/4*4+2
			code = code<<1 | uint32(pictures[index*width*height+y*width+x]/192)
		}
		expected := uint32(frame.CaptureTime.UnixMilli())
		if index >= 24 && index < 30 {
			expected = 0
		}
		require.Equal(t, expected, code, "frame %d", index)
	}
}

func TestDecodedAudioIsToneAndFillerIsSilent(t *testing.T) {
	source, frames := generateFrames(t, time.Second)
	audio, config := frames[media.TrackAudio][:20], source.Configs()[0]
	silence := filler.SilencePayload(media.TrackEntry{StartTicks: 20 * 1024, DurationTicks: 10 * 1024}, config)
	samples := decodeWithFFmpeg(t, config, [][]byte{encodePayload(audio, 1024), silence}, "-f", "s16le")
	require.Len(t, samples, 30*1024*2)
	findPeak := func(frameIndex int) (peak int16) {
		for offset := range 1024 {
			peak = max(peak, int16(binary.LittleEndian.Uint16(samples[(frameIndex*1024+offset)*2:])))
		}
		return peak
	}
	for frameIndex := 1; frameIndex < 20; frameIndex++ {
		require.Greater(t, findPeak(frameIndex), int16(500))
	}
	require.Zero(t, findPeak(25))

	for channelConfig, channelCount := range map[byte]int{2: 2, 6: 6} {
		config.Data = []byte{0x11, 0x80 | channelConfig<<3}
		silence = filler.SilencePayload(media.TrackEntry{DurationTicks: 10 * 1024}, config)
		require.Equal(t, make([]byte, 10*1024*2*channelCount), decodeWithFFmpeg(t, config, [][]byte{silence}, "-f", "s16le"))
	}
}

package opus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/oggreader"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
)

func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("ffmpeg is not installed")
	}
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-loglevel error "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

// encodeBeeps returns 6 s of 20 ms Opus packets, with a beep at 0.5 s after each second.
func encodeBeeps(t *testing.T) (packets [][]byte) {
	ogg := runFFmpeg(t, nil, `-f lavfi -i aevalsrc=between(mod(t\,1)\,0.5\,0.6)*0.8*sin(6283*t):s=48000:d=6 -c:a libopus -page_duration 20000 -f ogg -`)
	reader, _, err := oggreader.NewWith(bytes.NewReader(ogg))
	require.NoError(t, err)
	for {
		page, _, err := reader.ParseNextPage()
		if err != nil {
			return packets[1:] // The first page has the tags.
		}
		packets = append(packets, page)
	}
}

func TestSoundKeepsItsTimeThroughLossAndPauses(t *testing.T) {
	const firstTicks, packetSamples = 60 * SampleRate, SampleRate / 50
	packets, queue := encodeBeeps(t), source.NewQueue()
	converter, err := Start(queue)
	require.NoError(t, err)
	go func() {
		defer queue.Finish(io.EOF)
		defer converter.Close()
		for index, packet := range packets {
			// Some packets are lost in the second second, and the beep of the fourth is in a pause of 1.4 s.
			if isOmitted := index >= 55 && index < 62 || index >= 145 && index < 215; !isOmitted {
				_ = converter.WritePacket(firstTicks+int64(index)*packetSamples, packet) // A failure finishes queue.
			}
		}
	}()
	var adts []byte
	var frameTimes []time.Duration
	for {
		packet, err := queue.ReadPacket()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		adts, frameTimes = append(adts, packet.Data...), append(frameTimes, packet.DecodeTime-time.Minute)
	}

	pcm := runFFmpeg(t, adts, "-f aac -i - -ac 1 -f s16le -")
	var beepTimes []time.Duration
	for sample, loudSample := 0, -SampleRate; sample < len(pcm)/2; sample++ {
		if int16(binary.LittleEndian.Uint16(pcm[2*sample:])) > 8000 {
			if sample-loudSample > SampleRate/10 {
				beepTimes = append(beepTimes, frameTimes[sample/media.AudioFrameSamples]+media.TicksToDuration(int64(sample%media.AudioFrameSamples), SampleRate))
			}
			loudSample = sample
		}
	}
	require.InDeltaSlice(t, []time.Duration{500e6, 1500e6, 2500e6, 4500e6, 5500e6}, beepTimes, float64(time.Millisecond), "%v", beepTimes)
}

func TestMissingFFmpegIsNamed(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := Start(source.NewQueue())
	require.ErrorIs(t, err, ErrNoFFmpeg)
}

func TestConversionEndsWhenFFmpegExceedsItsMemory(t *testing.T) {
	runFFmpeg(t, nil, "-version")
	previous, queue := limits, source.NewQueue()
	limits.ResidentBytes = 1 << 20
	t.Cleanup(func() { limits = previous })
	converter, err := Start(queue)
	require.NoError(t, err)
	defer converter.Close()
	_, err = queue.ReadPacket()
	require.ErrorContains(t, err, "above its limit of 1 MiB")
}

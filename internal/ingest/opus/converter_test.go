package opus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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
func encodeBeeps(t *testing.T) [][]byte {
	return encodeOpus(t, `between(mod(t\,1)\,0.5\,0.6)*0.8*sin(6283*t):s=48000:d=6`)
}

// encodeOpus returns the packets of ffmpeg's aevalsrc with options, which last 20 ms by default.
func encodeOpus(t *testing.T, options string) (packets [][]byte) {
	ogg := runFFmpeg(t, nil, "-f lavfi -i aevalsrc="+options+" -c:a libopus -page_duration 2500 -f ogg -")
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

const firstTicks, packetSamples = 60 * SampleRate, SampleRate / 50

// decodeFrames reads queue to its end, and returns mono 16-bit samples and each frame's time after firstTicks.
func decodeFrames(t *testing.T, queue *source.Queue) (pcm []byte, frameTimes []time.Duration) {
	var adts []byte
	for {
		packet, err := queue.ReadPacket()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		adts, frameTimes = append(adts, packet.Data...), append(frameTimes, packet.DecodeTime-time.Minute)
	}
	return runFFmpeg(t, adts, "-f aac -i - -ac 1 -f s16le -"), frameTimes
}

// findBeepTimes converts packets, of which the nil ones are omitted. The converter is flushed before flushIndex.
func findBeepTimes(t *testing.T, packets [][]byte, flushIndex int) []time.Duration {
	queue := source.NewQueue()
	converter, err := Start(queue)
	require.NoError(t, err)
	go func() {
		defer queue.Finish(io.EOF)
		defer converter.Close()
		for index, packet := range packets {
			if index == flushIndex {
				_ = converter.Flush() // A failure finishes queue.
			}
			if packet != nil {
				_ = converter.WritePacket(firstTicks+int64(index)*packetSamples, packet) // A failure finishes queue.
			}
		}
	}()
	pcm, frameTimes := decodeFrames(t, queue)
	var beepTimes []time.Duration
	for sample, loudSample := 0, -SampleRate; sample < len(pcm)/2; sample++ {
		if int16(binary.LittleEndian.Uint16(pcm[2*sample:])) > 8000 {
			if sample-loudSample > SampleRate/10 {
				beepTimes = append(beepTimes, frameTimes[sample/media.AudioFrameSamples]+media.TicksToDuration(int64(sample%media.AudioFrameSamples), SampleRate))
			}
			loudSample = sample
		}
	}
	require.IsIncreasing(t, frameTimes)
	return beepTimes
}

func TestSoundKeepsItsTimeThroughLossAndPauses(t *testing.T) {
	// Some packets are lost in the second second, and the beep of the fourth is in a pause of 1.4 s.
	packets := encodeBeeps(t)
	clear(packets[55:62])
	clear(packets[145:215])
	beepTimes := findBeepTimes(t, packets, -1)
	require.InDeltaSlice(t, []time.Duration{500e6, 1500e6, 2500e6, 4500e6, 5500e6}, beepTimes, float64(time.Millisecond), "%v", beepTimes)
}

func TestSoundKeepsItsTimeThroughInvalidPacketsAndAFlush(t *testing.T) {
	valid := encodeBeeps(t)
	for seed := range uint64(8) {
		random, packets := rand.New(rand.NewPCG(seed, 0)), slices.Clone(valid)
		for index := range packets {
			// Each breaks a rule of RFC 6716, 3.4, and decodes to no sound. Some state a duration that they do not have.
			invalid := [][]byte{
				{}, {30<<3 | 1, 1, 2, 3}, {28<<3 | 1, 1}, {31<<3 | 1, 1}, {30<<3 | 2}, {30<<3 | 2, 200, 1}, {31<<3 | 3}, {31<<3 | 3, 0}, {30<<3 | 3, 2, 1},
				{30<<3 | 3, 0x42, 255}, {30<<3 | 3, 0x82, 9, 1}, {31<<3 | 3, 63}, append([]byte{31 << 3}, make([]byte, 1300)...),
			}
			if isBetweenBeeps := index%50 < 15 || index%50 > 35; isBetweenBeeps && random.IntN(2) == 0 {
				packets[index] = invalid[random.IntN(len(invalid))]
			}
		}
		beepTimes := findBeepTimes(t, packets, 50*(1+random.IntN(5))+random.IntN(15))
		require.InDeltaSlice(t, []time.Duration{500e6, 1500e6, 2500e6, 3500e6, 4500e6, 5500e6}, beepTimes, float64(10*time.Millisecond), "seed %d: %v", seed, beepTimes)
	}
}

func TestFlushOutputsTheFramesBeforeAPauseAndNoneAfterIt(t *testing.T) {
	packets, queue := encodeBeeps(t), source.NewQueue()
	converter, err := Start(queue)
	require.NoError(t, err)
	defer converter.Close()
	defer time.AfterFunc(time.Minute, func() { queue.Finish(os.ErrDeadlineExceeded) }).Stop()
	for _, start := range []time.Duration{time.Minute, time.Minute + 3*time.Second} {
		for index, packet := range packets[:20] {
			require.NoError(t, converter.WritePacket(media.DurationToTicks(start, SampleRate)+int64(index)*packetSamples, packet))
		}
		require.NoError(t, converter.Flush())
		for latest := time.Duration(0); latest < start+372*time.Millisecond; {
			packet, err := queue.ReadPacket()
			require.NoError(t, err)
			latest = packet.DecodeTime
			require.Greater(t, latest, start-30*time.Millisecond)
			if latest >= start+308*time.Millisecond {
				require.NoError(t, converter.ConfirmPause())
			}
			require.Equal(t, latest > start+330*time.Millisecond, packet.IsWithheld, "frame at %s", latest-start)
		}
	}
}

func TestPausedFFmpegEndsTheConversion(t *testing.T) {
	runFFmpeg(t, nil, "-version")
	for name, packet := range map[string][]byte{"pipe is full": append([]byte{31 << 3}, make([]byte, 1200)...), "pipe has room": silences[0]} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			queue := source.NewQueue()
			converter, err := Start(queue)
			require.NoError(t, err)
			defer converter.Close()
			require.NoError(t, syscall.Kill(converter.process.ID, syscall.SIGSTOP))
			for ticks := int64(firstTicks); converter.WritePacket(ticks, packet) == nil; ticks += packetSamples {
				time.Sleep(10 * time.Millisecond)
			}
			_, err = queue.ReadPacket()
			require.ErrorIs(t, err, errStalled)
		})
	}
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

func TestAudioAfterAPauseStartsAtItsFullLevel(t *testing.T) {
	packets := encodeOpus(t, `0.5*sin(6283*t):s=48000:d=2`)
	for _, isFlushed := range []bool{false, true} {
		queue := source.NewQueue()
		converter, err := Start(queue)
		require.NoError(t, err)
		for index, packet := range packets[:50] {
			if index == 25 && isFlushed {
				require.NoError(t, converter.Flush())
			}
			require.NoError(t, converter.WritePacket(int64(firstTicks+index*packetSamples+index/25*2*SampleRate), packet))
		}
		converter.Close()
		queue.Finish(io.EOF)
		pcm, frameTimes := decodeFrames(t, queue)
		// The frame that contains the start overlaps one that was not output, so the check begins with the next.
		first := slices.IndexFunc(frameTimes, func(frameTime time.Duration) bool { return frameTime >= 2500*time.Millisecond })
		require.Positive(t, first)
		const periodSize = 2 * SampleRate / 1000
		for millisecond := range 200 {
			var peak int16
			for sample := range slices.Chunk(pcm[2*first*media.AudioFrameSamples+millisecond*periodSize:][:periodSize], 2) {
				peak = max(peak, int16(binary.LittleEndian.Uint16(sample)))
			}
			require.Greater(t, peak, int16(8000), "peak of millisecond %d, with isFlushed %t", millisecond, isFlushed)
		}
	}
}

// countSilentMilliseconds converts a steady tone of 3 s, and returns its silence from 0.5 s to 2.5 s. beforePacket reports whether a packet arrives.
func countSilentMilliseconds(t *testing.T, packets [][]byte, beforePacket func(converter *Converter, index int) bool) (silentCount int) {
	queue := source.NewQueue()
	converter, err := Start(queue)
	require.NoError(t, err)
	for index, packet := range packets {
		if beforePacket(converter, index) {
			require.NoError(t, converter.WritePacket(firstTicks+int64(index)*opus.PacketDuration2(packet), packet))
		}
	}
	converter.Close()
	queue.Finish(io.EOF)
	pcm, frameTimes := decodeFrames(t, queue)
	const periodSize = 2 * SampleRate / 1000
	for period := range slices.Chunk(pcm[int((500*time.Millisecond-frameTimes[0]).Milliseconds())*periodSize:][:2000*periodSize], periodSize) {
		var peak int16
		for sample := range slices.Chunk(period, 2) {
			peak = max(peak, int16(binary.LittleEndian.Uint16(sample)))
		}
		if peak < 6000 {
			silentCount++
		}
	}
	return silentCount
}

const steadyTone = `0.5*sin(6283*t):s=48000:d=3`

func TestAudioAfterALossStartsAtItsFullLevel(t *testing.T) {
	packets := encodeOpus(t, steadyTone)
	for _, lostCount := range []int{1, 3, 20, 49} {
		silentCount := countSilentMilliseconds(t, packets, func(_ *Converter, index int) bool { return index < 50 || index >= 50+lostCount })
		require.InDelta(t, 20*lostCount, silentCount, 5, "silent milliseconds after the loss of %d packets", lostCount)
	}
}

func TestAudioThatIsOnlyDelayedBeyondAFlushHasNoSilence(t *testing.T) {
	for _, packetMilliseconds := range []int{10, 20, 60} {
		packets := encodeOpus(t, fmt.Sprint(steadyTone, " -frame_duration ", packetMilliseconds))
		var counts []int
		for flushIndex := len(packets) / 3; flushIndex < len(packets)/3+16; flushIndex += 3 {
			counts = append(counts, countSilentMilliseconds(t, packets, func(converter *Converter, index int) bool {
				// The second Flush follows a segment that is shorter than its tail.
				return index != flushIndex && index != flushIndex+10 && index != flushIndex+11 || converter.Flush() == nil
			}))
		}
		require.Zero(t, slices.Max(counts), "silent milliseconds with packets of %d ms: %v", packetMilliseconds, counts)
	}
}

func TestAudioThatIsDelayedBeyondAConfirmedPauseHasNoSilence(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-44", func(t *testing.T) {
		require.Zero(t, countSilentMilliseconds(t, encodeOpus(t, steadyTone), func(converter *Converter, index int) bool {
			return index != 50 || converter.Flush() == nil && converter.ConfirmPause() == nil
		}))
	})
}

package srt

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const videoPID, audioPID = 256, 257

// storedDatagrams is a datagramSource. A nil element is lost, and an empty one is a timeout.
type storedDatagrams [][]byte

func (s *storedDatagrams) readDatagram() (data []byte, lostCount int, err error) {
	for ; len(*s) > 0; lostCount++ {
		if data, *s = (*s)[0], (*s)[1:]; len(data) > 0 {
			return data, lostCount, nil
		} else if data != nil {
			return nil, 0, os.ErrDeadlineExceeded
		}
	}
	return nil, 0, io.EOF
}

// encodePicture returns an access unit of size bytes, or the least that it needs, whose content follows from number.
func encodePicture(number, size int) []byte {
	picture := []byte{0, 0, 1, 9, 0xf0, 0, 0, 1, 0x41, 0x80 | byte(number>>7), 0x80 | byte(number)}
	return append(picture, bytes.Repeat([]byte{0x80 | byte(number), syncByte}, size)[:max(size-len(picture), 0)]...)
}

// encodeAudioFrame returns an ADTS frame of 48 kHz with size bytes of content.
func encodeAudioFrame(number, size int) []byte {
	return bitstream.AddADTSHeader([]byte{0x11, 0x90}, append([]byte{byte(number >> 7), byte(number & 0x7f)}, bytes.Repeat([]byte{0x21, syncByte}, size)[:size]...))
}

type testFrame struct {
	isVideo                  bool
	ticks, compositionOffset int64
	data                     []byte
}

// multiplex uses the library's multiplexer, which shares no code with the PES parser under test.
func multiplex(t require.TestingT, videoType, audioType astits.StreamType, frames []testFrame) []byte {
	var output bytes.Buffer
	muxer := astits.NewMuxer(context.Background(), &output)
	require.NoError(t, muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: videoType}))
	require.NoError(t, muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: audioPID, StreamType: audioType}))
	muxer.SetPCRPID(videoPID)
	for _, frame := range frames {
		const mask = 1<<timestampBits - 1
		header := &astits.PESOptionalHeader{
			MarkerBits: 2, PTSDTSIndicator: astits.PTSDTSIndicatorBothPresent,
			DTS: &astits.ClockReference{Base: frame.ticks & mask}, PTS: &astits.ClockReference{Base: (frame.ticks + frame.compositionOffset) & mask},
		}
		data := &astits.MuxerData{PID: audioPID, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: header}, Data: frame.data}}
		if frame.isVideo {
			data.PID = videoPID
		}
		_, err := muxer.WriteData(data)
		require.NoError(t, err)
	}
	return output.Bytes()
}

func demultiplex(stream []byte) (packets []source.Packet, malformedCount int, err error) {
	return demultiplexDatagrams(slices.Collect(slices.Chunk(stream, 7*packetSize)))
}

func demultiplexDatagrams(datagrams storedDatagrams) (packets []source.Packet, malformedCount int, err error) {
	queue := source.NewQueue()
	go func() { queue.Finish(readTransportStream(&datagrams, 0, queue)) }()
	for {
		if packet, err := queue.ReadPacket(); err == nil && packet.IsConfig {
			continue
		} else if err == nil {
			packets = append(packets, packet)
		} else if errors.As(err, new(source.MalformedError)) {
			malformedCount++
		} else {
			return packets, malformedCount, err
		}
	}
}

func TestEveryFrameKeepsItsDataAndTimesAcrossTheWrap(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		ticks := rapid.SampledFrom([]int64{0, 126000, 1<<timestampBits - 9000}).Draw(t, "first timestamp")
		var frames []testFrame
		for index := range rapid.IntRange(1, 30).Draw(t, "frame count") {
			frame := testFrame{isVideo: rapid.Bool().Draw(t, "is video"), ticks: ticks + int64(index)*9000}
			size := rapid.IntRange(1, 3000).Draw(t, "size")
			if frame.isVideo {
				size, frame.compositionOffset = size*rapid.SampledFrom([]int{1, 50}).Draw(t, "factor"), 9000*rapid.Int64Range(0, 3).Draw(t, "offset")
			}
			if frame.data = encodeAudioFrame(index, size); frame.isVideo {
				frame.data = encodePicture(index, size)
			}
			frames = append(frames, frame)
		}
		packets, malformedCount, err := demultiplex(multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, frames))
		require.Equal(t, io.EOF, err)
		require.Zero(t, malformedCount)
		require.Len(t, packets, len(frames))
		slices.SortFunc(packets, func(a, b source.Packet) int { return int(a.DecodeTime - b.DecodeTime) })
		for index, frame := range frames {
			require.Equal(t, frame.isVideo, packets[index].IsVideo)
			require.True(t, bytes.Equal(frame.data, packets[index].Data))
			require.Equal(t, time.Duration(index)*100*time.Millisecond, packets[index].DecodeTime-packets[0].DecodeTime)
			require.Equal(t, media.TicksToDuration(frame.compositionOffset, media.VideoTimescale), packets[index].CompositionOffset)
		}
	})
}

func generateVideoFrames(count, size int) (frames []testFrame) {
	for index := range count {
		frames = append(frames, testFrame{isVideo: true, ticks: int64(index) * 3000, data: encodePicture(index, size)})
	}
	return frames
}

func TestLostPacketIsReportedAndCostsOneFrame(t *testing.T) {
	stream := multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, generateVideoFrames(3, 2000))
	middle := len(stream) / packetSize / 2 * packetSize
	packets, malformedCount, _ := demultiplex(slices.Delete(stream, middle, middle+packetSize))
	require.Equal(t, 1, malformedCount)
	require.Len(t, packets, 2)
	require.Equal(t, encodePicture(2, 2000), packets[1].Data)
}

func TestOversizedFrameIsDropped(t *testing.T) {
	frames := append(generateVideoFrames(1, maxAccessUnitSize+1000), generateVideoFrames(1, 10)...)
	packets, malformedCount, _ := demultiplex(multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, frames))
	require.Equal(t, 1, malformedCount)
	require.Len(t, packets, 1)
}

func TestUnsupportedInputIsRefusedWithItsCause(t *testing.T) {
	frames := generateVideoFrames(1, 10)
	for expected, stream := range map[string][]byte{
		"video codec H265":                  multiplex(t, astits.StreamTypeH265Video, astits.StreamTypeAACAudio, frames),
		"audio codec MPEG1":                 multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeMPEG1Audio, frames),
		"expected an MPEG transport stream": bytes.Repeat([]byte{syncByte, 1, 2, 3}, maxSkippedBytes/3),
	} {
		_, _, err := demultiplex(stream)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzTransportStream(f *testing.F) {
	f.Add(multiplex(f, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, append(generateVideoFrames(2, 300), testFrame{data: encodeAudioFrame(0, 1)})))
	f.Fuzz(func(t *testing.T, stream []byte) {
		packets, _, err := demultiplex(stream)
		require.Error(t, err)
		for _, packet := range packets {
			require.NotEmpty(t, packet.Data)
		}
	})
}

func TestStreamIDHasTwoForms(t *testing.T) {
	require.Equal(t, map[string]string{"r": "ch0", "s": "key"}, parseStreamID("ch0:key\n"))
	require.Equal(t, map[string]string{"r": "ch0", "s": "key", "m": "publish"}, parseStreamID("#!::m=publish,r=ch0,s=key"))
}

func TestPictureWithoutALengthDoesNotWaitForTheNextOne(t *testing.T) {
	const audioTicks, audioCount = 1920, 40
	// The multiplexer gives no length to a picture of this size.
	frames := generateVideoFrames(1, 70_000)
	for index := range audioCount {
		frames = append(frames, testFrame{ticks: int64(index) * audioTicks, data: encodeAudioFrame(index, 1)})
	}
	packets, _, _ := demultiplex(multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, frames))
	position := slices.IndexFunc(packets, func(packet source.Packet) bool { return packet.IsVideo })
	require.Len(t, packets[position].Data, 70_000)
	require.LessOrEqual(t, position, 6, "audio frames before the picture")
}

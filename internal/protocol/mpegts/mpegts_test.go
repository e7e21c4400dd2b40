package mpegts

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestAnotherDemuxerReadsWhatWasWritten(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		type packet struct {
			ticks int64
			data  []byte
		}
		writer, expected, expectedUnits := NewWriter(nil, 0), map[uint16][]packet{}, [][]byte{}
		for range rapid.IntRange(1, 20).Draw(r, "count") {
			ticks := rapid.Int64Range(clockLeadTicks, 1<<40).Draw(r, "ticks")
			data := bytes.Repeat([]byte{0x41}, rapid.OneOf(rapid.IntRange(1, 800), rapid.Just(MaxAudioBytes)).Draw(r, "size"))
			if rapid.Bool().Draw(r, "isVideo") {
				writer.WriteVideo(ticks, ticks+3000, rapid.Bool().Draw(r, "isKeyframe"), bitstream.AppendNALUnit(nil, data))
				expected[videoPID] = append(expected[videoPID], packet{(ticks + 3000) % (1 << 33), slices.Concat(startCode, accessUnitDelimiter, startCode, data)})
				expectedUnits = append(expectedUnits, accessUnitDelimiter, data)
			} else {
				writer.WriteAudio(ticks, data)
				expected[audioPID] = append(expected[audioPID], packet{ticks % (1 << 33), data})
			}
		}
		actual, streamCount := map[uint16][]packet{}, 0
		demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(writer.Bytes()), astits.DemuxerOptPacketSize(packetSize))
		for data, err := demuxer.NextData(); !errors.Is(err, astits.ErrNoMorePackets); data, err = demuxer.NextData() {
			require.NoError(r, err)
			if data.PES != nil {
				actual[data.PID] = append(actual[data.PID], packet{data.PES.Header.OptionalHeader.PTS.Base, data.PES.Data})
			} else if data.PMT != nil {
				streamCount = len(data.PMT.ElementaryStreams)
			}
		}
		require.Equal(r, expected, actual)
		require.Equal(r, 3, streamCount)
		require.Equal(r, expectedUnits, ListNALUnits(writer.Bytes()))
	})
}

// BenchmarkWriters writes 4 s of video at 2.5 Mbit/s.
func BenchmarkWriters(b *testing.B) {
	const frameCount, frameSize = 120, 10_400
	unit := bytes.Repeat([]byte{0x41}, frameSize)
	b.Run("own", func(b *testing.B) {
		b.SetBytes(frameCount * frameSize)
		for accessUnit := bitstream.AppendNALUnit(nil, unit); b.Loop(); {
			writer := NewWriter(nil, frameCount*frameSize)
			for index := range int64(frameCount) {
				writer.WriteVideo(3000*index, 3000*index, false, accessUnit)
			}
		}
	})
	b.Run("mediacommon", func(b *testing.B) {
		b.SetBytes(frameCount * frameSize)
		for b.Loop() {
			track := &mpegts.Track{Codec: &codecs.H264{}}
			writer := &mpegts.Writer{W: bytes.NewBuffer(make([]byte, 0, frameCount*frameSize*17/16)), Tracks: []*mpegts.Track{track}}
			require.NoError(b, writer.Initialize())
			for index := range int64(frameCount) {
				require.NoError(b, writer.WriteH264(track, 3000*index, 3000*index, [][]byte{unit}))
			}
		}
	})
}

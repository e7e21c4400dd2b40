package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// interlacedSets are an SPS with frame_mbs_only_flag 0 and 8 bits of frame_num, and its PPS.
var interlacedSets = [][]byte{{0x67, 0x4d, 0x00, 0x1e, 0x96, 0x56, 0x0a, 0x18, 0x90}, {0x68, 0xce, 0x38, 0x80}}

// encodeFieldSlice returns the start of an intra slice, which is an IDR picture if it is the top field of frame 0.
func encodeFieldSlice(frameNumber byte, isBottom bool) []byte {
	// first_mb_in_slice 0, slice_type 7 and pic_parameter_set_id 0 take 9 bits. frame_num, field_pic_flag and bottom_field_flag follow.
	unit := []byte{0x61, 0b1_0001000, 0x80 | frameNumber>>1, frameNumber<<7 | 0b0101_1111, 0xff, 0x80}
	if isBottom {
		unit[3] |= 0b0010_0000
	} else if frameNumber == 0 {
		unit[0] = 0x65
	}
	return unit
}

func TestBothFieldsOfAFrameAreOnePicture(t *testing.T) {
	for _, sendsPairs := range []bool{false, true} {
		assembler := newPictureAssembler(func(defect Defect, cause error) { require.NoError(t, cause, defect) })
		const frameCount, unpairedNumber = 6, 3
		for number := range byte(frameCount) {
			messages := [][][]byte{{encodeFieldSlice(number, false)}, {encodeFieldSlice(number, true)}}
			if number == 0 {
				messages[0] = slices.Concat(interlacedSets, messages[0])
			}
			if number == unpairedNumber {
				messages = messages[:1]
			} else if sendsPairs {
				messages = [][][]byte{slices.Concat(messages...)}
			}
			for position, units := range messages {
				decodeTime := time.Duration(2*int(number)+position) * 20 * time.Millisecond
				require.NoError(t, assembler.addPacket(source.Packet{IsVideo: true, DecodeTime: decodeTime, Data: bitstream.JoinNALUnits(units)}))
			}
		}
		require.Len(t, assembler.completed, frameCount)
		for number, completed := range assembler.completed {
			expected := [][]byte{encodeFieldSlice(byte(number), false), encodeFieldSlice(byte(number), true)}
			if number == unpairedNumber {
				expected = expected[:1]
			}
			require.Equal(t, expected, slices.DeleteFunc(slices.Collect(bitstream.NALUnits(completed.encode())), bitstream.IsParameterSet))
			require.Equal(t, time.Duration(number)*40*time.Millisecond, completed.packet.DecodeTime)
		}
	}
}

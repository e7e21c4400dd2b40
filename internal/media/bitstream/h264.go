package bitstream

// MacroblockSize is the width and height of a macroblock in luma samples.
const MacroblockSize = 16

// Macroblock is raw 4:2:0 samples: 256 of luma, 64 of Cb and 64 of Cr.
type Macroblock [384]byte

// Tile positions a Macroblock in a picture.
type Tile struct {
	// Address is row*columns + column.
	Address int
	Samples *Macroblock
}

const frameNumberBits = 16

// VideoWriter writes Constrained Baseline H.264 in which a macroblock is either
// raw (I_PCM) or a copy of its neighbour or of the previous picture.
type VideoWriter struct {
	columns, rows int
	sps, pps      []byte
}

// NewVideoWriter returns a writer for pictures of width by height samples, both even.
func NewVideoWriter(width, height int) *VideoWriter {
	video := &VideoWriter{columns: (width + MacroblockSize - 1) / MacroblockSize, rows: (height + MacroblockSize - 1) / MacroblockSize}

	// H.264, 7.3.2.1.1: Constrained Baseline at level 3.1.
	sps := writer{buffer: []byte{0x67, 66, 0xc0, 31}}
	sps.writeGolomb(0, frameNumberBits-4, 2, 1) // id, frame_num size, pic_order_cnt_type, reference frames
	sps.writeBits(0, 1)                         // gaps_in_frame_num_value_allowed_flag
	sps.writeGolomb(video.columns-1, video.rows-1)
	sps.writeBits(0b111, 3) // frame_mbs_only, direct_8x8_inference, frame_cropping
	sps.writeGolomb(0, (video.columns*MacroblockSize-width)/2, 0, (video.rows*MacroblockSize-height)/2)
	// A VUI with only bitstream restrictions: without max_num_reorder_frames 0, decoders delay output.
	sps.writeBits(0b1_0000_0000_11, 11)
	sps.writeGolomb(0, 0, 8, 8, 0, 1)
	video.sps = finishNALUnit(&sps)
	video.pps = encodePictureSet(0, 0)
	return video
}

// encodePictureSet returns a PPS (H.264, 7.3.2.2) with CAVLC, default quantizers and deblocking controlled per slice.
func encodePictureSet(id, sequenceSetID int) []byte {
	pps := writer{buffer: []byte{0x68}}
	pps.writeGolomb(id, sequenceSetID)
	pps.writeBits(0, 2)
	pps.writeGolomb(0, 0, 0)
	pps.writeBits(0, 3)
	pps.writeGolomb(0, 0, 0)
	pps.writeBits(0b100, 3)
	return finishNALUnit(&pps)
}

// Columns returns the picture's width in macroblocks.
func (v *VideoWriter) Columns() int { return v.columns }

// Rows returns the picture's height in macroblocks.
func (v *VideoWriter) Rows() int { return v.rows }

// EncodeConfig returns the AVCDecoderConfigurationRecord.
func (v *VideoWriter) EncodeConfig() []byte { return EncodeAVCConfig(v.sps, v.pps) }

// AppendParameterSets appends the SPS and PPS to an access unit.
func (v *VideoWriter) AppendParameterSets(accessUnit []byte) []byte {
	return AppendNALUnit(AppendNALUnit(accessUnit, v.sps), v.pps)
}

// EncodeKeyframe returns an IDR slice. Tiles must be in ascending order. Every
// other macroblock extends its left neighbour, or its upper one in column 0; the
// first is grey. Consecutive keyframes need different values of id.
func (v *VideoWriter) EncodeKeyframe(id uint8, tiles []Tile) []byte {
	slice := writer{buffer: []byte{0x65}}
	slice.writeGolomb(0, 7, 0) // first_mb_in_slice, slice_type I, pic_parameter_set_id
	slice.writeBits(0, frameNumberBits)
	slice.writeGolomb(int(id))
	slice.writeBits(0, 2)   // dec_ref_pic_marking
	slice.writeGolomb(0, 1) // slice_qp_delta, deblocking off
	isRaw := make([]bool, v.columns*v.rows)
	for address := range isRaw {
		if len(tiles) > 0 && tiles[0].Address == address {
			slice.writeGolomb(25) // I_PCM
			slice.writeAligned(tiles[0].Samples[:])
			isRaw[address], tiles = true, tiles[1:]
			continue
		}
		hasLeft, hasUpper := address%v.columns > 0, address >= v.columns
		// mb_type (I_16x16 without residual), intra_chroma_pred_mode, mb_qp_delta.
		switch {
		case hasLeft:
			slice.writeGolomb(2, 1, 0)
		case hasUpper:
			slice.writeGolomb(1, 2, 0)
		default:
			slice.writeGolomb(3, 0, 0)
		}
		// The code for no coefficients depends on the neighbours (H.264, 9.2.1).
		if hasLeft && isRaw[address-1] || hasUpper && isRaw[address-v.columns] {
			slice.writeBits(0b000011, 6)
		} else {
			slice.writeBits(1, 1)
		}
	}
	return finishNALUnit(&slice)
}

// EncodeDeltaFrame returns a P slice that replaces tiles, in ascending order,
// in the previous picture. frameNumber counts from 1 after a keyframe.
func (v *VideoWriter) EncodeDeltaFrame(frameNumber int, tiles []Tile) []byte {
	slice := writer{buffer: append(make([]byte, 0, 16+len(tiles)*(len(Macroblock{})+4)), 0x41)}
	slice.writeGolomb(0, 5, 0) // first_mb_in_slice, slice_type P, pic_parameter_set_id
	slice.writeBits(uint64(frameNumber), frameNumberBits)
	slice.writeBits(0, 3)   // no reference count override, reordering or adaptive marking
	slice.writeGolomb(0, 1) // slice_qp_delta, deblocking off
	nextAddress := 0
	for _, tile := range tiles {
		slice.writeGolomb(tile.Address-nextAddress, 30) // mb_skip_run, I_PCM
		slice.writeAligned(tile.Samples[:])
		nextAddress = tile.Address + 1
	}
	if skipped := v.columns*v.rows - nextAddress; skipped > 0 {
		slice.writeGolomb(skipped)
	}
	return finishNALUnit(&slice)
}

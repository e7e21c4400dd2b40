package bitstream

import (
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxHeaderBytes covers a slice header up to pic_order_cnt_lsb, with emulation prevention.
	maxHeaderBytes = 32
	// repeatPictureSetID is the PPS of repeat pictures. Encoders count theirs from 0.
	repeatPictureSetID = 255
)

// SliceType is slice_type modulo 5 (H.264, table 7-6).
type SliceType uint32

// The slice types that the pipeline distinguishes.
const (
	SliceP SliceType = iota
	SliceB
	SliceI
)

// SliceHeader is the start of a slice header (H.264, 7.3.3), which needs no parameter set to parse.
type SliceHeader struct {
	FirstMacroblock uint32
	Type            SliceType
	PictureSetID    uint32
}

// GetUnitType returns the type of a NAL unit that is not empty.
func GetUnitType(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & 0x1f) }

// HasSliceHeader reports whether unit starts a coded slice.
func HasSliceHeader(unit []byte) bool {
	unitType := GetUnitType(unit)
	return unitType == h264.NALUTypeNonIDR || unitType == h264.NALUTypeDataPartitionA || unitType == h264.NALUTypeIDR
}

// headerReader reads the first fields of a NAL unit, and keeps every error.
type headerReader struct {
	payload  []byte
	position int
	err      error
}

func newHeaderReader(unit []byte) headerReader {
	return headerReader{payload: h264.EmulationPreventionRemove(unit[1:min(len(unit), maxHeaderBytes)])}
}

func (r *headerReader) readGolomb(name string, limit uint32) uint32 {
	value, err := bits.ReadGolombUnsigned(r.payload, &r.position)
	if err == nil && value > limit {
		err = fmt.Errorf("%s %d exceeds %d", name, value, limit)
	}
	r.err = errors.Join(r.err, err)
	return value
}

func (r *headerReader) readBits(count uint32) uint64 {
	value, err := bits.ReadBits(r.payload, &r.position, int(count))
	r.err = errors.Join(r.err, err)
	return value
}

func (r *headerReader) readSliceHeader() SliceHeader {
	return SliceHeader{
		FirstMacroblock: r.readGolomb("first_mb_in_slice", 1<<18), Type: SliceType(r.readGolomb("slice_type", 9) % 5),
		PictureSetID: r.readGolomb("pic_parameter_set_id", 255),
	}
}

// ParseSliceHeader parses a NAL unit for which HasSliceHeader is true.
func ParseSliceHeader(unit []byte) (SliceHeader, error) {
	reader := newHeaderReader(unit)
	header := reader.readSliceHeader()
	return header, reader.err
}

// PictureOrder is the frame_num and the pic_order_cnt_lsb of a repeat.
type PictureOrder struct{ frameNumber, orderCount uint64 }

// CanRepeat reports whether EncodeRepeat supports sps.
func CanRepeat(sps *h264.SPS) bool {
	return sps.FrameMbsOnlyFlag && !sps.SeparateColourPlaneFlag && sps.PicOrderCntType != 1 && max(sps.Log2MaxFrameNumMinus4, sps.Log2MaxPicOrderCntLsbMinus4) <= 12
}

// FindRepeatOrder returns the order of a picture that follows accessUnit. isExact is false
// unless accessUnit is an I or P reference picture. A repeat then shows an earlier one.
func FindRepeatOrder(accessUnit []byte, sps *h264.SPS) (order PictureOrder, isExact bool) {
	for unit := range NALUnits(accessUnit) {
		if !HasSliceHeader(unit) {
			continue
		}
		reader := newHeaderReader(unit)
		header := reader.readSliceHeader()
		order.frameNumber = reader.readBits(sps.Log2MaxFrameNumMinus4 + 4)
		if GetUnitType(unit) == h264.NALUTypeIDR {
			reader.readGolomb("idr_pic_id", 1<<16-1)
		}
		if sps.PicOrderCntType == 0 {
			order.orderCount = reader.readBits(sps.Log2MaxPicOrderCntLsbMinus4+4) + 1
		}
		isReference := unit[0]&0x60 != 0
		if isReference {
			order.frameNumber++
		}
		return order, reader.err == nil && isReference && header.Type != SliceB && header.PictureSetID != repeatPictureSetID
	}
	return order, false
}

// EncodeRepeat returns an access unit that shows the last reference picture again.
// It is not a reference picture, so the pictures after it decode as without it.
func EncodeRepeat(order PictureOrder, sps *h264.SPS) []byte {
	slice := writer{buffer: []byte{byte(h264.NALUTypeNonIDR)}}
	slice.writeGolomb(0, int(SliceP), repeatPictureSetID)
	slice.writeBits(order.frameNumber, int(sps.Log2MaxFrameNumMinus4+4))
	if sps.PicOrderCntType == 0 {
		slice.writeBits(order.orderCount, int(sps.Log2MaxPicOrderCntLsbMinus4+4))
	}
	slice.writeBits(0, 2)   // no reference count override or reordering
	slice.writeGolomb(0, 1) // slice_qp_delta, deblocking off
	// mb_skip_run covers the picture.
	slice.writeGolomb(int(sps.PicWidthInMbsMinus1+1) * int(sps.PicHeightInMapUnitsMinus1+1))
	return AppendNALUnit(AppendNALUnit(nil, encodePictureSet(repeatPictureSetID, int(sps.ID))), finishNALUnit(&slice))
}

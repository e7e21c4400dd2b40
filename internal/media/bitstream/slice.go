package bitstream

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxHeaderBytes covers a slice header up to pic_order_cnt_lsb, with emulation prevention.
const maxHeaderBytes = 32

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
	payload := unit[1:min(len(unit), maxHeaderBytes)]
	// Few headers have an emulation prevention byte, and its removal allocates.
	if bytes.Contains(payload, []byte{0, 0, 3}) {
		payload = h264.EmulationPreventionRemove(payload)
	}
	return headerReader{payload: payload}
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

// ReadFrameNumber returns frame_num of a slice whose SPS is sps, or 0 if it is cut off. An IDR picture has 0, and the next picture 1.
func ReadFrameNumber(unit []byte, sps *h264.SPS) uint64 {
	reader := newHeaderReader(unit)
	return reader.readFrameNumber(sps)
}

func (r *headerReader) readFrameNumber(sps *h264.SPS) uint64 {
	if r.readSliceHeader(); sps.SeparateColourPlaneFlag {
		r.readBits(2) // colour_plane_id
	}
	return r.readBits(sps.Log2MaxFrameNumMinus4 + 4)
}

// Field identifies a field picture. The two fields of a frame have one FrameNumber.
type Field struct {
	FrameNumber uint64
	IsBottom    bool
}

// ReadField reports whether a slice whose SPS is sps belongs to a field picture.
func ReadField(unit []byte, sps *h264.SPS) (field Field, isField bool) {
	if sps.FrameMbsOnlyFlag {
		return Field{}, false
	}
	reader := newHeaderReader(unit)
	field.FrameNumber = reader.readFrameNumber(sps)
	isField, field.IsBottom = reader.readBits(1) == 1, reader.readBits(1) == 1
	return field, isField && reader.err == nil
}

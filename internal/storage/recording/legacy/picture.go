package legacy

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxSliceHeaderPrefix is more than the bytes of a slice header up to its frame_num.
const maxSliceHeaderPrefix = 24

// isNextPicture reports whether frame_num shows no missing reference picture between the access
// units previous and next (H.264, section 7.4.3). keyframe has their sequence parameter set.
func isNextPicture(keyframe, previous, next []byte) bool {
	var parameters h264.SPS
	if parameters.Unmarshal(findNALUnit(keyframe, h264.NALUTypeSPS)) != nil {
		return false
	}
	previousSlice, nextSlice := findNALUnit(previous, h264.NALUTypeIDR, h264.NALUTypeNonIDR), findNALUnit(next, h264.NALUTypeNonIDR)
	if previousSlice == nil || nextSlice == nil {
		return false
	}
	previousNumber, previousErr := readFrameNumber(previousSlice, &parameters)
	nextNumber, nextErr := readFrameNumber(nextSlice, &parameters)
	if previousErr != nil || nextErr != nil {
		return false
	}
	step, isReference := (nextNumber-previousNumber)%(1<<(parameters.Log2MaxFrameNumMinus4+4)), previousSlice[0]&0x60 != 0
	// The two fields of a frame have the same number.
	return step == 1 && isReference || step == 0 && (!isReference || !parameters.FrameMbsOnlyFlag)
}

// findNALUnit returns the first NAL unit of accessUnit that has one of types, or nil.
func findNALUnit(accessUnit []byte, types ...h264.NALUType) []byte {
	var units h264.AVCC
	if units.Unmarshal(accessUnit) != nil {
		return nil
	}
	for _, unit := range units {
		if len(unit) > 0 && slices.Contains(types, h264.NALUType(unit[0]&0x1f)) {
			return unit
		}
	}
	return nil
}

func readFrameNumber(slice []byte, parameters *h264.SPS) (uint64, error) {
	header, position := h264.EmulationPreventionRemove(slice[:min(len(slice), maxSliceHeaderPrefix)]), 8
	// These are first_mb_in_slice, slice_type and pic_parameter_set_id.
	for range 3 {
		if _, err := bits.ReadGolombUnsigned(header, &position); err != nil {
			return 0, err
		}
	}
	if parameters.SeparateColourPlaneFlag {
		position += 2
	}
	return bits.ReadBits(header, &position, int(parameters.Log2MaxFrameNumMinus4)+4)
}

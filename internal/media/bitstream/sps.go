package bitstream

import (
	"fmt"
	"slices"
	"sort"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// extendedAspectRatio is the aspect_ratio_idc after which the ratio is explicit.
const extendedAspectRatio = 255

// RepairSequenceSet parses an SPS. If its VUI is truncated or malformed, the
// returned unit has a VUI with only the aspect ratio and the colour description.
func RepairSequenceSet(unit []byte) (repaired []byte, sps *h264.SPS, err error) {
	sps = &h264.SPS{}
	if err := sps.Unmarshal(unit); err == nil {
		return unit, sps, nil
	} else if sps.VUI == nil {
		return nil, nil, fmt.Errorf("parse SPS: %w", err)
	}
	payload := h264.EmulationPreventionRemove(unit)
	// The library does not tell positions. The shortest prefix in which it finds a VUI ends with vui_parameters_present_flag.
	bitCount := sort.Search(8*len(payload), func(count int) bool {
		var parsed h264.SPS
		_ = parsed.Unmarshal(addEmulationPrevention(copyBits(payload, count).buffer)) // Every prefix is malformed.
		return parsed.VUI != nil
	})
	rewritten := copyBits(payload, bitCount)
	writeDisplayInformation(rewritten, sps.VUI)
	repaired, sps = finishNALUnit(rewritten), &h264.SPS{}
	return repaired, sps, sps.Unmarshal(repaired)
}

// copyBits returns a writer that holds the first count bits of data.
func copyBits(data []byte, count int) *writer {
	copied := &writer{buffer: slices.Clone(data[:count/8])}
	if remainder := count % 8; remainder > 0 {
		copied.writeBits(uint64(data[count/8]>>(8-remainder)), remainder)
	}
	return copied
}

// writeDisplayInformation writes a VUI (H.264, E.1.1). A field of vui that is 0 may not have been read.
func writeDisplayInformation(w *writer, vui *h264.SPS_VUI) {
	isExplicit := vui.AspectRatioIdc == extendedAspectRatio
	if w.writeFlag(vui.AspectRatioIdc != 0 && (!isExplicit || vui.SarHeight != 0)) {
		if w.writeBits(uint64(vui.AspectRatioIdc), 8); isExplicit {
			w.writeBits(uint64(vui.SarWidth)<<16|uint64(vui.SarHeight), 32)
		}
	}
	w.writeFlag(false) // overscan_info_present_flag
	if w.writeFlag(vui.VideoSignalTypePresentFlag) {
		w.writeBits(uint64(vui.VideoFormat), 3)
		w.writeFlag(vui.VideoFullRangeFlag)
		if w.writeFlag(vui.ColourPrimaries != 0) {
			w.writeBits(uint64(vui.ColourPrimaries)<<16|uint64(vui.TransferCharacteristics)<<8|uint64(vui.MatrixCoefficients), 24)
		}
	}
	w.writeBits(0, 6) // no chroma location, timing, HRD, picture structure or restrictions
}

// sampleAspectRatios has the width and height of a sample for each aspect_ratio_idc (H.264, table E-1).
var sampleAspectRatios = [...][2]int{
	{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

// FindDisplaySize returns the size of the pictures of sps with square samples.
func FindDisplaySize(sps *h264.SPS) (width, height int) {
	ratio := sampleAspectRatios[0]
	switch vui := sps.VUI; {
	case vui == nil || !vui.AspectRatioInfoPresentFlag:
	case int(vui.AspectRatioIdc) < len(sampleAspectRatios):
		ratio = sampleAspectRatios[vui.AspectRatioIdc]
	case vui.SarWidth > 0 && vui.SarHeight > 0:
		ratio = [2]int{int(vui.SarWidth), int(vui.SarHeight)}
	}
	return sps.Width() * ratio[0] / ratio[1], sps.Height()
}

package bitstream

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// repeatPictureSetID is the PPS of repeat pictures. Encoders count theirs from 0.
	repeatPictureSetID = 255
	// maxHistoryLength is twice the pictures that a decoder can hold.
	maxHistoryLength = 32
	// maxMacroblockCount is the picture size of level 6.2, and bounds the size of a blank picture.
	maxMacroblockCount = 139264
)

// CanRepeat reports whether EncodeRepeat supports sps.
func CanRepeat(sps *h264.SPS) bool { return sps.FrameMbsOnlyFlag && canFollow(sps) }

// canFollow reports whether a PictureHistory supports sps.
func canFollow(sps *h264.SPS) bool {
	return !sps.SeparateColourPlaneFlag && sps.PicOrderCntType != 1 && max(sps.Log2MaxFrameNumMinus4, sps.Log2MaxPicOrderCntLsbMinus4) <= 12 &&
		max(sps.PicWidthInMbsMinus1, sps.PicHeightInMapUnitsMinus1) < maxMacroblockCount && countMacroblocks(sps) <= maxMacroblockCount
}

// PictureHistory follows consecutive pictures in decoding order, so that it can encode a repeat:
// a picture that copies an earlier one, and after which the stream decodes as without it.
// The zero value has no pictures.
type PictureHistory struct {
	sps *h264.SPS
	// pictures start after the latest IDR picture at the earliest.
	pictures []picture
}

type picture struct {
	decodeTime, presentationTime time.Duration
	// frameNumber is frame_num, and orderCount is pic_order_cnt_lsb.
	frameNumber, orderCount                uint64
	isReference, isBidirectional, isRepeat bool
}

// AddPicture takes the next access unit. One that it cannot parse empties the history.
func (h *PictureHistory) AddPicture(accessUnit []byte, sps *h264.SPS, decodeTime, compositionOffset time.Duration) {
	added, isIDR, isValid := parsePicture(accessUnit, sps)
	if h.sps, isValid = sps, isValid && !added.isRepeat; isIDR || !isValid {
		h.pictures = h.pictures[:0]
	} else if len(h.pictures) == maxHistoryLength {
		h.pictures = slices.Delete(h.pictures, 0, maxHistoryLength/2)
	}
	if added.decodeTime, added.presentationTime = decodeTime, decodeTime+compositionOffset; isValid {
		h.pictures = append(h.pictures, added)
	}
}

func parsePicture(accessUnit []byte, sps *h264.SPS) (parsed picture, isIDR, isValid bool) {
	for unit := range NALUnits(accessUnit) {
		if !HasSliceHeader(unit) || !canFollow(sps) {
			continue
		}
		reader := newHeaderReader(unit)
		header := reader.readSliceHeader()
		parsed.frameNumber = reader.readBits(sps.Log2MaxFrameNumMinus4 + 4)
		if !sps.FrameMbsOnlyFlag && reader.readBits(1) == 1 { // field_pic_flag
			reader.readBits(1) // bottom_field_flag
		}
		if isIDR = GetUnitType(unit) == h264.NALUTypeIDR; isIDR {
			reader.readGolomb("idr_pic_id", 1<<16-1)
		}
		if sps.PicOrderCntType == 0 {
			parsed.orderCount = reader.readBits(sps.Log2MaxPicOrderCntLsbMinus4 + 4)
		}
		parsed.isReference, parsed.isBidirectional = unit[0]&0x60 != 0, header.Type == SliceB
		parsed.isRepeat = header.PictureSetID == repeatPictureSetID
		return parsed, isIDR, reader.err == nil
	}
	return parsed, false, false
}

// IsRepeatSlice reports whether unit is the slice of a repeat or of a blank picture.
func IsRepeatSlice(unit []byte) bool {
	if !HasSliceHeader(unit) {
		return false
	}
	header, err := ParseSliceHeader(unit)
	return err == nil && header.PictureSetID == repeatPictureSetID
}

// HasReference reports whether EncodeRepeat has a picture to copy.
func (h *PictureHistory) HasReference() bool { return h.containsReference() && CanRepeat(h.sps) }

func (h *PictureHistory) containsReference() bool {
	return slices.ContainsFunc(h.pictures, func(candidate picture) bool { return candidate.isReference })
}

// findShown returns the picture that is on screen at the latest decode time. No later picture precedes it in
// output order. If that is from before the history, the result only has a time and an order count before all of it.
func (h *PictureHistory) findShown() picture {
	var minOffset time.Duration
	earliest := h.pictures[0]
	for _, candidate := range h.pictures {
		if minOffset = min(minOffset, candidate.presentationTime-candidate.decodeTime); candidate.presentationTime < earliest.presentationTime {
			earliest = candidate
		}
	}
	// The tolerance covers timestamps that are rounded to milliseconds.
	limit := h.pictures[len(h.pictures)-1].decodeTime + minOffset + 2*time.Millisecond
	shown := picture{presentationTime: min(limit, earliest.presentationTime-1), orderCount: earliest.orderCount - 2}
	for index, isFound := 0, false; index < len(h.pictures); index++ {
		if candidate := h.pictures[index]; candidate.presentationTime <= limit && (!isFound || candidate.presentationTime > shown.presentationTime) {
			shown, isFound = candidate, true
		}
	}
	return shown
}

// selectReference returns the latest reference picture, and the one nearest to shown that the decoder still has.
// Encoders drop a B reference picture early, so only the latest reference may be one.
func (h *PictureHistory) selectReference(shown picture) (latest, nearest picture) {
	referenceCount := uint32(0)
	for _, candidate := range slices.Backward(h.pictures) {
		if !candidate.isReference {
			continue
		}
		// A tie goes to the later picture, so that the content never moves backward.
		distance := (candidate.presentationTime - shown.presentationTime).Abs() - (nearest.presentationTime - shown.presentationTime).Abs()
		if referenceCount++; referenceCount == 1 {
			latest, nearest = candidate, candidate
		} else if referenceCount <= h.sps.MaxNumRefFrames && !candidate.isBidirectional && distance < -2*time.Millisecond {
			nearest = candidate
		}
	}
	return latest, nearest
}

// EncodeRepeat returns an access unit to present directly after the picture on screen. It shows that picture
// again or, if the decoder has not kept it, the nearest one that it has. It requires HasReference.
func (h *PictureHistory) EncodeRepeat() []byte {
	shown, sps := h.findShown(), h.sps
	latest, copied := h.selectReference(shown)
	frameNumberBits := int(sps.Log2MaxFrameNumMinus4 + 4)
	slice := startRepeat(SliceP, latest.frameNumber+1, shown.orderCount+1, sps)
	if copied == latest {
		slice.writeBits(0, 2) // no reference count override or list modification
	} else {
		// The list starts with copied: modification_of_pic_nums_idc 0, abs_diff_pic_num_minus1, and 3 to end (H.264, 7.3.3.1).
		slice.writeBits(1, 2)
		slice.writeGolomb(0, int((latest.frameNumber-copied.frameNumber)&(1<<frameNumberBits-1)), 3)
	}
	slice.writeGolomb(0, 1) // slice_qp_delta, deblocking off
	// mb_skip_run covers the picture.
	slice.writeGolomb(countMacroblocks(sps))
	return finishRepeat(&slice, sps)
}

// EncodeBlank returns a grey picture that takes the place of repeat, a result of EncodeRepeat. It has about a byte for each macroblock.
func EncodeBlank(repeat []byte, sps *h264.SPS) []byte {
	order, _, _ := parsePicture(repeat, sps)
	return encodeBlank(order.frameNumber, order.orderCount, sps)
}

// EncodeBlank returns the grey picture to present directly after the picture on screen, or nil without a reference picture. It supports interlaced video.
func (h *PictureHistory) EncodeBlank() []byte {
	if !h.containsReference() {
		return nil
	}
	shown := h.findShown()
	latest, _ := h.selectReference(shown)
	return encodeBlank(latest.frameNumber+1, shown.orderCount+1, h.sps)
}

func encodeBlank(frameNumber, orderCount uint64, sps *h264.SPS) []byte {
	slice := startRepeat(SliceI, frameNumber, orderCount, sps)
	slice.writeGolomb(0, 1) // slice_qp_delta, deblocking off
	// I_16x16 with DC prediction is followed by one bit for each of these: the chroma prediction
	// mode of 4:2:0 and 4:2:2, mb_qp_delta, and the empty DC block of luma, or of each plane in 4:4:4.
	const intraDC = 3
	bitCount := [...]int{2, 3, 3, 4}[sps.ChromaFormatIdc&3]
	for address := range countMacroblocks(sps) {
		if sps.MbAdaptiveFrameFieldFlag && address%2 == 0 {
			slice.writeBits(0, 1) // mb_field_decoding_flag
		}
		slice.writeGolomb(intraDC)
		slice.writeBits(1<<bitCount-1, bitCount)
	}
	return finishRepeat(&slice, sps)
}

func countMacroblocks(sps *h264.SPS) int {
	mapUnitCount := int(sps.PicWidthInMbsMinus1+1) * int(sps.PicHeightInMapUnitsMinus1+1)
	if sps.FrameMbsOnlyFlag {
		return mapUnitCount
	}
	return 2 * mapUnitCount
}

// startRepeat writes the slice header of a picture that is no reference, up to pic_order_cnt_lsb.
func startRepeat(sliceType SliceType, frameNumber, orderCount uint64, sps *h264.SPS) writer {
	slice := writer{buffer: []byte{byte(h264.NALUTypeNonIDR)}}
	slice.writeGolomb(0, int(sliceType), repeatPictureSetID)
	slice.writeBits(frameNumber, int(sps.Log2MaxFrameNumMinus4+4))
	if !sps.FrameMbsOnlyFlag {
		slice.writeBits(0, 1) // field_pic_flag
	}
	if sps.PicOrderCntType == 0 {
		slice.writeBits(orderCount, int(sps.Log2MaxPicOrderCntLsbMinus4+4))
	}
	return slice
}

func finishRepeat(slice *writer, sps *h264.SPS) []byte {
	return AppendNALUnit(AppendNALUnit(nil, encodePictureSet(repeatPictureSetID, int(sps.ID))), finishNALUnit(slice))
}

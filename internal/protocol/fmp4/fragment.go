package fmp4

import (
	"encoding/binary"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	boxHeaderSize = 8
	mfhdSize      = 16
	tfhdSize      = 16
	tfdtSize      = 20
	trunBaseSize  = 20

	tfhdDefaultBaseIsMoof = 0x020000
	tfhdDefaultDuration   = 0x000008

	trunDataOffset        = 0x000001
	trunDuration          = 0x000100
	trunSize              = 0x000200
	trunFlags             = 0x000400
	trunCompositionOffset = 0x000800

	sampleFlagsKeyframe = 0x02000000
	sampleFlagsDelta    = 0x01010000
	boxVersion1         = 1 << 24
)

// EncodePart returns the canonical bytes of a part with a media.Frame payload:
// one moof and one mdat box, for track ID 1. An empty payload gives no bytes.
func EncodePart(index uint64, payload []byte) ([]byte, error) {
	frames, err := media.DecodeFrames(make([]media.Frame, 0, 16), payload)
	if err != nil {
		return nil, err
	}
	return AppendPart(nil, index, frames), nil
}

// AppendPart is EncodePart for decoded frames.
func AppendPart(buffer []byte, index uint64, frames []media.Frame) []byte {
	return AppendFragment(buffer, uint32(index)+1, 1, frames)
}

// AppendPartStart is AppendPart without the data of the last frame, which must follow. frames must not be empty.
func AppendPartStart(buffer []byte, index uint64, frames []media.Frame) []byte {
	return appendFragment(buffer, uint32(index)+1, 1, frames, len(frames)-1)
}

// SplitPart returns pieces whose concatenation is AppendPart. All but the first are the Data of frames.
func SplitPart(index uint64, frames []media.Frame) [][]byte {
	if len(frames) == 0 {
		return nil
	}
	pieces := append(make([][]byte, 0, 1+len(frames)), appendFragment(nil, uint32(index)+1, 1, frames, 0))
	for _, frame := range frames {
		pieces = append(pieces, frame.Data)
	}
	return pieces
}

// AppendFragment appends a moof and an mdat box for consecutive frames of one
// track. It omits per-sample fields that are not needed, because they would add
// 6% to audio on a link that has room for little else.
func AppendFragment(buffer []byte, sequenceNumber, trackID uint32, frames []media.Frame) []byte {
	if len(frames) == 0 {
		return buffer
	}
	return appendFragment(buffer, sequenceNumber, trackID, frames, len(frames))
}

// appendFragment appends the data of only the first copiedCount frames.
func appendFragment(buffer []byte, sequenceNumber, trackID uint32, frames []media.Frame, copiedCount int) []byte {
	fields, mediaSize, copiedSize := uint32(trunSize), 0, 0
	for position, frame := range frames {
		if mediaSize += len(frame.Data); position < copiedCount {
			copiedSize = mediaSize
		}
		if frame.Duration != frames[0].Duration {
			fields |= trunDuration
		}
		// Without flags, the default of 0 in trex marks every sample as a sync sample.
		if !frame.Keyframe {
			fields |= trunFlags
		}
		if frame.CompositionOffset != 0 {
			fields |= trunCompositionOffset
		}
	}
	sampleTable := make([]byte, 0, 256)
	for _, frame := range frames {
		sampleTable = appendSample(sampleTable, fields, frame)
	}
	trafSize := boxHeaderSize + tfhdSize + 4 + tfdtSize + trunBaseSize + len(sampleTable)
	moofSize := boxHeaderSize + mfhdSize + trafSize
	decodeTime := uint64(frames[0].DecodeTime)

	buffer = slices.Grow(buffer, moofSize+boxHeaderSize+copiedSize)
	buffer = appendBox(buffer, moofSize, "moof")
	buffer = appendBox(buffer, mfhdSize, "mfhd", 0, sequenceNumber)
	buffer = appendBox(buffer, trafSize, "traf")
	buffer = appendBox(buffer, tfhdSize+4, "tfhd", tfhdDefaultBaseIsMoof|tfhdDefaultDuration, trackID, uint32(frames[0].Duration))
	buffer = appendBox(buffer, tfdtSize, "tfdt", boxVersion1, uint32(decodeTime>>32), uint32(decodeTime))
	buffer = appendBox(buffer, trunBaseSize+len(sampleTable), "trun",
		boxVersion1|trunDataOffset|fields, uint32(len(frames)), uint32(moofSize+boxHeaderSize))
	buffer = appendBox(append(buffer, sampleTable...), boxHeaderSize+mediaSize, "mdat")
	for _, frame := range frames[:copiedCount] {
		buffer = append(buffer, frame.Data...)
	}
	return buffer
}

func appendSample(table []byte, fields uint32, frame media.Frame) []byte {
	if fields&trunDuration != 0 {
		table = binary.BigEndian.AppendUint32(table, uint32(frame.Duration))
	}
	table = binary.BigEndian.AppendUint32(table, uint32(len(frame.Data)))
	if fields&trunFlags != 0 {
		flags := uint32(sampleFlagsDelta)
		if frame.Keyframe {
			flags = sampleFlagsKeyframe
		}
		table = binary.BigEndian.AppendUint32(table, flags)
	}
	if fields&trunCompositionOffset != 0 {
		table = binary.BigEndian.AppendUint32(table, uint32(frame.CompositionOffset))
	}
	return table
}

// EventScheme is the scheme_id_uri of timed events in emsg boxes.
const EventScheme = "urn:livedge:event"

// AppendEvent appends a version 1 emsg box (ISO 23009-1, 5.10.3.3) at
// milliseconds on the file's timeline.
func AppendEvent(buffer []byte, id uint32, milliseconds uint64, value string, message []byte) []byte {
	text := EventScheme + "\x00" + value + "\x00"
	buffer = appendBox(buffer, boxHeaderSize+24+len(text)+len(message), "emsg",
		boxVersion1, 1000, uint32(milliseconds>>32), uint32(milliseconds), 0, id)
	return append(append(buffer, text...), message...)
}

// appendBox appends a box header and the box's leading 32-bit fields.
func appendBox(buffer []byte, size int, boxType string, fields ...uint32) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(size)), boxType...)
	for _, field := range fields {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

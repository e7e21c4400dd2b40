package gateway

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

var startCode = []byte{0, 0, 1}

// unitSplitter finds the NAL units of one track's messages, however they are delimited.
// The codec library's splitters stop at 50 units, which sliced encoding exceeds.
type unitSplitter struct {
	// lengthSize is that of the latest sequence header.
	lengthSize int
	// A message that starts with 00 00 01 has a start code or a length from 256 to
	// 511. usesLengths and usesStartCodes tell which of them other messages had.
	usesLengths, usesStartCodes bool
	// isByteStream is true if every message has start codes.
	isByteStream bool
}

// splitFrame returns the NAL units of data, and whether data is exactly those, each after its length.
func (s *unitSplitter) splitFrame(data []byte) (units [][]byte, isRegular bool, err error) {
	if s.isByteStream {
		return appendDelimitedUnits(nil, data), false, nil
	}
	hasLongStartCode, isAmbiguous := data[0] == 0 && bytes.HasPrefix(data[1:], startCode), bytes.HasPrefix(data, startCode)
	if !isAmbiguous || s.usesLengths || !s.usesStartCodes {
		if units, err = s.splitAtLengths(data); err == nil {
			s.usesLengths = s.usesLengths || !isAmbiguous
			return units, s.isRegular(data, units), nil
		}
	}
	if hasLongStartCode || isAmbiguous && !s.usesLengths {
		s.usesStartCodes = true
		return appendDelimitedUnits(nil, data), false, nil
	}
	return nil, false, err
}

func (s *unitSplitter) isRegular(data []byte, units [][]byte) bool {
	for _, unit := range units {
		if readLength(data, s.lengthSize) != len(unit) {
			return false
		}
		data = data[s.lengthSize+len(unit):]
	}
	return len(data) == 0
}

func readLength(data []byte, lengthSize int) (length int) {
	for _, digit := range data[:min(lengthSize, len(data))] {
		length = length<<8 | int(digit)
	}
	return length
}

func (s *unitSplitter) splitAtLengths(data []byte) (units [][]byte, err error) {
	// Fewer bytes than a length after the last unit are padding.
	for len(data) > s.lengthSize {
		end := s.lengthSize + readLength(data, s.lengthSize)
		if end > len(data) {
			return nil, fmt.Errorf("NAL unit length %d exceeds the remaining %d bytes of its frame", end-s.lengthSize, len(data)-s.lengthSize)
		}
		units, data = appendDelimitedUnits(units, data[s.lengthSize:end]), data[end:]
	}
	return units, nil
}

// appendDelimitedUnits appends the units between the start codes of data, except empty and forbidden ones (H.264, 7.4.1).
func appendDelimitedUnits(units [][]byte, data []byte) [][]byte {
	for unit := range bytes.SplitSeq(data, startCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && unit[0]&0x80 == 0 && bitstream.GetUnitType(unit) != 0 {
			units = append(units, unit)
		}
	}
	return units
}

// splitHeader returns the parameter sets of a sequence header: a configuration record, or units with start codes.
func (s *unitSplitter) splitHeader(data []byte) (units [][]byte, err error) {
	if data[0] == 0 && bytes.HasPrefix(bytes.TrimLeft(data, "\x00"), []byte{1}) {
		if units = appendDelimitedUnits(nil, data); len(units) == 0 {
			return nil, errors.New("the AVC sequence header has no NAL unit")
		}
		return units, nil
	}
	sequenceSets, pictureSets, err := bitstream.ParseAVCConfig(data)
	if err != nil {
		return nil, err
	}
	for _, set := range append(sequenceSets, pictureSets...) {
		units = appendDelimitedUnits(units, set)
	}
	*s = unitSplitter{lengthSize: int(data[4]&3) + 1, isByteStream: s.isByteStream}
	return units, nil
}

package bitstream

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// AppendNALUnit appends unit with a 4-byte length prefix.
func AppendNALUnit(accessUnit, unit []byte) []byte {
	return append(binary.BigEndian.AppendUint32(accessUnit, uint32(len(unit))), unit...)
}

// JoinNALUnits returns the access unit that consists of units.
func JoinNALUnits(units [][]byte) []byte {
	size := 0
	for _, unit := range units {
		size += 4 + len(unit)
	}
	accessUnit := make([]byte, 0, size)
	for _, unit := range units {
		accessUnit = AppendNALUnit(accessUnit, unit)
	}
	return accessUnit
}

// NALUnits iterates over the non-empty NAL units of a length-prefixed access
// unit, and stops at the first length that exceeds the input.
func NALUnits(accessUnit []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(accessUnit) >= 4 {
			end := 4 + int(binary.BigEndian.Uint32(accessUnit))
			if end > len(accessUnit) || end > 4 && !yield(accessUnit[4:end]) {
				return
			}
			accessUnit = accessUnit[end:]
		}
	}
}

// EncodeAVCConfig returns an AVCDecoderConfigurationRecord with 4-byte NAL unit lengths. sps has at least 4 bytes.
func EncodeAVCConfig(sps, pps []byte) []byte {
	return encodeAVCConfigLists([][]byte{sps}, [][]byte{pps})
}

func encodeAVCConfigLists(sequenceSets, pictureSets [][]byte) []byte {
	appendSets := func(record []byte, sets [][]byte) []byte {
		for _, set := range sets {
			record = append(binary.BigEndian.AppendUint16(record, uint16(len(set))), set...)
		}
		return record
	}
	first := sequenceSets[0]
	record := appendSets([]byte{1, first[1], first[2], first[3], 0xff, 0xe0 | byte(len(sequenceSets))}, sequenceSets)
	return appendSets(append(record, byte(len(pictureSets))), pictureSets)
}

// ParseAVCConfig returns the parameter sets of an AVCDecoderConfigurationRecord
// (ISO 14496-15, 5.3.3.1). Both lists have at least one non-empty element.
func ParseAVCConfig(record []byte) (sequenceSets, pictureSets [][]byte, err error) {
	reader := wire.NewReader(record)
	reader.ReadFixed(5)
	readSets := func(count uint8) (sets [][]byte) {
		for range count {
			size := uint64(reader.ReadUint8())<<8 | uint64(reader.ReadUint8())
			if set := reader.ReadFixed(size); len(set) > 0 {
				sets = append(sets, set)
			}
		}
		return sets
	}
	sequenceSets = readSets(reader.ReadUint8() & 0x1f)
	pictureSets = readSets(reader.ReadUint8())
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("parse AVC configuration: %w", err)
	}
	if len(sequenceSets) == 0 || len(pictureSets) == 0 {
		return nil, nil, fmt.Errorf("AVC configuration has %d SPS and %d PPS, expected at least one of each", len(sequenceSets), len(pictureSets))
	}
	return sequenceSets, pictureSets, nil
}

// finishNALUnit adds the trailing bits and emulation prevention bytes (H.264, 7.4.1).
func finishNALUnit(w *writer) []byte {
	w.writeBits(1, 1)
	return addEmulationPrevention(w.buffer)
}

func addEmulationPrevention(payload []byte) []byte {
	if !bytes.Contains(payload, []byte{0, 0}) {
		return payload
	}
	unit := make([]byte, 0, len(payload)+8)
	zeroCount := 0
	for _, value := range payload {
		if zeroCount == 2 && value <= 3 {
			unit, zeroCount = append(unit, 3), 0
		}
		if unit = append(unit, value); value == 0 {
			zeroCount++
		} else {
			zeroCount = 0
		}
	}
	return unit
}

package bitstream

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxParameterSetSize lets an SPS and a PPS fit into a configuration of 2,048 bytes.
const maxParameterSetSize = 1016

// SequenceSet is an SPS.
type SequenceSet struct {
	// Unit is the result of RepairSequenceSet for received.
	Unit, received []byte
	Parsed         *h264.SPS
}

type pictureSet struct {
	unit          []byte
	sequenceSetID uint32
}

// ParameterSets has a track's latest SPS and PPS for each identifier, as a decoder
// does, whether they came in-band or in a configuration. The zero value is empty.
type ParameterSets struct {
	sequenceSets map[uint32]*SequenceSet
	pictureSets  map[uint32]pictureSet
}

// IsParameterSet reports whether unit is an SPS or a PPS.
func IsParameterSet(unit []byte) bool {
	unitType := GetUnitType(unit)
	return unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS
}

// Add stores an SPS or a PPS, and reports whether it is new and whether it needed repair.
func (p *ParameterSets) Add(unit []byte) (isNew, isRepaired bool, err error) {
	if len(unit) > maxParameterSetSize {
		return false, false, fmt.Errorf("parameter set size %d exceeds %d", len(unit), maxParameterSetSize)
	}
	if p.pictureSets == nil {
		p.sequenceSets, p.pictureSets = map[uint32]*SequenceSet{}, map[uint32]pictureSet{}
	}
	if GetUnitType(unit) == h264.NALUTypePPS {
		reader := newHeaderReader(unit)
		id, sequenceSetID := reader.readGolomb("pic_parameter_set_id", 255), reader.readGolomb("seq_parameter_set_id", 31)
		if reader.err != nil {
			return false, false, fmt.Errorf("parse PPS: %w", reader.err)
		}
		if isNew = !bytes.Equal(p.pictureSets[id].unit, unit); isNew {
			p.pictureSets[id] = pictureSet{bytes.Clone(unit), sequenceSetID}
		}
		return isNew, false, nil
	}
	for _, known := range p.sequenceSets {
		if bytes.Equal(known.received, unit) {
			return false, false, nil
		}
	}
	added := &SequenceSet{received: bytes.Clone(unit)}
	if added.Unit, added.Parsed, err = RepairSequenceSet(added.received); err != nil {
		return false, false, err
	} else if added.Parsed.ID > 31 {
		return false, false, fmt.Errorf("seq_parameter_set_id %d exceeds 31", added.Parsed.ID)
	}
	p.sequenceSets[added.Parsed.ID] = added
	return true, !bytes.Equal(added.Unit, unit), nil
}

// FindActive returns the SPS and the PPS of a slice that names pictureSetID. The SPS is nil if either is missing.
func (p *ParameterSets) FindActive(pictureSetID uint32) (*SequenceSet, []byte) {
	if pps, found := p.pictureSets[pictureSetID]; found {
		return p.sequenceSets[pps.sequenceSetID], pps.unit
	}
	return nil, nil
}

// FindFirst is FindActive for the PPS with the lowest identifier.
func (p *ParameterSets) FindFirst() (*SequenceSet, []byte) {
	if len(p.pictureSets) == 0 {
		return nil, nil
	}
	return p.FindActive(slices.Min(slices.Collect(maps.Keys(p.pictureSets))))
}

// ReplaceSets returns the units of a picture with active and each PPS that refers to it in
// place of its own parameter sets, or with none if active is nil. A delimiter stays first (H.264, 7.4.1.2.3).
func (p *ParameterSets) ReplaceSets(units [][]byte, active *SequenceSet) (replaced [][]byte) {
	isDelimiter := func(unit []byte) bool { return GetUnitType(unit) == h264.NALUTypeAccessUnitDelimiter }
	if position := slices.IndexFunc(units, isDelimiter); position >= 0 {
		replaced = append(replaced, units[position])
	}
	if active != nil {
		replaced = append(replaced, active.Unit)
		for _, id := range slices.Sorted(maps.Keys(p.pictureSets)) {
			if pps := p.pictureSets[id]; pps.sequenceSetID == active.Parsed.ID {
				replaced = append(replaced, pps.unit)
			}
		}
	}
	for _, unit := range units {
		if !IsParameterSet(unit) && !isDelimiter(unit) {
			replaced = append(replaced, unit)
		}
	}
	return replaced
}

// ReadInBandConfig returns an AVCDecoderConfigurationRecord with the parameter sets of accessUnit, or nil.
func ReadInBandConfig(accessUnit []byte) []byte {
	var sets ParameterSets
	for unit := range NALUnits(accessUnit) {
		if IsParameterSet(unit) {
			_, _, _ = sets.Add(unit) // A malformed set is missing below.
		}
	}
	if sps, pps := sets.FindFirst(); sps != nil {
		return EncodeAVCConfig(sps.Unit, pps)
	}
	return nil
}

// RemoveOutdatedSets returns record, an AVCDecoderConfigurationRecord, with only the parameter sets that a decoder keeps: the
// last of each identifier, and no SPS without a PPS. The last PPS and its SPS come first, because those describe the track.
// A record with one set of each kind, or with a malformed one, is returned as it is.
func RemoveOutdatedSets(record []byte) []byte {
	sequenceSets, pictureSets, err := ParseAVCConfig(record)
	if err != nil || len(sequenceSets)+len(pictureSets) == 2 {
		return record
	}
	var sets ParameterSets
	for _, unit := range slices.Concat(sequenceSets, pictureSets) {
		if _, _, err := sets.Add(unit); err != nil {
			return record
		}
	}
	var keptSequenceSets, keptPictureSets [][]byte
	for _, unit := range slices.Backward(pictureSets) {
		reader := newHeaderReader(unit)
		if sps, pps := sets.FindActive(reader.readGolomb("pic_parameter_set_id", 255)); sps != nil {
			keptSequenceSets, keptPictureSets = appendIfMissing(keptSequenceSets, sps.received), appendIfMissing(keptPictureSets, pps)
		}
	}
	if len(keptSequenceSets) == 0 || len(keptSequenceSets) == 1 && len(sequenceSets) == 1 && len(keptPictureSets) == len(pictureSets) {
		return record
	}
	reduced := encodeAVCConfigLists(keptSequenceSets, keptPictureSets)
	reduced[4] = record[4] // lengthSizeMinusOne
	return reduced
}

func appendIfMissing(units [][]byte, unit []byte) [][]byte {
	if slices.ContainsFunc(units, func(known []byte) bool { return bytes.Equal(known, unit) }) {
		return units
	}
	return append(units, unit)
}

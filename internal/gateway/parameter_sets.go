package gateway

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// maxParameterSetSize lets an SPS and a PPS fit into one configuration.
const maxParameterSetSize = publish.MaxConfigSize/2 - 8

type sequenceSet struct {
	// received is the encoder's unit, and unit the repaired one.
	received, unit []byte
	parsed         *h264.SPS
}

type pictureSet struct {
	unit          []byte
	sequenceSetID uint32
}

// parameterSets has a track's latest SPS and PPS for each identifier, as a
// decoder does, whether they came in-band or in a sequence header.
type parameterSets struct {
	sequenceSets map[uint32]*sequenceSet
	pictureSets  map[uint32]pictureSet
}

func newParameterSets() parameterSets {
	return parameterSets{map[uint32]*sequenceSet{}, map[uint32]pictureSet{}}
}

func isParameterSet(unit []byte) bool {
	unitType := bitstream.GetUnitType(unit)
	return unitType == h264.NALUTypeSPS || unitType == h264.NALUTypePPS
}

// add stores an SPS or a PPS, and reports whether it is new and whether it needed repair.
func (p parameterSets) add(unit []byte) (isNew, isRepaired bool, err error) {
	if len(unit) > maxParameterSetSize {
		return false, false, fmt.Errorf("parameter set size %d exceeds %d", len(unit), maxParameterSetSize)
	}
	if bitstream.GetUnitType(unit) == h264.NALUTypePPS {
		id, sequenceSetID, err := bitstream.ParsePictureSetIDs(unit)
		if err != nil {
			return false, false, fmt.Errorf("parse PPS: %w", err)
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
	added := &sequenceSet{received: bytes.Clone(unit)}
	if added.unit, added.parsed, err = bitstream.RepairSequenceSet(added.received); err != nil {
		return false, false, err
	} else if added.parsed.ID > 31 {
		return false, false, fmt.Errorf("seq_parameter_set_id %d exceeds 31", added.parsed.ID)
	}
	p.sequenceSets[added.parsed.ID] = added
	return true, !bytes.Equal(added.unit, unit), nil
}

// findActive returns the parameter sets of a slice that names pictureSetID, or nil.
func (p parameterSets) findActive(pictureSetID uint32) (*sequenceSet, []byte) {
	if pps, found := p.pictureSets[pictureSetID]; found {
		return p.sequenceSets[pps.sequenceSetID], pps.unit
	}
	return nil, nil
}

// findFirst is findActive for the PPS with the lowest identifier.
func (p parameterSets) findFirst() (*sequenceSet, []byte) {
	if len(p.pictureSets) == 0 {
		return nil, nil
	}
	return p.findActive(slices.Min(slices.Collect(maps.Keys(p.pictureSets))))
}

// listUnits returns active and each PPS that refers to it.
func (p parameterSets) listUnits(active *sequenceSet) [][]byte {
	units := [][]byte{active.unit}
	for _, id := range slices.Sorted(maps.Keys(p.pictureSets)) {
		if pps := p.pictureSets[id]; pps.sequenceSetID == active.parsed.ID {
			units = append(units, pps.unit)
		}
	}
	return units
}

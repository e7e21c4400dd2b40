package gateway

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// pairFields appends p to a.completed. The two fields of a frame become one picture, because a decoder returns one for both.
func (a *pictureAssembler) pairFields(p *picture) {
	sps, _ := a.sets.FindActive(p.header.PictureSetID)
	position := slices.IndexFunc(p.units, bitstream.HasSliceHeader)
	field, isField := bitstream.ReadField(p.units[position], sps.Parsed)
	isSingleField := isField && !slices.ContainsFunc(p.units[position+1:], func(unit []byte) bool {
		if !bitstream.HasSliceHeader(unit) {
			return false
		}
		other, _ := bitstream.ReadField(unit, sps.Parsed)
		return other != field
	})
	isIDR := bitstream.GetUnitType(p.units[position]) == h264.NALUTypeIDR
	if first := a.firstField; first != nil && isSingleField && !isIDR && field == (bitstream.Field{FrameNumber: a.field.FrameNumber, IsBottom: !a.field.IsBottom}) {
		first.units, first.packet.Data = slices.Concat(first.units, slices.DeleteFunc(p.units, isDelimiter)), nil
		a.flushField()
		return
	}
	if a.flushField(); isSingleField {
		a.firstField, a.field = p, field
	} else {
		a.completed = append(a.completed, p)
	}
}

func isDelimiter(unit []byte) bool {
	return bitstream.GetUnitType(unit) == h264.NALUTypeAccessUnitDelimiter
}

// flushField completes a first field, with or without the second.
func (a *pictureAssembler) flushField() {
	if a.firstField != nil {
		a.completed, a.firstField = append(a.completed, a.firstField), nil
	}
}

package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxLeadingBytes and maxLeadingUnits limit the NAL units that wait for the next picture.
	maxLeadingBytes = 64 << 10
	maxLeadingUnits = 512
	// maxSliceTimestampSpread is how far the messages of one picture may be apart.
	maxSliceTimestampSpread = 15 * time.Millisecond
)

// picture is one access unit.
type picture struct {
	// packet is the message with the first slice. Its Data is nil unless that is exactly units.
	packet source.Packet
	units  [][]byte
	size   int
	// header is that of the first slice.
	header  bitstream.SliceHeader
	isIntra bool
	// isJoinPoint is true if a decoder can start at the picture. config is the
	// track's configuration from the picture on. completePicture sets both.
	isJoinPoint bool
	config      []byte
	// followsLoss is true if the protocol has reported lost video since the previous picture.
	followsLoss bool
}

func (p *picture) encode() []byte {
	if p.packet.Data != nil {
		return p.packet.Data
	}
	return bitstream.JoinNALUnits(p.units)
}

// pictureAssembler turns one video track's messages into well-formed access units.
type pictureAssembler struct {
	// report takes each defect, with an error if the track is unusable while it recurs.
	report   func(Defect, error)
	splitter unitSplitter
	sets     bitstream.ParameterSets
	// config is nil until the track has parameter sets. configured is its SPS.
	config     []byte
	configured *bitstream.SequenceSet
	// leading is the NAL units that arrived after the last slice.
	leading     [][]byte
	leadingSize int
	// open is a picture that may get further slices. Only the next message shows
	// that, so pictures are held until the track has shown that it sends them whole.
	open                                 *picture
	hasStarted, sendsWhole, hasSentSplit bool
	needsJoinPoint                       bool
	losses                               lossDetector
	// firstField waits for the other field of its frame, and field identifies it.
	firstField *picture
	field      bitstream.Field
	// completed is the pictures that the caller has not taken.
	completed []*picture
}

func newPictureAssembler(report func(Defect, error)) *pictureAssembler {
	return &pictureAssembler{report: report, splitter: unitSplitter{lengthSize: 4}}
}

// addPacket appends the pictures that packet completes to a.completed.
func (a *pictureAssembler) addPacket(packet source.Packet) error {
	units, err := a.splitPacket(&packet)
	first := slices.IndexFunc(units, bitstream.HasSliceHeader)
	added := &picture{packet: packet, units: units, isIntra: true}
	for index := len(units) - 1; index >= 0 && err == nil; index-- {
		if added.size += len(units[index]); bitstream.HasSliceHeader(units[index]) {
			added.header, err = bitstream.ParseSliceHeader(units[index])
			added.isIntra = added.isIntra && added.header.Type == bitstream.SliceI
		}
	}
	switch {
	case err != nil:
		// Later frames conceal one lost picture, but every one of them depends on a keyframe.
		a.flush()
		a.needsJoinPoint = a.needsJoinPoint || packet.Keyframe && !packet.IsConfig
		a.report(DefectMalformed, err)
	case first < 0:
		a.addLeadingUnits(units)
	case added.header.FirstMacroblock > 0:
		return a.continuePicture(added, units[first:])
	default:
		a.sendsWhole, a.hasStarted = a.hasStarted && !a.hasSentSplit, true
		a.flush()
		added.followsLoss, a.losses.isReported = a.losses.isReported, false
		if a.open = added; len(a.leading) > 0 {
			added.units, added.packet.Data = append(a.leading, units...), nil
			a.leading, a.leadingSize = nil, 0
		}
		if a.sendsWhole {
			a.flush()
		}
	}
	return nil
}

// splitPacket sets packet.Data to nil unless it is the units with 4-byte lengths.
func (a *pictureAssembler) splitPacket(packet *source.Packet) ([][]byte, error) {
	data := packet.Data
	if packet.Data = nil; packet.IsConfig {
		return a.splitter.splitHeader(data)
	}
	units, isRegular, err := a.splitter.splitFrame(data)
	if err != nil && data[0] == 1 {
		// A configuration record starts with its version.
		if sets, headerError := a.splitter.splitHeader(data); headerError == nil {
			units, err = sets, nil
		}
	}
	if isRegular && a.splitter.lengthSize == 4 {
		packet.Data = data
	} else if !isRegular && err == nil {
		a.report(DefectFraming, nil)
	}
	return units, err
}

// addLeadingUnits keeps the units that can start an access unit (H.264, 7.4.1.2.3).
func (a *pictureAssembler) addLeadingUnits(units [][]byte) {
	for _, unit := range units {
		switch unitType := bitstream.GetUnitType(unit); {
		case bitstream.IsParameterSet(unit) && a.config == nil:
			a.addParameterSet(unit)
		case unitType >= h264.NALUTypeSEI && unitType <= h264.NALUTypeAccessUnitDelimiter:
			a.leading, a.leadingSize = append(a.leading, bytes.Clone(unit)), a.leadingSize+len(unit)
		}
	}
	if a.config == nil {
		// The track is declared before its first frame.
		a.updateConfig(a.sets.FindFirst())
	}
	for len(a.leading) > maxLeadingUnits || len(a.leading) > 0 && a.leadingSize > maxLeadingBytes {
		a.leading, a.leadingSize = a.leading[1:], a.leadingSize-len(a.leading[0])
	}
}

func (a *pictureAssembler) continuePicture(added *picture, sliceUnits [][]byte) error {
	a.sendsWhole, a.hasSentSplit = false, true
	open := a.open
	if open == nil || (added.packet.DecodeTime-open.packet.DecodeTime).Abs() > maxSliceTimestampSpread {
		a.report(DefectUndecodable, errors.New("a slice does not follow the start of its picture"))
		return nil
	}
	a.report(DefectFraming, nil)
	// Some senders repeat the delimiter and the parameter sets before each slice.
	a.leading = slices.DeleteFunc(a.leading, func(unit []byte) bool { return !bitstream.IsParameterSet(unit) })
	open.units, open.packet.Data = append(open.units, sliceUnits...), nil
	open.isIntra, open.packet.Keyframe = open.isIntra && added.isIntra, open.packet.Keyframe || added.packet.Keyframe
	if open.size += added.size; open.size > publish.MaxVideoFrameSize {
		return fmt.Errorf("frame size %d exceeds the limit of %d bytes", open.size, publish.MaxVideoFrameSize)
	}
	return nil
}

// flush completes the open picture.
func (a *pictureAssembler) flush() {
	if a.open != nil && a.completePicture(a.open) {
		a.pairFields(a.open)
	}
	a.open = nil
}

// completePicture gives a join point the current parameter sets, and reports whether p can be decoded.
func (a *pictureAssembler) completePicture(p *picture) bool {
	var hasSets, hasNewSets, isIDR, isRecoveryPoint bool
	for _, unit := range p.units {
		if bitstream.IsParameterSet(unit) {
			hasSets, hasNewSets = true, a.addParameterSet(unit) || hasNewSets
		}
		isIDR = isIDR || bitstream.GetUnitType(unit) == h264.NALUTypeIDR
		isRecoveryPoint = isRecoveryPoint || bitstream.GetUnitType(unit) == h264.NALUTypeSEI && hasRecoveryPoint(unit)
	}
	p.isJoinPoint = isIDR || isRecoveryPoint || p.packet.Keyframe && p.isIntra
	if p.isJoinPoint && !isIDR && (!isRecoveryPoint || !p.isIntra) {
		// Chromium starts only at a recovery point whose recovery_frame_cnt is 0, which intra refresh does not send.
		p.units = slices.Insert(p.units, slices.IndexFunc(p.units, bitstream.HasSliceHeader), bitstream.RecoveryPointUnit)
	}
	sps, pps := a.sets.FindActive(p.header.PictureSetID)
	if lostCount := a.losses.countLostPictures(p); lostCount > 1 ||
		lostCount == 1 && sps != nil && bitstream.ReadFrameNumber(p.units[slices.IndexFunc(p.units, bitstream.HasSliceHeader)], sps.Parsed) == 1 {
		// Later pictures conceal one lost picture, unless it was a keyframe.
		a.needsJoinPoint = true
	}
	switch {
	case sps == nil:
		a.needsJoinPoint = true
		a.report(DefectUndecodable, fmt.Errorf("video frames name PPS %d, which is missing or has no SPS", p.header.PictureSetID))
		return false
	case a.needsJoinPoint && !p.isJoinPoint:
		// The next keyframe ends this, however long its interval is.
		a.report(DefectUndecodable, nil)
		return false
	case p.isJoinPoint || hasNewSets:
		p.units, p.packet.Data = a.sets.ReplaceSets(p.units, sps), nil
	case hasSets:
		p.units, p.packet.Data = a.sets.ReplaceSets(p.units, nil), nil
	}
	if p.isJoinPoint || a.config == nil {
		a.updateConfig(sps, pps)
	}
	a.needsJoinPoint, p.config = false, a.config
	return true
}

func (a *pictureAssembler) addParameterSet(unit []byte) bool {
	isNew, isRepaired, err := a.sets.Add(unit)
	if err != nil {
		a.report(DefectMalformed, err)
	} else if isRepaired {
		a.report(DefectSequenceSet, nil)
	}
	return isNew
}

// updateConfig follows a change of the SPS. A change of the PPS alone is only
// in-band, because some encoders make one at every keyframe, and a new configuration is a discontinuity.
func (a *pictureAssembler) updateConfig(sps *bitstream.SequenceSet, pps []byte) {
	if sps != nil && sps != a.configured {
		a.configured, a.config = sps, bitstream.EncodeAVCConfig(sps.Unit, pps)
	}
}

// hasRecoveryPoint reports whether an SEI NAL unit has a recovery point message (H.264, 7.3.2.3).
func hasRecoveryPoint(unit []byte) bool {
	for payloadType := range bitstream.SEIMessages(unit) {
		if payloadType == bitstream.RecoveryPointType {
			return true
		}
	}
	return false
}

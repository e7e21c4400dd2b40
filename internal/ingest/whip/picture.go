package whip

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// keyframeInterval is the longest time without a keyframe. Browsers send one only on request, and viewers join only at one.
	keyframeInterval = 2 * time.Second
	// keyframeRequestInterval separates the requests while none is answered.
	keyframeRequestInterval = time.Second
)

var errPacketLoss = errors.New("RTP packets were lost, so video is dropped until the next keyframe")

// picture is one access unit with start codes.
type picture struct {
	timestamp uint32
	arrivedAt time.Time
	data      []byte
}

// pictureAssembler turns the ordered RTP packets of an H.264 track (RFC 6184) into decodable pictures. It does no I/O.
type pictureAssembler struct {
	depacketizer codecs.H264Packet
	open         picture
	// payloadSize counts the open picture's bytes, also those that depacketizer holds.
	payloadSize int
	// isDamaged is true if the open picture lacks a packet, and isDecodable from a keyframe until a loss.
	isDamaged, isDecodable  bool
	keyframeAt, requestedAt time.Time
	// needsKeyframe is set by the caller, to request one before keyframeInterval has passed.
	needsKeyframe bool
}

// addPacket passes each picture that packet completes to write. It returns an error when the track becomes undecodable.
func (a *pictureAssembler) addPacket(packet arrival, write func(picture)) (err error) {
	if packet.followsLoss {
		err = errPacketLoss
	}
	// A packet without a payload is padding.
	if len(packet.Payload) == 0 {
		return a.discardPicture(err)
	}
	if packet.Timestamp != a.open.timestamp {
		// The picture had no marker, or has lost it.
		err = a.discardPicture(err)
		a.flush(write)
		a.isDamaged = packet.followsLoss && !startsKeyframe(packet.Payload)
	} else {
		err = a.discardPicture(err)
	}
	// Packets that are lost before a track's first one leave no gap in the sequence numbers.
	if a.payloadSize == 0 && continuesUnit(packet.Payload) {
		err = errors.Join(err, a.discardPicture(errPacketLoss))
	}
	a.open.timestamp, a.open.arrivedAt = packet.Timestamp, packet.arrivedAt
	if a.payloadSize += len(packet.Payload); a.payloadSize > publish.MaxVideoFrameSize {
		err = a.discardPicture(fmt.Errorf("a frame exceeds the limit of %d bytes", publish.MaxVideoFrameSize))
	} else if !a.isDamaged {
		units, parseError := a.depacketizer.Unmarshal(packet.Payload)
		a.open.data, err = append(a.open.data, units...), errors.Join(err, a.discardPicture(parseError))
	}
	if packet.Marker {
		a.flush(write)
	}
	return err
}

// discardPicture does nothing if cause is nil. It returns cause if the track was decodable.
func (a *pictureAssembler) discardPicture(cause error) error {
	if cause == nil {
		return nil
	}
	wasDecodable := a.isDecodable
	if a.isDamaged, a.isDecodable = true, false; !wasDecodable {
		return nil
	}
	return cause
}

func (a *pictureAssembler) flush(write func(picture)) {
	if !a.isDamaged && hasKeyframe(a.open.data) {
		a.isDecodable, a.keyframeAt = true, a.open.arrivedAt
	}
	if !a.isDamaged && a.isDecodable && len(a.open.data) > 0 {
		write(a.open)
	}
	a.open.data, a.payloadSize, a.isDamaged, a.depacketizer = nil, 0, false, codecs.H264Packet{}
}

// takeKeyframeRequest reports whether the host must be asked for a keyframe now.
func (a *pictureAssembler) takeKeyframeRequest(now time.Time) bool {
	if a.requestedAt.IsZero() {
		// A track starts with a keyframe.
		a.requestedAt = now
	}
	// The margin spares an encoder whose own interval is keyframeInterval.
	if a.isDecodable && !a.needsKeyframe && now.Sub(a.keyframeAt) < keyframeInterval+keyframeInterval/20 || now.Sub(a.requestedAt) < keyframeRequestInterval {
		return false
	}
	a.requestedAt = now
	return true
}

// startsKeyframe reports whether an RTP payload starts with an SPS, alone or in an aggregation packet.
func startsKeyframe(payload []byte) bool {
	const aggregationHeaderSize = 3
	if bitstream.GetUnitType(payload) == h264.NALUTypeSTAPA && len(payload) > aggregationHeaderSize {
		payload = payload[aggregationHeaderSize:]
	}
	return bitstream.GetUnitType(payload) == h264.NALUTypeSPS
}

// continuesUnit reports whether an RTP payload is a fragment of a NAL unit other than its first (RFC 6184, 5.8).
func continuesUnit(payload []byte) bool {
	const startBit = 0x80
	return bitstream.GetUnitType(payload) == h264.NALUTypeFUA && len(payload) > 1 && payload[1]&startBit == 0
}

// hasKeyframe also accepts an SPS without an IDR picture, which precedes the recovery point of an intra refresh.
func hasKeyframe(accessUnit []byte) bool {
	for unit := range bytes.SplitSeq(accessUnit, []byte{0, 0, 1}) {
		if len(unit) > 0 && (bitstream.GetUnitType(unit) == h264.NALUTypeIDR || bitstream.GetUnitType(unit) == h264.NALUTypeSPS) {
			return true
		}
	}
	return false
}

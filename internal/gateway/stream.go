package gateway

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/timeline"
)

// maxLeadingBytes limits the NAL units that wait for the next picture.
const maxLeadingBytes = 64 << 10

// frameWriter is the part of client.Publisher that a stream uses.
type frameWriter interface {
	Configure(client.TrackConfig) error
	WriteFrame(client.HostFrame) error
}

// stream converts one RTMP connection's packets to frames.
type stream struct {
	writer      frameWriter
	clock       timeline.EncoderClock
	audioConfig []byte
	// renditions are in track order once isRanked is true.
	renditions []*rendition
	isRanked   bool
}

// rendition is one RTMP video track.
type rendition struct {
	trackID uint8
	// config has 4-byte NAL unit lengths. lengthSize is the encoder's.
	config                    []byte
	lengthSize                int
	sequenceSets, pictureSets [][]byte
	pixelCount                int
	// leading is NAL units that arrived in a packet without a picture.
	leading []byte
}

func newStream(writer frameWriter) *stream { return &stream{writer: writer} }

func (s *stream) writePacket(packet rtmp.Packet, now time.Time) error {
	if !packet.IsConfig && !s.isRanked {
		if err := s.rankRenditions(); err != nil {
			return err
		}
	}
	frame := client.HostFrame{Track: media.TrackAudio, Keyframe: true, Data: packet.Data}
	switch {
	case packet.IsVideo:
		var err error
		if frame, err = s.convertVideo(packet); err != nil || frame.Data == nil {
			return err
		}
	case packet.TrackID != 0:
		// A further audio track is an alternative mix, such as the one OBS sends for recordings.
		return nil
	case packet.IsConfig:
		s.audioConfig = packet.Data
		return s.configureTrack(media.TrackAudio, packet.Data)
	case s.audioConfig == nil:
		return errors.New("an AAC frame precedes the AAC sequence header")
	}
	frame.DecodeTime, frame.CaptureTime = s.clock.Convert(frame.Track, packet.Timestamp, now)
	return s.writer.WriteFrame(frame)
}

func (s *stream) configureTrack(track media.Track, data []byte) error {
	config := client.TrackConfig{Track: track, Data: data}
	if err := timeline.ValidateConfig(config); err != nil {
		return err
	}
	return s.writer.Configure(config)
}

// rankRenditions orders the video tracks that are declared before the first
// frame by picture size. Later ones follow in order of arrival.
func (s *stream) rankRenditions() error {
	s.isRanked = true
	slices.SortFunc(s.renditions, func(a, b *rendition) int { return cmp.Or(b.pixelCount-a.pixelCount, cmp.Compare(a.trackID, b.trackID)) })
	for rank, source := range s.renditions {
		if err := s.configureTrack(media.VideoTrack(rank), source.config); err != nil {
			return err
		}
	}
	return nil
}

// convertVideo returns a frame without Data if packet has no picture.
func (s *stream) convertVideo(packet rtmp.Packet) (frame client.HostFrame, err error) {
	rank := slices.IndexFunc(s.renditions, func(source *rendition) bool { return source.trackID == packet.TrackID })
	if rank < 0 {
		if rank = len(s.renditions); rank == media.MaxRenditions {
			return frame, fmt.Errorf("video track %d exceeds the limit of %d renditions", packet.TrackID, media.MaxRenditions)
		}
		s.renditions = append(s.renditions, &rendition{trackID: packet.TrackID, lengthSize: 4})
	}
	source := s.renditions[rank]
	previousConfig := source.config
	if packet.IsConfig {
		err = source.readConfig(packet.Data)
	} else {
		frame, err = source.readAccessUnit(packet.Data)
	}
	frame.Track, frame.CompositionOffset = media.VideoTrack(rank), time.Duration(packet.CompositionOffset)*time.Millisecond
	if err == nil && s.isRanked && !bytes.Equal(source.config, previousConfig) {
		err = s.configureTrack(frame.Track, source.config)
	}
	return frame, err
}

func (r *rendition) readConfig(record []byte) (err error) {
	if r.sequenceSets, r.pictureSets, err = bitstream.ParseAVCConfig(record); err != nil {
		return err
	}
	r.lengthSize = int(record[4]&3) + 1
	return r.encodeConfig()
}

// encodeConfig builds the AVCDecoderConfigurationRecord from the parameter
// sets alone, so that it is the same whether they came in-band or in a sequence header.
func (r *rendition) encodeConfig() error {
	if len(r.sequenceSets[0]) < 4 || len(r.sequenceSets) > 31 || len(r.pictureSets) > 255 {
		return fmt.Errorf("video track %d has a truncated SPS or too many parameter sets", r.trackID)
	}
	record := append(append([]byte{1}, r.sequenceSets[0][1:4]...), 0xff, 0xe0|byte(len(r.sequenceSets)))
	appendSets := func(sets [][]byte) {
		for _, set := range sets {
			record = append(binary.BigEndian.AppendUint16(record, uint16(len(set))), set...)
		}
	}
	appendSets(r.sequenceSets)
	record = append(record, byte(len(r.pictureSets)))
	appendSets(r.pictureSets)
	description, err := fmp4.Describe(media.TrackConfig{Track: media.TrackVideo0, Data: record})
	r.config, r.pixelCount = record, description.Width*description.Height
	return err
}

func (r *rendition) readAccessUnit(data []byte) (frame client.HostFrame, err error) {
	if data, err = widenLengths(data, r.lengthSize); err != nil {
		return frame, fmt.Errorf("video track %d: %w", r.trackID, err)
	}
	if r.leading != nil {
		data, r.leading = append(r.leading, data...), nil
	}
	var sequenceSets, pictureSets [][]byte
	hasPicture := false
	for unit := range bitstream.NALUnits(data) {
		switch unitType := h264.NALUType(unit[0] & 0x1f); {
		case unitType == h264.NALUTypeSPS:
			sequenceSets = append(sequenceSets, bytes.Clone(unit))
		case unitType == h264.NALUTypePPS:
			pictureSets = append(pictureSets, bytes.Clone(unit))
		case unitType >= h264.NALUTypeNonIDR && unitType <= h264.NALUTypeIDR:
			hasPicture, frame.Keyframe = true, frame.Keyframe || unitType == h264.NALUTypeIDR
		}
	}
	if !hasPicture {
		if len(data) <= maxLeadingBytes {
			r.leading = data
		}
		return frame, nil
	}
	// Some encoders change the picture size in-band, without a new sequence header.
	if frame.Keyframe && len(sequenceSets) > 0 && len(pictureSets) > 0 && (r.config == nil || !bytes.Equal(sequenceSets[0], r.sequenceSets[0])) {
		r.sequenceSets, r.pictureSets = sequenceSets, pictureSets
		if err := r.encodeConfig(); err != nil {
			return frame, err
		}
	}
	if r.config == nil {
		return frame, fmt.Errorf("a frame of video track %d precedes its AVC sequence header", r.trackID)
	}
	frame.Data = data
	return frame, nil
}

// widenLengths validates an access unit, and returns it with 4-byte NAL unit lengths.
func widenLengths(accessUnit []byte, lengthSize int) ([]byte, error) {
	var widened []byte
	for rest := accessUnit; len(rest) > 0; {
		size := 0
		for _, digit := range rest[:min(lengthSize, len(rest))] {
			size = size<<8 | int(digit)
		}
		if lengthSize+size > len(rest) {
			return nil, fmt.Errorf("NAL unit length %d exceeds the remaining %d bytes of its frame", size, len(rest))
		}
		if lengthSize != 4 {
			widened = bitstream.AppendNALUnit(widened, rest[lengthSize:lengthSize+size])
		}
		rest = rest[lengthSize+size:]
	}
	if lengthSize == 4 {
		return accessUnit, nil
	}
	return widened, nil
}

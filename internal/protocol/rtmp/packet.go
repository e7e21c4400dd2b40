package rtmp

import (
	"cmp"
	"fmt"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Packet types of Enhanced RTMP v2. The first two also apply to legacy H.264 and AAC tags.
const (
	packetSequenceStart   = 0
	packetCodedFrames     = 1
	packetCodedFramesX    = 3
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModEx           = 7

	multitrackOneTrack   = 0
	multitrackManyCodecs = 2

	videoExHeaderFlag  = 0x80
	videoFrameKey      = 1
	videoFrameInter    = 2
	videoFrameCommand  = 5
	videoCodecAVC      = 7
	soundFormatEx      = 9
	soundFormatAAC     = 10
	fourCCAVC          = "avc1"
	fourCCAAC          = "mp4a"
	legacyAudioAACByte = soundFormatAAC<<4 | 0x0f
)

var (
	videoCodecNames  = map[uint8]string{2: "Sorenson H.263", 3: "Screen Video", 4: "VP6", 5: "VP6", 6: "Screen Video 2", 9: "MPEG-4 Part 2", 12: "H.265 (HEVC)", 13: "AV1"}
	soundFormatNames = map[uint8]string{
		0: "PCM", 1: "ADPCM", 2: "MP3", 3: "PCM", 4: "Nellymoser", 5: "Nellymoser", 6: "Nellymoser",
		7: "G.711 A-law", 8: "G.711 mu-law", 11: "Speex", 13: "Opus", 14: "MP3",
	}
	fourCCNames = map[string]string{
		"hvc1": "H.265 (HEVC)", "vvc1": "H.266 (VVC)", "av01": "AV1", "vp08": "VP8", "vp09": "VP9",
		".mp3": "MP3", "Opus": "Opus", "fLaC": "FLAC", "ac-3": "AC-3", "ec-3": "E-AC-3",
	}
)

// Packet is a decoder configuration or a coded frame of H.264 or AAC.
type Packet struct {
	IsVideo bool
	// TrackID is the Enhanced RTMP track, or 0.
	TrackID uint8
	// IsConfig marks an AVCDecoderConfigurationRecord or an AudioSpecificConfig.
	IsConfig bool
	// Keyframe is the encoder's flag, which may also be set on a frame that is not IDR.
	Keyframe bool
	// Timestamp is the decode time. Both times are in milliseconds.
	Timestamp         uint32
	CompositionOffset int32
	Data              []byte
}

// appendPackets appends the packets of a media or aggregate message.
func appendPackets(packets []Packet, received message) ([]Packet, error) {
	if len(received.body) == 0 {
		return packets, nil
	}
	reader := wire.NewReader(received.body)
	packet := Packet{IsVideo: received.kind == typeVideo, Timestamp: received.timestamp}
	switch header := received.body[0]; {
	case received.kind == typeAggregate:
		return appendAggregate(packets, received)
	case received.kind == typeVideo && header&videoExHeaderFlag != 0, received.kind == typeAudio && header>>4 == soundFormatEx:
		packets = appendEnhanced(packets, packet, &reader)
	case received.kind == typeVideo && header>>4 == videoFrameCommand:
	case received.kind == typeVideo && header&0x0f != videoCodecAVC:
		return nil, source.UnsupportedCodecError{IsVideo: true, Codec: cmp.Or(videoCodecNames[header&0x0f], fmt.Sprint("ID ", header&0x0f))}
	case received.kind == typeAudio && header>>4 != soundFormatAAC:
		return nil, source.UnsupportedCodecError{Codec: cmp.Or(soundFormatNames[header>>4], fmt.Sprint("ID ", header>>4))}
	case (received.kind == typeVideo || received.kind == typeAudio) && len(received.body) > 2:
		packet.Keyframe = reader.ReadUint8()>>4 == videoFrameKey
		packetType := reader.ReadUint8()
		if packet.IsVideo {
			packet.CompositionOffset = readInt24(&reader)
		}
		packets = appendPayload(packets, packet, packetType, reader.ReadRemaining())
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("media message at %d ms: %w", received.timestamp, err)
	}
	return packets, nil
}

func appendPayload(packets []Packet, packet Packet, packetType uint8, data []byte) []Packet {
	if packetType > packetCodedFrames || len(data) == 0 {
		return packets
	}
	packet.IsConfig, packet.Data = packetType == packetSequenceStart, data
	return append(packets, packet)
}

func readInt24(reader *wire.Reader) int32 { return int32(readBigEndian(reader, 3)<<8) >> 8 }

// appendEnhanced reads an ExVideoTagHeader or ExAudioTagHeader and its body.
func appendEnhanced(packets []Packet, packet Packet, reader *wire.Reader) []Packet {
	header := reader.ReadUint8()
	packetType := header & 0x0f
	for packetType == packetModEx {
		size := uint64(reader.ReadUint8()) + 1
		if size == 256 {
			size = uint64(readBigEndian(reader, 2)) + 1
		}
		reader.ReadFixed(size)
		packetType = reader.ReadUint8() & 0x0f
	}
	expectedFourCC, multitrackPacket := fourCCAAC, uint8(packetAudioMultitrack)
	if packet.IsVideo {
		if header>>4&7 == videoFrameCommand {
			return packets
		}
		expectedFourCC, multitrackPacket, packet.Keyframe = fourCCAVC, packetVideoMultitrack, header>>4&7 == videoFrameKey
	}
	isMultitrack, multitrackType := packetType == multitrackPacket, uint8(multitrackOneTrack)
	if isMultitrack {
		types := reader.ReadUint8()
		multitrackType, packetType = types>>4, types&0x0f
	}
	for isFirst := true; reader.Len() > 0; isFirst = false {
		if isFirst || multitrackType == multitrackManyCodecs {
			if fourCC := string(reader.ReadFixed(4)); fourCC != expectedFourCC {
				reader.Fail(source.UnsupportedCodecError{IsVideo: packet.IsVideo, Codec: cmp.Or(fourCCNames[fourCC], fmt.Sprintf("%q", fourCC))})
			}
		}
		if isMultitrack {
			packet.TrackID = reader.ReadUint8()
		}
		size := uint64(reader.Len())
		if multitrackType != multitrackOneTrack {
			size = uint64(readBigEndian(reader, 3))
		}
		body, payloadType := wire.NewReader(reader.ReadFixed(size)), packetType
		if packet.IsVideo && packetType == packetCodedFrames {
			packet.CompositionOffset = readInt24(&body)
		} else if packet.IsVideo && packetType == packetCodedFramesX {
			payloadType = packetCodedFrames
		}
		packets = appendPayload(packets, packet, payloadType, body.ReadRemaining())
	}
	return packets
}

// appendAggregate reads FLV tags, whose timestamps are relative to the first (RTMP 1.0, section 7.1.6).
func appendAggregate(packets []Packet, aggregate message) (_ []Packet, err error) {
	reader := wire.NewReader(aggregate.body)
	var offset uint32
	for isFirst := true; reader.Len() > 0 && err == nil; isFirst = false {
		kind, size := reader.ReadUint8(), readBigEndian(&reader, 3)
		timestamp := readBigEndian(&reader, 3) | uint32(reader.ReadUint8())<<24
		if isFirst {
			offset = aggregate.timestamp - timestamp
		}
		reader.ReadFixed(3)
		if body := reader.ReadFixed(uint64(size)); kind == typeAudio || kind == typeVideo {
			packets, err = appendPackets(packets, message{kind: kind, timestamp: timestamp + offset, body: body})
		}
		reader.ReadFixed(4)
	}
	return packets, cmp.Or(err, reader.Err())
}

// encodePacket returns a legacy message for track 0, and a multitrack message for other video tracks.
func encodePacket(packet Packet) message {
	packetType, frameType := byte(packetCodedFrames), byte(videoFrameInter)
	if packet.IsConfig {
		packetType = packetSequenceStart
	}
	if packet.IsConfig || packet.Keyframe {
		frameType = videoFrameKey
	}
	encoded := message{kind: typeVideo, streamID: publishStreamID, timestamp: packet.Timestamp}
	body := make([]byte, 0, len(packet.Data)+10)
	switch {
	case !packet.IsVideo:
		encoded.kind, body = typeAudio, append(body, legacyAudioAACByte, packetType)
	case packet.TrackID == 0:
		body = appendUint24(append(body, frameType<<4|videoCodecAVC, packetType), uint32(packet.CompositionOffset))
	default:
		body = append(append(append(body, videoExHeaderFlag|frameType<<4|packetVideoMultitrack, packetType), fourCCAVC...), packet.TrackID)
		if !packet.IsConfig {
			body = appendUint24(body, uint32(packet.CompositionOffset))
		}
	}
	encoded.body = append(body, packet.Data...)
	return encoded
}

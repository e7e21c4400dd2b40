package gateway

import (
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxAudioConfigSize is the size of an AudioSpecificConfig with both backward-compatible extensions.
	maxAudioConfigSize = 7
	adtsHeaderSize     = bitstream.ADTSHeaderSize
	adtsChecksumSize   = 2
)

var errNoAudioConfig = errors.New("AAC frames have no AAC sequence header")

// aacReader turns an audio track's messages into raw AAC frames.
type aacReader struct {
	// report takes each defect, with an error if the track is unusable while it recurs.
	report func(Defect, error)
	// config is zero until the track has one. headerError is why the last sequence header was not one.
	config      mpeg4audio.AudioSpecificConfig
	headerError error
}

// readPacket returns the frames of packet, which are in r.config.
func (r *aacReader) readPacket(packet source.Packet) ([][]byte, error) {
	data := packet.Data
	if bitstream.HasADTSHeader(data) {
		return r.readADTS(data), nil
	}
	// A raw frame that started like a configuration would have an element tag that no encoder uses.
	if packet.IsConfig || len(data) <= maxAudioConfigSize {
		config, err := parseAudioConfig(data)
		switch {
		case err == nil:
			if r.config = config; !packet.IsConfig {
				r.report(DefectFraming, nil)
			}
			return nil, nil
		case packet.IsConfig:
			r.headerError = fmt.Errorf("parse AAC configuration: %w", err)
			r.report(DefectMalformed, r.headerError)
			return nil, nil
		}
	}
	switch {
	case r.config.SampleRate == 0 && r.headerError != nil:
		return nil, r.headerError
	case r.config.SampleRate == 0:
		r.report(DefectUndecodable, errNoAudioConfig)
	case len(data) > publish.MaxAudioFrameSize:
		r.report(DefectMalformed, fmt.Errorf("AAC frame size %d exceeds %d", len(data), publish.MaxAudioFrameSize))
	default:
		return [][]byte{data}, nil
	}
	return nil, nil
}

func (r *aacReader) readADTS(data []byte) (frames [][]byte) {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(removeChecksums(data)); err != nil {
		r.report(DefectMalformed, fmt.Errorf("parse ADTS frame: %w", err))
		return nil
	}
	r.report(DefectFraming, nil)
	// ADTS cannot signal HE-AAC, so a sequence header that agrees with it stays.
	if first := packets[0]; first.SampleRate != r.config.SampleRate || first.ChannelConfig != r.config.ChannelConfig {
		r.config = mpeg4audio.AudioSpecificConfig{Type: first.Type, SampleRate: first.SampleRate, ChannelConfig: first.ChannelConfig}
	}
	for _, packet := range packets {
		frames = append(frames, packet.AU)
	}
	return frames
}

// removeChecksums returns ADTS frames without their CRC, which the codec library does not accept (ISO 14496-3, 1.A.2.2).
func removeChecksums(data []byte) (stripped []byte) {
	for len(data) > adtsHeaderSize && data[1]&1 == 0 {
		size, _ := bitstream.MeasureADTSFrame(data)
		if size <= adtsHeaderSize+adtsChecksumSize || size > len(data) {
			break
		}
		newSize := size - adtsChecksumSize
		header := []byte{data[0], data[1] | 1, data[2], data[3]&^3 | byte(newSize>>11), byte(newSize >> 3), data[5]&0x1f | byte(newSize<<5), data[6]}
		stripped, data = append(append(stripped, header...), data[adtsHeaderSize+adtsChecksumSize:size]...), data[size:]
	}
	return append(stripped, data...)
}

// parseAudioConfig also reads the backward-compatible signalling of HE-AAC
// (ISO 14496-3, 1.6.5.2), which the codec library would leave out of initialization segments.
func parseAudioConfig(data []byte) (config mpeg4audio.AudioSpecificConfig, err error) {
	const sbrSyncWord, psSyncWord = 0x2b7, 0x548
	if err := config.Unmarshal(data); err != nil {
		return config, err
	}
	config.ChannelCount = 0 //nolint:staticcheck // Unmarshal sets it, and a configuration from ADTS must compare equal.
	position := 16
	readBits := func(count int) uint64 {
		value, _ := bits.ReadBits(data, &position, count) // Missing bits read as 0, which signals no extension.
		return value
	}
	if config.ExtensionType == 0 && readBits(11) == sbrSyncWord && readBits(6) == uint64(mpeg4audio.ObjectTypeSBR)<<1|1 {
		config.ExtensionType, config.ExtensionSampleRate = mpeg4audio.ObjectTypeSBR, config.SampleRate
		if coreRateIndex := uint64(data[0]&7)<<1 | uint64(data[1]>>7); readBits(4) != coreRateIndex {
			config.ExtensionSampleRate *= 2
		}
		if readBits(12) == psSyncWord<<1|1 {
			config.ExtensionType = mpeg4audio.ObjectTypePS
		}
	}
	return config, nil
}

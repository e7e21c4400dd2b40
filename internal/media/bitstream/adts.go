package bitstream

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

// AddADTSHeader returns a raw AAC frame with a header that states config, an AudioSpecificConfig.
// It returns frame unchanged if ADTS cannot express config.
func AddADTSHeader(config, frame []byte) []byte {
	var format mpeg4audio.AudioSpecificConfig
	if format.Unmarshal(config) != nil {
		return frame
	}
	data, err := mpeg4audio.ADTSPackets{{Type: format.Type, SampleRate: format.SampleRate, ChannelConfig: format.ChannelConfig, AU: frame}}.Marshal()
	if err != nil {
		return frame
	}
	return data
}

// ADTSHeaderSize is the size of a header without a checksum.
const ADTSHeaderSize = 7

// HasADTSHeader reports whether data starts with an ADTS header. A raw frame that did would end at once.
func HasADTSHeader(data []byte) bool {
	return len(data) > ADTSHeaderSize && data[0] == 0xff && data[1]&0xf6 == 0xf0
}

// ReadADTSConfig returns the AudioSpecificConfig that the ADTS header of data states, or nil.
func ReadADTSConfig(data []byte) []byte {
	var packets mpeg4audio.ADTSPackets
	if !HasADTSHeader(data) || packets.Unmarshal(data) != nil {
		return nil
	}
	config, _ := (&mpeg4audio.AudioSpecificConfig{Type: packets[0].Type, SampleRate: packets[0].SampleRate, ChannelConfig: packets[0].ChannelConfig}).Marshal()
	return config
}

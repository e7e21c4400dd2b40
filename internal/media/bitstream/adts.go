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

// MeasureADTSFrame returns the size, with its header, and the sample rate of the ADTS frame that starts data. The size is 0 without a valid header.
func MeasureADTSFrame(data []byte) (size, sampleRate int) {
	sampleRates := [16]int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}
	if !HasADTSHeader(data) {
		return 0, 0
	}
	if size, sampleRate = int(data[3]&3)<<11|int(data[4])<<3|int(data[5])>>5, sampleRates[data[2]>>2&0xf]; size <= ADTSHeaderSize || sampleRate == 0 {
		return 0, 0
	}
	return size, sampleRate
}

package timeline

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

const (
	minSampleRate = 16000
	maxSampleRate = 96000
)

// format is a validated track configuration.
type format struct {
	config  media.TrackConfig
	version uint32
	// dataHash is the XXH64 of config.Data.
	dataHash    uint64
	description fmp4.Description
	// parameterSets is the SPS and PPS as length-prefixed NAL units.
	parameterSets []byte
	silentFrame   []byte
}

// ValidateConfig returns an error, which names the problem, unless a Cutter accepts config.
func ValidateConfig(config media.TrackConfig) error {
	_, err := newFormat(config)
	return err
}

func newFormat(config media.TrackConfig) (*format, error) {
	if config.Track.IsVideo() {
		config.Data = bitstream.RemoveOutdatedSets(config.Data)
	}
	result, err := parseFormat(config)
	if err == nil {
		_, err = fmp4.EncodeInit(config)
	}
	return result, err
}

// reuseFormat is newFormat, but validates nothing again if known, which may be nil, has the same configuration.
func reuseFormat(config media.TrackConfig, known *format) (*format, error) {
	if known == nil || known.config.Codec != config.Codec || !bytes.Equal(known.config.Data, config.Data) {
		return newFormat(config)
	} else if known.config.Bitrate == config.Bitrate {
		return known, nil
	}
	reused := *known
	reused.config = config
	return &reused, nil
}

// parseFormat is newFormat for a configuration that a saved entry has. It leaves
// out the trial encoding, which would be half of the cost of a failover.
func parseFormat(config media.TrackConfig) (*format, error) {
	if config.Codec != media.CodecDefault {
		return nil, fmt.Errorf("codec %d of track %s is not supported, expected %d: H.264 or AAC", config.Codec, config.Track, media.CodecDefault)
	}
	description, err := fmp4.Describe(config)
	if err != nil {
		return nil, err
	}
	result := &format{config: config, version: config.Version(), dataHash: media.HashPayload(config.Data), description: description}
	if config.Track == media.TrackAudio {
		if err := validateAudioConfig(config.Data); err != nil {
			return nil, err
		}
		result.silentFrame = filler.SilentFrame(config)
		return result, nil
	}
	sequenceSets, pictureSets, err := bitstream.ParseAVCConfig(config.Data)
	if err != nil {
		return nil, err
	}
	if lengthSize := config.Data[4]&3 + 1; lengthSize != 4 {
		return nil, fmt.Errorf("NAL unit length size %d of track %s must be 4", lengthSize, config.Track)
	}
	for _, set := range slices.Concat(sequenceSets, pictureSets) {
		result.parameterSets = bitstream.AppendNALUnit(result.parameterSets, set)
	}
	return result, nil
}

func validateAudioConfig(data []byte) error {
	var config mpeg4audio.AudioSpecificConfig
	switch err := config.Unmarshal(data); {
	case err != nil:
		return err
	case config.FrameLengthFlag:
		return fmt.Errorf("AAC with 960 samples in a frame is not supported, expected %d", media.AudioFrameSamples)
	case config.SampleRate < minSampleRate || config.SampleRate > maxSampleRate:
		return fmt.Errorf("AAC sample rate %d Hz is not supported, expected %d to %d Hz", config.SampleRate, minSampleRate, maxSampleRate)
	case config.ChannelConfig < 1 || config.ChannelConfig > 7:
		return fmt.Errorf("AAC channel configuration %d is not supported, expected 1 to 7: mono, stereo or standard surround channels", config.ChannelConfig)
	}
	return nil
}

// isSame reports whether f and other, either of which may be nil, decode alike.
func (f *format) isSame(other *format) bool {
	return f == other || f != nil && other != nil && f.version == other.version
}

// hasVersion accepts nil for f.
func (f *format) hasVersion(version uint32) bool { return f != nil && f.version == version }

// addParameterSets returns a keyframe that has the SPS and PPS in-band, so that
// it decodes after a slate under the same initialization segment.
func (f *format) addParameterSets(accessUnit []byte) []byte {
	var hasSequenceSet, hasPictureSet bool
	insertAt := 0
	for unit := range bitstream.NALUnits(accessUnit) {
		switch h264.NALUType(unit[0] & 0x1f) {
		case h264.NALUTypeAccessUnitDelimiter:
			// A delimiter is the first NAL unit of its access unit (H.264, 7.4.1.2.3).
			if &unit[0] == &accessUnit[4] {
				insertAt = 4 + len(unit)
			}
		case h264.NALUTypeSPS:
			hasSequenceSet = true
		case h264.NALUTypePPS:
			hasPictureSet = true
		}
	}
	if hasSequenceSet && hasPictureSet {
		return accessUnit
	}
	return slices.Concat(accessUnit[:insertAt], f.parameterSets, accessUnit[insertAt:])
}

// Package fmp4 writes fragmented MP4 (ISO 14496-12). Its output is a pure
// function of its input, so a part has the same bytes on every node.
package fmp4

import (
	"cmp"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Description is what playlists and players need to know about a track.
type Description struct {
	// Codec is the RFC 6381 name, such as avc1.64001f.
	Codec     string
	Timescale uint32
	// Width and Height are set for video, SampleRate and Channels for audio.
	Width, Height        int
	SampleRate, Channels int
	// SequenceSet is the SPS of a video track.
	SequenceSet *h264.SPS

	codec codecs.Codec
}

// Describe parses config. It also serves to validate a host's configuration.
func Describe(config media.TrackConfig) (Description, error) {
	if config.Track == media.TrackAudio {
		return describeAudio(config.Data)
	}
	sequenceSets, pictureSets, err := bitstream.ParseAVCConfig(config.Data)
	if err != nil {
		return Description{}, err
	}
	var sps h264.SPS
	if err := sps.Unmarshal(sequenceSets[0]); err != nil {
		return Description{}, fmt.Errorf("parse SPS of track %s: %w", config.Track, err)
	}
	return Description{
		Codec: fmt.Sprintf("avc1.%x", sequenceSets[0][1:4]), Timescale: media.VideoTimescale,
		Width: sps.Width(), Height: sps.Height(), SequenceSet: &sps,
		codec: &codecs.H264{SPS: sequenceSets[0], PPS: pictureSets[0]},
	}, nil
}

func describeAudio(data []byte) (Description, error) {
	var config mpeg4audio.AudioSpecificConfig
	if err := config.Unmarshal(data); err != nil {
		return Description{}, fmt.Errorf("parse AAC configuration: %w", err)
	}
	channels := int(config.ChannelConfig)
	if channels == 7 {
		channels = 8
	}
	return Description{
		Codec: fmt.Sprintf("mp4a.40.%d", cmp.Or(config.ExtensionType, config.Type)), Timescale: uint32(config.SampleRate),
		SampleRate: config.SampleRate, Channels: channels,
		codec: &codecs.MPEG4Audio{Config: config},
	}, nil
}

// EncodeInit returns an initialization segment in which configs have the track
// IDs 1, 2 and so on. The result depends on Data only, not on Bitrate.
func EncodeInit(configs ...media.TrackConfig) ([]byte, error) {
	var segment fmp4.Init
	for index, config := range configs {
		description, err := Describe(config)
		if err != nil {
			return nil, err
		}
		segment.Tracks = append(segment.Tracks, &fmp4.InitTrack{ID: index + 1, TimeScale: description.Timescale, Codec: description.codec})
	}
	var buffer seekablebuffer.Buffer
	if err := segment.Marshal(&buffer); err != nil {
		return nil, fmt.Errorf("encode initialization segment: %w", err)
	}
	return buffer.Bytes(), nil
}

package mp4file

import (
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// AudioConverter fits audio of any format into a track that has the first one's
// configuration. From the first change on, each frame states its format in an
// ADTS header, as a video keyframe does in its parameter sets. Decoders ignore
// further sample entries in a fragmented file.
type AudioConverter struct {
	// Config and Format are those of the next frames.
	Config      media.TrackConfig
	Format      mpeg4audio.AudioSpecificConfig
	trackFormat mpeg4audio.AudioSpecificConfig
	// lastFormat is that of the latest frame.
	lastFormat mpeg4audio.AudioSpecificConfig
	hasChanged bool
}

// SetConfig selects the format of the next frames. The first call sets the track's.
func (c *AudioConverter) SetConfig(config media.TrackConfig) error {
	c.Format = mpeg4audio.AudioSpecificConfig{}
	if err := c.Format.Unmarshal(config.Data); err != nil {
		return fmt.Errorf("parse AAC configuration: %w", err)
	}
	if c.Config.Data == nil {
		c.trackFormat, c.lastFormat = c.Format, c.Format
	}
	c.Config, c.hasChanged = config, c.hasChanged || c.Format != c.trackFormat
	return nil
}

// convertFrames changes frames in place, and reports whether they change the format. Late
// frames whose format is not that of their entry already have a header, and are in the entry's timescale.
func (c *AudioConverter) convertFrames(frames []media.Frame) (changesFormat bool, err error) {
	rescale := func(ticks int64) int64 {
		return media.DurationToTicks(media.TicksToDuration(ticks, uint32(c.Format.SampleRate)), uint32(c.trackFormat.SampleRate))
	}
	for index := range frames {
		frame, format := &frames[index], c.Format
		var packets mpeg4audio.ADTSPackets
		if bitstream.HasADTSHeader(frame.Data) && packets.Unmarshal(frame.Data) == nil {
			if stated := packets[0]; !c.hasChanged && stated.SampleRate == format.SampleRate && stated.ChannelConfig == format.ChannelConfig && format.ExtensionType == 0 {
				frame.Data = stated.AU // Audio that its entry does not declare has a header in any format.
			} else {
				format, c.hasChanged = mpeg4audio.AudioSpecificConfig{SampleRate: stated.SampleRate, ChannelConfig: stated.ChannelConfig}, true
			}
		} else if c.hasChanged {
			packets = mpeg4audio.ADTSPackets{{Type: format.Type, SampleRate: format.SampleRate, ChannelConfig: format.ChannelConfig, AU: frame.Data}}
			if frame.Data, err = packets.Marshal(); err != nil {
				return false, fmt.Errorf("encode an ADTS header: %w", err)
			}
		}
		if c.hasChanged {
			frame.DecodeTime, frame.Duration = rescale(frame.DecodeTime), rescale(frame.DecodeTime+frame.Duration)-rescale(frame.DecodeTime)
		}
		last := c.lastFormat
		changesFormat = changesFormat || format.SampleRate != last.SampleRate || format.ChannelConfig != last.ChannelConfig || format.ExtensionType != last.ExtensionType
		c.lastFormat = format
	}
	return changesFormat, nil
}

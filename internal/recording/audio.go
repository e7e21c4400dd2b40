package recording

import (
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/internal/media"
)

// audioConverter fits audio of any format into a track that has the first one's
// configuration. From the first change on, each frame states its format in an
// ADTS header, as a video keyframe does in its parameter sets. Decoders ignore
// further sample entries in a fragmented file.
type audioConverter struct {
	// config and format are those of the next frames.
	config      media.TrackConfig
	format      mpeg4audio.AudioSpecificConfig
	trackFormat mpeg4audio.AudioSpecificConfig
	hasChanged  bool
}

// setConfig selects the format of the next frames. The first call sets the track's.
func (c *audioConverter) setConfig(config media.TrackConfig) error {
	c.format = mpeg4audio.AudioSpecificConfig{}
	if err := c.format.Unmarshal(config.Data); err != nil {
		return fmt.Errorf("parse AAC configuration: %w", err)
	}
	if c.config.Data == nil {
		c.trackFormat = c.format
	}
	c.config, c.hasChanged = config, c.hasChanged || c.format != c.trackFormat
	return nil
}

// convertFrames changes frames in place.
func (c *audioConverter) convertFrames(frames []media.Frame) (err error) {
	if !c.hasChanged {
		return nil
	}
	rescale := func(ticks int64) int64 {
		return media.DurationToTicks(media.TicksToDuration(ticks, uint32(c.format.SampleRate)), uint32(c.trackFormat.SampleRate))
	}
	for index := range frames {
		frame := &frames[index]
		frame.DecodeTime, frame.Duration = rescale(frame.DecodeTime), rescale(frame.DecodeTime+frame.Duration)-rescale(frame.DecodeTime)
		packets := mpeg4audio.ADTSPackets{{Type: c.format.Type, SampleRate: c.format.SampleRate, ChannelConfig: c.format.ChannelConfig, AU: frame.Data}}
		if frame.Data, err = packets.Marshal(); err != nil {
			return fmt.Errorf("encode an ADTS header: %w", err)
		}
	}
	return nil
}

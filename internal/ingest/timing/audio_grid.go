package timing

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxGridError is the smoothed difference between a timestamp and its position, in frames, at which a
	// position is left empty or a frame is surplus. It exceeds half a frame, so that corrections cannot alternate.
	maxGridError = 0.6
	// maxGridJitter is the difference, in frames, that is corrected without smoothing.
	maxGridJitter = 2.5
	// gridSmoothing is the weight of one frame in the smoothed difference.
	gridSmoothing = 1.0 / 8
)

// audioGrid puts audio frames a whole number of frame durations apart, and near their timestamps. It leaves a position
// empty when the audio device's clock is slow, and reports a surplus frame when it is fast, so the error stays under one frame.
type audioGrid struct {
	config []byte
	// sampleRate is 0 if config cannot be parsed. The origin refuses such a track.
	sampleRate   uint32
	frameSamples int64
	// start is the decode time of position 0, and nextIndex the position after the latest frame.
	start         time.Duration
	nextIndex     int64
	smoothedError float64
	// isStarted is false until the first restart with config. nextIndex is also 0 if all frames since a restart were surplus.
	isStarted bool
}

func (g *audioGrid) configure(config media.TrackConfig) {
	*g = audioGrid{config: config.Data, frameSamples: media.AudioFrameSamples}
	var parsed mpeg4audio.AudioSpecificConfig
	if parsed.Unmarshal(config.Data) == nil {
		g.sampleRate = uint32(parsed.SampleRate)
	}
}

// FindFrameDuration returns the duration of each frame of an audio track, or 0 for video and for a configuration that cannot be parsed.
func FindFrameDuration(config media.TrackConfig) time.Duration {
	var grid audioGrid
	if config.Track == media.TrackAudio {
		grid.configure(config)
	}
	if grid.sampleRate == 0 {
		return 0
	}
	return media.TicksToDuration(grid.frameSamples, grid.sampleRate)
}

// restart moves position 0 to decodeTime, or to the end of the latest frame if that is later.
func (g *audioGrid) restart(decodeTime time.Duration) {
	if g.isStarted {
		decodeTime = max(decodeTime, g.findDecodeTime(g.nextIndex))
	}
	g.start, g.nextIndex, g.smoothedError, g.isStarted = decodeTime, 0, 0, true
}

func (g *audioGrid) findDecodeTime(index int64) time.Duration {
	return g.start + media.TicksToDuration(index*g.frameSamples, g.sampleRate).Round(time.Microsecond)
}

// roundUp returns the shortest whole number of frames that lasts for duration, or duration if there is no audio.
func (g *audioGrid) roundUp(duration time.Duration) time.Duration {
	if g.sampleRate == 0 {
		return duration
	}
	frameCount := (media.DurationToTicks(duration, g.sampleRate) + g.frameSamples - 1) / g.frameSamples
	return media.TicksToDuration(frameCount*g.frameSamples, g.sampleRate).Round(time.Microsecond)
}

// placeFrame returns the decode time of the next frame, which has timestamp on the session's media clock.
func (g *audioGrid) placeFrame(timestamp time.Duration) (decodeTime time.Duration, isSurplus bool) {
	difference := (timestamp - g.findDecodeTime(g.nextIndex)).Seconds() * float64(g.sampleRate) / float64(g.frameSamples)
	switch {
	case difference > maxGridJitter:
		emptyCount := int64(difference + 0.5)
		g.nextIndex, g.smoothedError = g.nextIndex+emptyCount, difference-float64(emptyCount)
	case difference < -maxGridJitter:
		isSurplus = true
	default:
		if g.smoothedError += (difference - g.smoothedError) * gridSmoothing; g.smoothedError > maxGridError {
			g.nextIndex, g.smoothedError = g.nextIndex+1, g.smoothedError-1
		} else if isSurplus = g.smoothedError < -maxGridError; isSurplus {
			g.smoothedError++
		}
	}
	if decodeTime = g.findDecodeTime(g.nextIndex); !isSurplus {
		g.nextIndex++
	}
	return decodeTime, isSurplus
}

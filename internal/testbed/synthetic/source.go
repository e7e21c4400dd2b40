// Package synthetic makes valid H.264 and AAC without an encoder. Every frame
// carries a Stamp and is padded to the bitrate with incompressible bytes. The
// picture shows its capture time and the audio is a continuous tone.
package synthetic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// Options describes a Source. A frame is never smaller than its stamp: about
// 55 bytes of video and 30 of audio, or 13 and 11 kbit/s.
type Options struct {
	Channel string
	// VideoBitrates has one value in bit/s for each rendition, from the top
	// down. A rendition below 200 kbit/s at 30 fps has a blank 16x16 picture.
	VideoBitrates []int
	// EncodedWidth and EncodedHeight, unless 0, make each rendition a loop of real video of that size,
	// which ffmpeg encodes. It has no clock in its picture, and ignores KeyframeSizeFactor and BitrateVariation.
	EncodedWidth, EncodedHeight int
	// AudioBitrate is in bit/s. Zero means no audio.
	AudioBitrate int
	// SampleRate is 32000, 44100 or 48000 (the default).
	SampleRate int
	// FrameRate defaults to 30.
	FrameRate float64
	// KeyframeInterval defaults to 1 s.
	KeyframeInterval time.Duration
	// KeyframeSizeFactor is a keyframe's size over a delta frame's. It defaults to 4.
	KeyframeSizeFactor float64
	// BitrateVariation scales each keyframe interval's bitrate by a random
	// factor within 1±BitrateVariation.
	BitrateVariation float64
	// AudioClockErrorPPM makes the audio device deliver that many more samples
	// per million than SampleRate declares.
	AudioClockErrorPPM float64
	// AudioMarkInterval, unless 0, makes every frame whose index is a multiple of it
	// eight times as loud, so that a listener can tell the capture time of the audio.
	AudioMarkInterval uint64
	// StartTime is the capture time of the first frames.
	StartTime time.Time
	Seed      uint64
}

// Frame is one access unit or AAC frame.
type Frame struct {
	Track media.Track
	Index uint64
	// Time is the time since Options.StartTime. It is both DTS and PTS.
	Time        time.Duration
	CaptureTime time.Time
	Keyframe    bool
	Data        []byte
}

// Source produces the frames of all tracks in capture order. It does not pace them.
type Source struct {
	options       Options
	channel       []byte
	random        *rand.Rand
	configs       []media.TrackConfig
	tracks        []trackState
	keyframeEvery uint64
}

type trackState struct {
	track           media.Track
	framesPerSecond float64
	bitrate         int
	nextIndex       uint64
	// nextTime is the Time of the frame at nextIndex.
	nextTime time.Duration
	// credit is the bytes that the track is below its bitrate.
	credit float64
	scale  float64
	video  *bitstream.VideoWriter
	// picture is nil when the bitrate has no room for it.
	picture *picture
	// clip replaces video and picture if it is not nil.
	clip *clip
}

const (
	maxBitrate = 50_000_000
	// minPictureFrameSize is the mean frame size in bytes that the clock needs.
	minPictureFrameSize = 830
)

var (
	pictureSizes = [media.MaxRenditions][2]int{{384, 216}, {320, 180}, {256, 144}, {224, 126}, {192, 108}}
	toneFrame    = bitstream.EncodeTone(0)
	markFrame    = bitstream.EncodeTone(12)
)

// NewSource validates options and returns a Source.
func NewSource(options Options) (*Source, error) {
	options.SampleRate = cmp.Or(options.SampleRate, 48000)
	options.FrameRate = cmp.Or(options.FrameRate, 30)
	options.KeyframeInterval = cmp.Or(options.KeyframeInterval, time.Second)
	options.KeyframeSizeFactor = cmp.Or(options.KeyframeSizeFactor, 4)
	if err := options.validate(); err != nil {
		return nil, err
	}
	paddingPool() // Otherwise the first frame waits for it.
	source := &Source{
		options: options, channel: []byte(options.Channel),
		random:        rand.New(rand.NewPCG(options.Seed, xxhash.Sum64String(options.Channel))),
		keyframeEvery: uint64(max(1, math.Round(options.KeyframeInterval.Seconds()*options.FrameRate))),
	}
	if options.AudioBitrate > 0 {
		config, err := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: options.SampleRate, ChannelConfig: 1}.Marshal()
		if err != nil {
			return nil, fmt.Errorf("encode AAC configuration: %w", err)
		}
		framesPerSecond := float64(options.SampleRate) * (1 + options.AudioClockErrorPPM/1e6) / media.AudioFrameSamples
		source.addTrack(&trackState{track: media.TrackAudio, framesPerSecond: framesPerSecond, bitrate: options.AudioBitrate}, config)
	}
	for rendition, bitrate := range options.VideoBitrates {
		state := &trackState{track: media.VideoTrack(rendition), framesPerSecond: options.FrameRate, bitrate: bitrate}
		if options.EncodedWidth > 0 {
			var err error
			if state.clip, err = loadClip(clipKey{options.EncodedWidth, options.EncodedHeight, bitrate, options.FrameRate, source.keyframeEvery}); err != nil {
				return nil, err
			}
			source.addTrack(state, state.clip.config)
			continue
		}
		if float64(bitrate)/8/options.FrameRate >= minPictureFrameSize {
			state.video = bitstream.NewVideoWriter(pictureSizes[rendition][0], pictureSizes[rendition][1])
			state.picture = newPicture(state.video, options.Channel)
		} else {
			state.video = bitstream.NewVideoWriter(bitstream.MacroblockSize, bitstream.MacroblockSize)
		}
		source.addTrack(state, state.video.EncodeConfig())
	}
	return source, nil
}

// SetStartTime replaces Options.StartTime. Call it before the first frame.
func (s *Source) SetStartTime(startTime time.Time) { s.options.StartTime = startTime }

func (o Options) validate() error {
	switch {
	case len(o.VideoBitrates) == 0 && o.AudioBitrate == 0:
		return fmt.Errorf("channel %s needs a video or an audio bitrate", o.Channel)
	case len(o.VideoBitrates) > media.MaxRenditions:
		return fmt.Errorf("%d renditions exceed the limit of %d", len(o.VideoBitrates), media.MaxRenditions)
	case slices.ContainsFunc(o.VideoBitrates, func(bitrate int) bool { return bitrate <= 0 || bitrate > maxBitrate }):
		return fmt.Errorf("video bitrates %v must be from 1 to %d bit/s", o.VideoBitrates, maxBitrate)
	case o.AudioBitrate < 0 || o.AudioBitrate > 256_000:
		return fmt.Errorf("audio bitrate %d must be from 0 to 256000 bit/s", o.AudioBitrate)
	case !slices.Contains([]int{32000, 44100, 48000}, o.SampleRate):
		return fmt.Errorf("sample rate %d must be 32000, 44100 or 48000", o.SampleRate)
	case !(o.FrameRate >= 1 && o.FrameRate <= 120):
		return fmt.Errorf("frame rate %g must be from 1 to 120", o.FrameRate)
	case o.KeyframeInterval < 0 || o.KeyframeInterval > time.Minute:
		return fmt.Errorf("keyframe interval %s must be from 0 to 1m", o.KeyframeInterval)
	case !(o.KeyframeSizeFactor >= 1 && o.KeyframeSizeFactor <= 30):
		return fmt.Errorf("keyframe size factor %g must be from 1 to 30", o.KeyframeSizeFactor)
	case !(o.BitrateVariation >= 0 && o.BitrateVariation < 1):
		return fmt.Errorf("bitrate variation %g must be at least 0 and less than 1", o.BitrateVariation)
	}
	return cluster.ValidateName("channel", o.Channel)
}

func (s *Source) addTrack(state *trackState, config []byte) {
	s.tracks = append(s.tracks, *state)
	s.configs = append(s.configs, media.TrackConfig{Track: state.track, Data: config, Bitrate: state.bitrate})
}

// Configs returns the configuration of each track, in ascending track order.
func (s *Source) Configs() []media.TrackConfig { return s.configs }

// NextTime returns the Time of the frame that Next returns.
func (s *Source) NextTime() time.Duration { return s.findNextTrack().nextTime }

// NextVideoTime returns the Time of the next video frame. The source must have video.
func (s *Source) NextVideoTime() time.Duration { return s.tracks[len(s.tracks)-1].nextTime }

// Next returns the next frame. The caller owns its Data.
func (s *Source) Next() Frame {
	state := s.findNextTrack()
	frame := Frame{Track: state.track, Index: state.nextIndex, Time: state.nextTime}
	frame.CaptureTime = s.options.StartTime.Add(frame.Time)
	state.nextIndex++
	state.nextTime = time.Duration(math.Round(float64(state.nextIndex) / state.framesPerSecond * float64(time.Second)))
	stamp := Stamp{Channel: s.channel, Track: frame.Track, Index: frame.Index, CaptureTime: frame.CaptureTime}
	meanSize := float64(state.bitrate) / 8 / state.framesPerSecond
	if state.clip != nil {
		frame.Keyframe, frame.Data = frame.Index%s.keyframeEvery == 0, state.clip.encodeFrame(stamp)
	} else if state.video == nil {
		state.credit += meanSize
		audio := toneFrame
		if interval := s.options.AudioMarkInterval; interval > 0 && frame.Index%interval == 0 {
			audio = markFrame
		}
		frame.Keyframe, frame.Data = true, encodeAudioFrame(stamp, audio, int(state.credit), s.random)
	} else {
		frame.Keyframe = frame.Index%s.keyframeEvery == 0
		frame.Data = s.encodeVideoFrame(state, stamp, meanSize)
	}
	state.credit -= float64(len(frame.Data))
	return frame
}

func (s *Source) encodeVideoFrame(state *trackState, stamp Stamp, meanSize float64) []byte {
	frameNumber, interval := stamp.Index%s.keyframeEvery, float64(s.keyframeEvery)
	var tiles []bitstream.Tile
	if state.picture != nil {
		tiles = state.picture.draw(stamp.CaptureTime, frameNumber == 0)
	}
	size := meanSize * interval / (interval - 1 + s.options.KeyframeSizeFactor)
	var prefix, slice []byte
	if frameNumber == 0 {
		state.scale = 1 + s.options.BitrateVariation*(2*s.random.Float64()-1)
		size *= s.options.KeyframeSizeFactor
		prefix, slice = state.video.AppendParameterSets(nil), state.video.EncodeKeyframe(uint8(stamp.Index/s.keyframeEvery%16), tiles)
	} else {
		slice = state.video.EncodeDeltaFrame(int(frameNumber), tiles)
	}
	state.credit += size * state.scale
	accessUnit := append(make([]byte, 0, max(int(state.credit), len(prefix)+len(slice)+64)), prefix...)
	accessUnit = appendStampUnit(accessUnit, stamp, int(state.credit)-len(prefix)-len(slice)-4, s.random)
	return bitstream.AppendNALUnit(accessUnit, slice)
}

func (s *Source) findNextTrack() *trackState {
	next := &s.tracks[0]
	for index := range s.tracks {
		if s.tracks[index].nextTime < next.nextTime {
			next = &s.tracks[index]
		}
	}
	return next
}

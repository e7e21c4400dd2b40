// Package media defines the data that flows through the pipeline: tracks,
// frames, parts and index entries, with their stored encodings.
//
// Byte slices and entries are immutable once they are passed to another
// package, so every consumer may retain them without copying.
package media

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Track identifies one sequence of parts in a channel.
type Track uint8

const (
	// TrackIndex holds index records: an entry with the audio that was on time.
	TrackIndex Track = 0
	// TrackAudio is the audio. It is saved in index records, and its own slots are TrackAudioBacklog.
	TrackAudio Track = 1
	// TrackSlate is the filler video. It is derived from entries, and its slots are TrackVideoBacklog.
	TrackSlate Track = 2
	// TrackVideo0 is the top rendition. Larger values are lower renditions.
	TrackVideo0 Track = 3

	// MaxRenditions is the largest number of video renditions in a channel.
	MaxRenditions = 5
	// TrackCount bounds every Track value.
	TrackCount = int(TrackVideo0) + MaxRenditions
	// VideoTimescale is the number of ticks per second on video tracks.
	VideoTimescale = 90000
	// AudioFrameSamples is the number of samples in one AAC-LC frame.
	AudioFrameSamples = 1024
)

var trackNames = [TrackCount]string{"index", "audio", "slate", "v0", "v1", "v2", "v3", "v4"}

// VideoTrack returns the track of a rendition, where 0 is the top rendition.
func VideoTrack(rendition int) Track { return TrackVideo0 + Track(rendition) }

// IsVideo reports whether t is a rendition from the host. The slate is not.
func (t Track) IsVideo() bool { return t >= TrackVideo0 }

// Rendition is the inverse of VideoTrack.
func (t Track) Rendition() int { return int(t) - int(TrackVideo0) }

// String returns the name that URLs and the API use.
func (t Track) String() string {
	if int(t) < TrackCount {
		return trackNames[t]
	}
	return "track" + strconv.Itoa(int(t))
}

// ParseTrack is the inverse of Track.String.
func ParseTrack(name string) (Track, error) {
	for track, trackName := range trackNames {
		if name == trackName {
			return Track(track), nil
		}
	}
	return 0, fmt.Errorf("unknown track %q: expected audio, slate or v0 to v%d", name, MaxRenditions-1)
}

// MarshalText implements encoding.TextMarshaler.
func (t Track) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Track) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTrack(string(text))
	return err
}

// ReadTrack reads a one-byte Track and fails reader if it is out of range.
func ReadTrack(reader *wire.Reader) Track { return checkTrack(reader, uint64(reader.ReadUint8())) }

func checkTrack(reader *wire.Reader, value uint64) Track {
	if value >= uint64(TrackCount) {
		reader.Fail(fmt.Errorf("track %d must be less than %d", value, TrackCount))
		return 0
	}
	return Track(value)
}

// TrackSet is a set of tracks.
type TrackSet uint8

// Contains reports whether track is in s.
func (s TrackSet) Contains(track Track) bool { return s&(1<<track) != 0 }

// With returns s with track added.
func (s TrackSet) With(track Track) TrackSet { return s | 1<<track }

// Without returns s with track removed.
func (s TrackSet) Without(track Track) TrackSet { return s &^ (1 << track) }

// All iterates over s in ascending order.
func (s TrackSet) All() iter.Seq[Track] {
	return func(yield func(Track) bool) {
		for track := range Track(TrackCount) {
			if s.Contains(track) && !yield(track) {
				return
			}
		}
	}
}

// Codec identifies the encoding of a track. The values are stored and transmitted.
type Codec uint8

// CodecDefault is H.264 on a video track and AAC on the audio track. An origin refuses a codec that it does not know.
const CodecDefault Codec = 0

// TrackConfig is the decoder configuration of a track.
type TrackConfig struct {
	Track Track
	Codec Codec
	// Data is an AVCDecoderConfigurationRecord with 4-byte NAL unit lengths, or
	// an AudioSpecificConfig.
	Data []byte
	// Bitrate is the declared or measured rate in bit/s. It is not part of Version.
	Bitrate int
}

// Version identifies Codec and Data. It is a content hash, so every origin derives the
// same initialization URL for the same configuration.
func (c TrackConfig) Version() uint32 { return uint32(xxhash.Sum64(c.Data)) ^ uint32(c.Codec) }

// AppendTo appends the encoding of c without Codec, which the enclosing structure carries.
func (c TrackConfig) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(append(buffer, byte(c.Track)), c.Data)
	return binary.AppendUvarint(buffer, uint64(c.Bitrate))
}

// ReadTrackConfig is the inverse of TrackConfig.AppendTo.
func ReadTrackConfig(reader *wire.Reader) TrackConfig {
	return TrackConfig{Track: ReadTrack(reader), Data: reader.ReadBytes(), Bitrate: int(reader.ReadUvarint())}
}

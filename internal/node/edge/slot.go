package edge

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// slot holds everything that the edge serves for one index entry. Its channel
// writes it, and exchanges read it without a lock.
type slot struct {
	entry *media.IndexEntry
	// accessVersion is the highest of the entries up to this one.
	accessVersion uint64
	// arrivalTime is when the feed delivered the entry.
	arrivalTime  time.Time
	entryMessage []byte
	formats      *formats
	tracks       [media.TrackCount]slotTrack
	preceding    precedingSegment
}

// slotTrack is one track of a slot.
type slotTrack struct {
	part atomic.Pointer[part]
	// deadline is when missing video becomes a fallback, in Unix nanoseconds. It
	// is 0 until the part is requested from the feed.
	deadline atomic.Int64
	// outcome is final once it is not outcomePending, so every viewer of this
	// node gets a decodable sequence.
	outcome  atomic.Uint32
	slate    atomic.Pointer[part]
	playlist atomic.Pointer[playlistVersion]
	// publicPlaylist replaces playlist in a restricted view.
	publicPlaylist atomic.Pointer[playlistVersion]
	// emptyPartMessage is for the viewers that have the part's frames from chunks.
	emptyPartMessage atomic.Pointer[[]byte]
}

// The content of a URL with fallback=slate.
const (
	outcomePending = iota
	outcomeVideo
	outcomeSlate
	// outcomeSubstitute plus a track is the part of that lower rendition.
	outcomeSubstitute
)

// part is an fMP4 fragment and the start of its push message.
type part struct {
	pushHeader []byte
	// The fragment is the concatenation of pieces.
	pieces [][]byte
	// arrivalTime is set on video from the feed.
	arrivalTime time.Time
	// samples and remainder are set once a viewer has only some of the frames from chunks.
	samples   atomic.Pointer[[]media.Frame]
	remainder atomic.Pointer[chunk]
}

func newPart(track media.Track, index uint64, pieces ...[]byte) *part {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	return &part{pushHeader: push.Part{Track: track, Index: index}.AppendHeader(nil, size), pieces: pieces}
}

func (p *part) writeFragment(output *httpserver.Output) {
	for _, piece := range p.pieces {
		output.Write(piece)
	}
}

// age returns the age of the slot's oldest sample.
func (s *slot) age(now time.Time) time.Duration { return now.Sub(s.entry.CaptureTime) }

// cutTime returns the time at which the origin wrote the entry.
func (s *slot) cutTime() time.Time {
	return s.entry.CaptureTime.Add(s.entry.Duration + s.entry.CutDelay)
}

// startsVideo reports whether a decoder can start at this part of track.
func (s *slot) startsVideo(track media.Track) bool {
	trackEntry, _ := hls.FindTrack(s.entry, track)
	return trackEntry.Present && trackEntry.Keyframe
}

// loadPart returns the canonical part of track, or nil if it has not arrived.
func (s *slot) loadPart(track media.Track) *part {
	if track == media.TrackSlate {
		return s.loadSlate(track)
	}
	return s.tracks[track].part.Load()
}

func (s *slot) getEmptyPartMessage(track media.Track) []byte {
	message := s.tracks[track].emptyPartMessage.Load()
	if message == nil {
		message = new(push.Part{Track: track, Index: s.entry.Index}.AppendTo(nil))
		s.tracks[track].emptyPartMessage.Store(message)
	}
	return *message
}

// loadSlate returns the slate over the time range of track.
func (s *slot) loadSlate(track media.Track) *part {
	if slate := s.tracks[track].slate.Load(); slate != nil {
		return slate
	}
	data, err := fmp4.EncodePart(s.entry.Index, filler.SlatePayload(s.entry, track))
	if err != nil {
		panic(fmt.Errorf("encode the slate of index %d: %w", s.entry.Index, err))
	}
	slate := newPart(track, s.entry.Index, data)
	s.tracks[track].slate.Store(slate)
	return slate
}

// formats describes the tracks of one segment. An element is nil if the segment
// lacks that track.
type formats [media.TrackCount]*format

// format describes one track.
type format struct {
	bitrate int
	*initSection
}

// initSection is the initialization section of one version of a track.
type initSection struct {
	version     uint32
	description fmp4.Description
	data        []byte
	pushMessage []byte
	// silence is the frame that fills holes in audio.
	silence []byte
}

var loadSlateFormat = sync.OnceValue(func() *format {
	config := filler.SlateConfig()
	section, err := newInitSection(config)
	if err != nil {
		panic(err)
	}
	return &format{bitrate: config.Bitrate, initSection: section}
})

func newInitSection(config media.TrackConfig) (*initSection, error) {
	version := config.Version()
	description, describeErr := fmp4.Describe(config)
	data, encodeErr := fmp4.EncodeInit(config)
	if err := errors.Join(describeErr, encodeErr); err != nil {
		return nil, fmt.Errorf("initialization section of track %s: %w", config.Track, err)
	}
	message := push.Init{Track: config.Track, Version: version, Codec: description.Codec, Data: data}.AppendTo(nil)
	section := &initSection{version: version, description: description, data: data, pushMessage: message}
	if config.Track == media.TrackAudio {
		section.silence = filler.SilentFrame(config)
	}
	return section, nil
}

// newFormats describes configs, and reuses the unchanged sections of previous.
// The result omits the tracks that the error names.
func newFormats(configs []media.TrackConfig, previous *formats) (result *formats, err error) {
	result = &formats{media.TrackSlate: loadSlateFormat()}
	for _, config := range configs {
		if earlier := previous[config.Track]; earlier != nil && earlier.version == config.Version() {
			result[config.Track] = &format{bitrate: config.Bitrate, initSection: earlier.initSection}
		} else if section, sectionErr := newInitSection(config); sectionErr == nil {
			result[config.Track] = &format{bitrate: config.Bitrate, initSection: section}
		} else {
			err = errors.Join(err, sectionErr)
		}
	}
	return result, err
}

package edge

import (
	"fmt"
	"sync"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

// A stock player reads the multivariant playlist once, and stops if the audio playlist
// does. So that playlist continues with silence when the host returns without audio.

var loadSilenceFormat = sync.OnceValue(func() *format {
	section, err := newInitSection(filler.SilenceConfig())
	if err != nil {
		panic(err)
	}
	return &format{initSection: section}
})

// lacksAudio reports whether track is the audio, and the slot's entry has none.
func (s *slot) lacksAudio(track media.Track) bool {
	_, isDeclared := s.entry.FindTrack(track)
	return track == media.TrackAudio && !isDeclared
}

// findListedFormat returns the format that the playlist of track has for the slot, or nil.
func (s *slot) findListedFormat(track media.Track) *format {
	if s.lacksAudio(track) {
		return loadSilenceFormat()
	}
	return s.formats[track]
}

// loadSilence returns the audio part of a slot that lacks audio.
func (s *slot) loadSilence() *part {
	cached := &s.tracks[media.TrackAudio].slate
	if silence := cached.Load(); silence != nil {
		return silence
	}
	data, err := fmp4.EncodePart(s.entry.Index, filler.SilencePayload(filler.SilenceEntry(s.entry), filler.SilenceConfig()))
	if err != nil {
		panic(fmt.Errorf("encode the silence of index %d: %w", s.entry.Index, err))
	}
	cached.Store(&part{pieces: [][]byte{data}})
	return cached.Load()
}

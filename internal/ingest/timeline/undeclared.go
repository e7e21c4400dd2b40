package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// A backlog can have a track that its host lacked when it fell silent. A hold entry therefore has a slot for every
// track. The part of a track that it does not declare states its own format: in ADTS headers, or in its keyframes.

// ListUndeclaredTracks returns the tracks that can have a part at entry, although entry lacks them.
func ListUndeclaredTracks(entry *media.IndexEntry) (tracks media.TrackSet) {
	for track := range media.Track(media.TrackCount) {
		if _, isDeclared := entry.FindTrack(track); entry.Hold && !isDeclared && (track == media.TrackAudio || track.IsVideo()) {
			tracks = tracks.With(track)
		}
	}
	return tracks
}

// addUndeclaredSlots takes the session's latest entry.
func (s *session) addUndeclaredSlots(entry *media.IndexEntry, now time.Time) {
	for track := range ListUndeclaredTracks(entry).All() {
		added, input := newSlot(entry, measureEntry(entry, track, media.VideoTimescale), s.offset, now), s.getInput(track)
		if added.first, added.isUndeclared = input.nextUnassigned, true; s.adoptsSlots {
			s.adoptSlot(*added)
		} else if s.isAnchored {
			input.addSlot(added)
		}
	}
}

// convertToSampleRate gives an undeclared audio slot the timescale of its first frame.
func (s *slot) convertToSampleRate() {
	sampleRate := s.frames[0].format.description.Timescale
	convertTicks := func(ticks int64) int64 {
		return media.DurationToTicks(media.TicksToDuration(ticks, s.timescale), sampleRate)
	}
	for _, source := range s.frames {
		source.audioTicks = convertTicks(source.audioTicks)
	}
	s.startTicks, s.endTicks, s.timescale = convertTicks(s.startTicks), convertTicks(s.endTicks), sampleRate
}

// ReadUndeclaredConfig returns the configuration that the frames of an undeclared track state, or nil.
func ReadUndeclaredConfig(track media.Track, frames []media.Frame) []byte {
	for _, source := range frames {
		if !track.IsVideo() {
			return bitstream.ReadADTSConfig(source.Data)
		} else if source.Keyframe {
			return bitstream.ReadInBandConfig(source.Data)
		}
	}
	return nil
}

// DeclareTrack changes a reader's copy of record, as if it had been written with the undeclared track of config.
func DeclareTrack(record *media.IndexRecord, config media.TrackConfig) error {
	state, err := decodeOriginState(record)
	if err != nil {
		return err
	}
	format, err := parseFormat(config)
	if err != nil {
		return err
	}
	entry := &record.Entry
	added := measureEntry(entry, config.Track, format.description.Timescale)
	added.InitVersion = format.version
	position, _ := slices.BinarySearchFunc(entry.Tracks, config.Track, func(declared media.TrackEntry, track media.Track) int { return int(declared.Track) - int(track) })
	if entry.Tracks = slices.Insert(entry.Tracks, position, added); state.isAnchored {
		state.ranges = slices.Insert(state.ranges, position, frameRange{})
	}
	record.OriginState = state.encode(entry)
	return nil
}

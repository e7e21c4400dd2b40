package legacy

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// originState is what an export needs of version 1 of media.IndexRecord.OriginState.
type originState struct {
	session uint64
	// offset maps the host's decode times to the timeline. It and parts are set if isAnchored is true.
	isAnchored bool
	offset     time.Duration
	// parts has one element for each track of the entry.
	parts []partFrames
	// skippedMask has bit i set if audio frame first+i is left out of its part.
	skippedMask uint64
}

// partFrames describes the host's frames in a part.
type partFrames struct {
	// first is the number of the first frame that no earlier part had at the cut.
	first uint64
	// count is 0 if the record does not name the frames, which then arrived late or do not exist.
	count int
	// isRepeat is true if the part only repeats the previous picture.
	isRepeat bool
}

// decodeOriginState returns the zero value for a state that it cannot read, whose parts then count as late.
func decodeOriginState(record *media.IndexRecord) originState {
	reader := wire.NewReader(record.OriginState)
	if reader.ReadUint8() != 1 {
		return originState{}
	}
	state := originState{session: reader.ReadUvarint(), isAnchored: reader.ReadBool()}
	if state.isAnchored && len(record.Entry.Tracks) > 0 {
		state.offset = time.Duration(reader.ReadVarint()) * time.Microsecond
		for range record.Entry.Tracks {
			state.parts = append(state.parts, partFrames{first: reader.ReadUvarint(), count: int(reader.ReadUvarint())})
		}
		state.skippedMask = reader.ReadUvarint()
		// Each optional element has a track's position, its lag, and its repeat. The last element of a track is valid.
		for reader.Len() > 0 && reader.Err() == nil {
			position, _, isRepeat, _ := int(reader.ReadUint8()), reader.ReadUvarint(), reader.ReadBool(), reader.ReadBytes()
			if position >= len(state.parts) {
				return originState{}
			}
			state.parts[position].isRepeat = isRepeat
		}
	}
	if reader.Err() != nil {
		return originState{}
	}
	return state
}

func (s originState) encode() []byte {
	buffer := wire.AppendBool(binary.AppendUvarint([]byte{1}, s.session), s.isAnchored)
	if !s.isAnchored {
		return buffer
	}
	buffer = binary.AppendVarint(buffer, s.offset.Microseconds())
	for _, frames := range s.parts {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, frames.first), uint64(frames.count))
	}
	buffer = binary.AppendUvarint(buffer, s.skippedMask)
	for position, frames := range s.parts {
		if frames.isRepeat {
			buffer = append(buffer, byte(position), 0, 1, 0)
		}
	}
	return buffer
}

// findSession returns the session that was current when record was written, or 0.
func findSession(record *media.IndexRecord) uint64 { return decodeOriginState(record).session }

// findHostTime returns the session that record belongs to, and the decode time
// of its host at the entry's start. The session is 0 if the entry has no such time.
func findHostTime(record *media.IndexRecord) (session uint64, decodeTime time.Duration) {
	if state := decodeOriginState(record); state.isAnchored {
		return state.session, record.Entry.Start - state.offset
	}
	return 0, 0
}

func findPartFrames(record *media.IndexRecord, track media.Track) partFrames {
	for position, frames := range decodeOriginState(record).parts {
		if record.Entry.Tracks[position].Track == track {
			return frames
		}
	}
	return partFrames{}
}

// findFrameEnd returns the number after the host's last frame in the part of track, or 0 if record does not name the frames.
func findFrameEnd(record *media.IndexRecord, track media.Track) uint64 {
	if frames := findPartFrames(record, track); frames.count > 0 {
		return frames.first + uint64(frames.count)
	}
	return 0
}

// insertTrack changes record as if it had been written with the track of config, whose timescale is timescale.
func insertTrack(record *media.IndexRecord, config media.TrackConfig, timescale uint32) {
	state, entry := decodeOriginState(record), &record.Entry
	startTicks := media.DurationToTicks(entry.Start, timescale)
	added := media.TrackEntry{
		Track: config.Track, Timescale: timescale, InitVersion: config.Version(),
		StartTicks: startTicks, DurationTicks: media.DurationToTicks(entry.End(), timescale) - startTicks,
	}
	position, _ := slices.BinarySearchFunc(entry.Tracks, config.Track, func(declared media.TrackEntry, track media.Track) int { return int(declared.Track) - int(track) })
	if entry.Tracks = slices.Insert(entry.Tracks, position, added); state.isAnchored {
		state.parts = slices.Insert(state.parts, position, partFrames{})
	}
	record.OriginState = state.encode()
}

package timeline

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const originStateVersion = 1

// An extension is a value with a tag, in the place of the lag of an element of the optional list.
// It precedes an ordinary element of the same track, which overwrites it in the decoders of earlier releases.
const (
	extensionTagBits = 4
	// tagShiftChanges marks the values of encodeShiftChanges.
	tagShiftChanges = 1
	// tagDigest marks frameRange.digest.
	tagDigest = 2
)

func appendExtension(buffer []byte, position int, tag, value int64) []byte {
	buffer = binary.AppendVarint(append(buffer, byte(position)), value<<extensionTagBits|tag)
	return wire.AppendBytes(wire.AppendBool(buffer, false), "")
}

// splitExtension takes the number that appendExtension wrote, read as unsigned.
func splitExtension(number uint64) (tag, value int64) {
	signed := int64(number>>1) ^ -int64(number&1)
	return signed & (1<<extensionTagBits - 1), signed >> extensionTagBits
}

// originState is the content of media.IndexRecord.OriginState.
type originState struct {
	session uint64
	// offset and ranges are set if isAnchored is true.
	isAnchored bool
	offset     time.Duration
	// ranges has one element for each track of the entry. A count of 0 is a late slot, or a repeat.
	ranges []frameRange
	// lags has each track's constant lag.
	lags [media.TrackCount]time.Duration
	// shiftChanges are those since the previous entry.
	shiftChanges []shiftChange
}

func (s originState) encode(entry *media.IndexEntry) []byte {
	buffer := append(make([]byte, 0, 48), originStateVersion)
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, s.session), s.isAnchored)
	if !s.isAnchored {
		return buffer
	}
	buffer = binary.AppendVarint(buffer, s.offset.Microseconds())
	for _, frames := range s.ranges {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, frames.first), uint64(frames.count))
	}
	// Only audio, which is the first track, skips frames.
	buffer = binary.AppendUvarint(buffer, s.ranges[0].skippedMask)
	// The optional end lists the tracks that have a lag, a repeat or an extension.
	for position, frames := range s.ranges {
		initialSize := len(buffer)
		if position == 0 {
			for _, value := range encodeShiftChanges(s.shiftChanges) {
				buffer = appendExtension(buffer, position, tagShiftChanges, value)
			}
		}
		if frames.digest != 0 {
			buffer = appendExtension(buffer, position, tagDigest, int64(frames.digest))
		}
		if lag := s.lags[entry.Tracks[position].Track]; lag > 0 || frames.isRepeat || len(buffer) > initialSize {
			buffer = binary.AppendUvarint(append(buffer, byte(position)), uint64(lag.Milliseconds()))
			buffer = wire.AppendBytes(wire.AppendBool(buffer, frames.isRepeat), frames.repeat)
		}
	}
	return buffer
}

func decodeOriginState(record *media.IndexRecord) (originState, error) {
	reader := wire.NewReader(record.OriginState)
	if version := reader.ReadUint8(); version != originStateVersion {
		reader.Fail(fmt.Errorf("version %d is not supported, expected %d", version, originStateVersion))
	}
	state := originState{session: reader.ReadUvarint(), isAnchored: reader.ReadBool()}
	if state.isAnchored && len(record.Entry.Tracks) > 0 {
		state.offset = time.Duration(reader.ReadVarint()) * time.Microsecond
		for range record.Entry.Tracks {
			state.ranges = append(state.ranges, frameRange{first: reader.ReadUvarint(), count: int(reader.ReadUvarint())})
		}
		state.ranges[0].skippedMask = reader.ReadUvarint()
		state.readOptionalList(&reader, &record.Entry)
	}
	if err := reader.Err(); err != nil {
		return state, fmt.Errorf("decode the origin state of entry %d: %w", record.Entry.Index, err)
	}
	return state, nil
}

func (s *originState) readOptionalList(reader *wire.Reader, entry *media.IndexEntry) {
	var shiftValues []int64
	var number uint64
	for previous := -1; reader.Len() > 0 && reader.Err() == nil; {
		position := int(reader.ReadUint8())
		if position >= len(s.ranges) {
			reader.Fail(fmt.Errorf("track position %d must be less than %d", position, len(s.ranges)))
			return
		}
		if tag, value := splitExtension(number); position == previous && tag == tagShiftChanges {
			shiftValues = append(shiftValues, value)
		} else if position == previous && tag == tagDigest {
			s.ranges[position].digest = uint32(value)
		}
		number, previous = reader.ReadUvarint(), position
		s.lags[entry.Tracks[position].Track] = time.Duration(number) * time.Millisecond
		s.ranges[position].isRepeat = reader.ReadBool()
		if repeat := reader.ReadBytes(); len(repeat) > 0 {
			s.ranges[position].repeat = repeat
		}
	}
	s.shiftChanges = decodeShiftChanges(shiftValues)
}

// FindSession returns the session that was current when record was written, or 0.
func FindSession(record *media.IndexRecord) uint64 {
	state, _ := decodeOriginState(record)
	return state.session
}

// FindHostTime returns the session that record belongs to, and the decode time
// of its host at the entry's start. The session is 0 if the entry has no such time.
func FindHostTime(record *media.IndexRecord) (session uint64, decodeTime time.Duration) {
	state, err := decodeOriginState(record)
	if err != nil || !state.isAnchored {
		return 0, 0
	}
	return state.session, record.Entry.Start - state.offset
}

// PartFrames describes the host's frames in a part.
type PartFrames struct {
	// First is the number of the first frame that no earlier part had at the cut.
	First uint64
	// Count is 0 if the record does not name the frames, which then arrived late or do not exist.
	Count int
	// IsRepeat is true if the part only repeats the previous picture.
	IsRepeat bool
}

// FindPartFrames returns what record states about the part of track.
func FindPartFrames(record *media.IndexRecord, track media.Track) PartFrames {
	state, _ := decodeOriginState(record)
	for position, frames := range state.ranges {
		if record.Entry.Tracks[position].Track == track {
			return PartFrames{First: frames.first, Count: frames.count, IsRepeat: frames.isRepeat}
		}
	}
	return PartFrames{}
}

// FindFrameEnd returns the number after the host's last frame in the part of
// track, or 0 if record does not name the frames.
func FindFrameEnd(record *media.IndexRecord, track media.Track) uint64 {
	if frames := FindPartFrames(record, track); frames.Count > 0 {
		return frames.First + uint64(frames.Count)
	}
	return 0
}

// recoverTail restores the timeline and the last session's slots, so that the
// host's resent frames continue them as they would have on the earlier origin.
func (c *Cutter) recoverTail(tail []*media.IndexRecord, now time.Time) error {
	c.heardAt = findWriteTime(&tail[0].Entry)
	if first := &tail[0].Entry; first.Hold && first.Index == media.FirstIndex(media.GenerationOf(first.Index)) {
		c.resumedAt = findWriteTime(first)
	}
	var segmentStart *media.IndexEntry
	var lags [media.TrackCount]time.Duration
	for position, record := range tail {
		state, err := decodeOriginState(record)
		if err != nil {
			return err
		}
		c.updateShowStart(&record.Entry)
		previous := c.last
		if previous != nil {
			c.excludeDowntime(findWriteTime(&record.Entry).Sub(findWriteTime(previous)))
		}
		if c.last = &record.Entry; !c.last.Hold || position > 0 && hasLateFramesBetween(tail[position-1], record) {
			c.heardAt = findWriteTime(c.last)
		}
		if c.last.PartInSegment == 0 {
			segmentStart = c.last
		}
		lags = state.lags
		c.recoverSlots(record, previous, state, now)
		c.trackHolds(&record.Entry, now)
		c.session.minDelay = min(c.session.minDelay, max(c.last.CutDelay-slices.Max(lags[:]), 0))
	}
	c.excludeDowntime(now.Sub(findWriteTime(c.last)))
	if segmentStart == nil {
		// Retention or an incomplete repair has left no segment start, so the track
		// formats are unknown. The next host starts a new show after the last record,
		// without the frames that its session already has in entries.
		c.abandonedSession = c.session
		last := *c.last
		last.EndOfShow = true
		c.last, c.session = &last, nil
		return nil
	}
	c.segmentStart, c.segmentHasKeyframe, c.lag = segmentStart.Start, startsWithKeyframe(segmentStart), slices.Max(lags[:])
	for _, config := range segmentStart.Configs {
		format, err := parseFormat(config)
		if err != nil {
			return err
		}
		c.layout[config.Track] = format
	}
	c.progressPosition = c.last.End() + c.lag + c.measureBacklog(c.last.CutDelay-c.lag) + min(now.Sub(findWriteTime(c.last)), c.options.ReconnectWindow)

	session := c.session
	session.audioFormat, session.hasFrames = c.layout[media.TrackAudio], session.isAnchored
	session.lead, session.isOffsetRecovered = c.last.End()-session.offset, true
	// Only a hidden entry is a hold entry with frames.
	session.overlapsTimeline = c.last.Hold && !c.last.CaptureTime.Before(c.resumedAt) &&
		slices.ContainsFunc(c.last.Tracks, func(track media.TrackEntry) bool { return FindFrameEnd(tail[len(tail)-1], track.Track) > 0 })
	session.captureOffset = c.last.CaptureTime.Sub(time.UnixMicro(int64(session.id))) - (c.last.Start - session.offset)
	if trackEntry, found := c.last.FindTrack(media.TrackAudio); found {
		c.audioStart = trackEntry.StartTicks + trackEntry.DurationTicks
		audio := session.getInput(media.TrackAudio)
		audio.aligner = audioAligner{nextTicks: c.audioStart, nextNumber: audio.nextUnassigned, isContinuous: len(tail[len(tail)-1].Audio) > 0}
	}
	if session.isAnchored {
		// The first cut waits for each track that was present, as for one that lags.
		for _, trackEntry := range c.last.Tracks {
			input := session.getInput(trackEntry.Track)
			input.format, input.lag = c.layout[trackEntry.Track], newLagMeter(lags[trackEntry.Track], session.lead)
			input.lag.allowance += maxTrackJitter / 4
			if trackEntry.Present {
				input.hasFrames, input.lastDecodeTime = true, session.lead-maxEdgeMismatch
				input.lastKeyframeAt = input.lastDecodeTime
			}
		}
	}
	return nil
}

// hasLateFramesBetween reports whether a backlog advanced between the writing of two consecutive records.
func hasLateFramesBetween(previous, next *media.IndexRecord) bool {
	return slices.ContainsFunc(next.Entry.Tracks, func(track media.TrackEntry) bool {
		earlier := FindPartFrames(previous, track.Track)
		return FindPartFrames(next, track.Track).First > earlier.First+uint64(earlier.Count)
	})
}

func findWriteTime(entry *media.IndexEntry) time.Time {
	return entry.CaptureTime.Add(entry.Duration + entry.CutDelay)
}

func (c *Cutter) recoverSlots(record *media.IndexRecord, previous *media.IndexEntry, state originState, now time.Time) {
	if c.session == nil || c.session.id != state.session {
		c.session = c.newSession(state.session, now)
	}
	session, entry := c.session, &record.Entry
	hasFormatChanged := previous != nil && !hasSameAudioFormat(previous, entry)
	for _, input := range session.inputs {
		if input != nil && (!session.isAnchored || session.offset != state.offset || hasFormatChanged) {
			input.markDiscontinuity(entry.Index, entry.CaptureTime)
		}
	}
	for _, change := range state.shiftChanges {
		input := session.getInput(change.track)
		input.recoveredShifts, input.lastChange = append(input.recoveredShifts, change), change
	}
	session.isAnchored, session.offset = state.isAnchored, state.offset
	for position, frames := range state.ranges {
		input := session.getInput(entry.Tracks[position].Track)
		recovered := newSlot(entry, entry.Tracks[position], state.offset, now)
		recovered.frameRange, input.nextUnassigned = frames, frames.end()
		if frames.count > 0 {
			input.brokenAt = time.Time{}
		}
		input.repeater.recoverSlot(frames, entry.Duration)
		input.addSlot(recovered)
		if recovered.findSavedTrack() == media.TrackIndex {
			recovered.hash = media.HashPayload(record.Audio)
			session.savedSlots = append(session.savedSlots, recovered)
		} else if notice, isSaved := c.options.Log.FindSaved(recovered.track, entry.Index); isSaved && !recovered.isLate {
			recovered.hash, input.slots = notice.Hash, input.slots[:len(input.slots)-1]
			session.savedSlots = append(session.savedSlots, recovered)
		} else if isSaved {
			recovered.maxLateBytes = notice.Size
		}
	}
}

func hasSameAudioFormat(first, second *media.IndexEntry) bool {
	firstAudio, _ := first.FindTrack(media.TrackAudio)
	secondAudio, _ := second.FindTrack(media.TrackAudio)
	return firstAudio.InitVersion == secondAudio.InitVersion
}

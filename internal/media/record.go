package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	entryFormatVersion = 1
	// flagAccessVersion marks an entry whose flags are followed by its AccessVersion.
	flagAccessVersion = 4

	// The fields of the envelope.
	fieldEntryExtension = 1
	fieldOriginState    = 2
)

// IndexRecord is the payload of a part on TrackIndex.
type IndexRecord struct {
	Entry IndexEntry
	// OriginState is an encoded OriginState, for a new origin and for the recording. Viewers do not need it.
	OriginState []byte
	// Audio is the entry's encoded audio frames, or empty if audio is not present. It is the
	// end of the payload, so a record without it plus the result of RebuildPayload is the whole payload.
	Audio []byte
}

// Encode returns the payload of r.
func (r *IndexRecord) Encode() []byte {
	payload := r.Entry.AppendTo(make([]byte, 0, 256+len(r.OriginState)+len(r.Audio)))
	return append(wire.AppendBytes(payload, r.encodeEnvelope()), r.Audio...)
}

// encodeEnvelope returns the entry's extension and the origin state. They follow a version 1
// state without a mapping, after which release 65ef63e ignores the rest of the field.
func (r *IndexRecord) encodeEnvelope() []byte {
	extension := r.Entry.AppendExtension(make([]byte, 0, 160))
	if len(extension) == 0 && (len(r.OriginState) == 0 || r.OriginState[0] != originStateVersion) {
		return r.OriginState
	}
	envelope := append(make([]byte, 0, 24+len(extension)+len(r.OriginState)), legacyStateVersion)
	envelope = wire.AppendBool(binary.AppendUvarint(envelope, r.FindSession()), false)
	if len(extension) > 0 {
		envelope = wire.AppendBytesField(envelope, fieldEntryExtension, extension)
	}
	return wire.AppendBytesField(envelope, fieldOriginState, r.OriginState)
}

// decodeEnvelope is the inverse of encodeEnvelope, whose result is in r.OriginState.
func (r *IndexRecord) decodeEnvelope(parent *wire.Reader) {
	reader := wire.NewReader(r.OriginState)
	if version, _, isMapped := reader.ReadUint8(), reader.ReadUvarint(), reader.ReadBool(); version != legacyStateVersion || isMapped {
		return
	}
	for field := range parent.ReadFields(reader.ReadRemaining()) {
		switch field.Number {
		case fieldOriginState:
			r.OriginState = field.Bytes
		case fieldEntryExtension:
			if err := r.Entry.DecodeExtension(field.Bytes); err != nil {
				parent.Fail(err)
			}
		}
	}
}

// DecodeIndexRecord is the inverse of IndexRecord.Encode. The result aliases payload.
func DecodeIndexRecord(payload []byte) (*IndexRecord, error) {
	reader := wire.NewReader(payload)
	record := &IndexRecord{Entry: ReadIndexEntry(&reader), OriginState: reader.ReadBytes(), Audio: reader.ReadRemaining()}
	record.decodeEnvelope(&reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode a %d-byte index record: %w", len(payload), err)
	}
	return record, nil
}

// AppendTo appends the encoding of e without the fields of AppendExtension. CaptureTime and CutDelay keep microseconds.
func (e *IndexEntry) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, entryFormatVersion, packFlags(e.Hold, e.EndOfShow))
	if e.AccessVersion > 0 {
		buffer[len(buffer)-1] |= flagAccessVersion
		buffer = binary.AppendUvarint(buffer, e.AccessVersion)
	}
	for _, value := range [...]uint64{e.Index, e.Segment, uint64(e.PartInSegment), e.DiscontinuitySequence} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, value := range [...]int64{int64(e.Start), int64(e.Duration), e.CaptureTime.UnixMicro(), e.CutDelay.Microseconds()} {
		buffer = binary.AppendVarint(buffer, value)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(e.Tracks)))
	for _, track := range e.Tracks {
		buffer = append(buffer, byte(track.Track), packFlags(track.Present, track.Keyframe))
		buffer = binary.AppendUvarint(buffer, uint64(track.Timescale))
		buffer = binary.AppendVarint(buffer, track.StartTicks)
		buffer = binary.AppendVarint(buffer, track.DurationTicks)
		buffer = binary.AppendUvarint(buffer, uint64(track.InitVersion))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(e.Configs)))
	for _, config := range e.Configs {
		buffer = config.AppendTo(buffer)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(e.Events)))
	for _, event := range e.Events {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, event.ID), event.Type)
		buffer = wire.AppendBytes(binary.AppendVarint(buffer, int64(event.Time)), event.Data)
	}
	return buffer
}

// ReadIndexEntry is the inverse of IndexEntry.AppendTo.
func ReadIndexEntry(reader *wire.Reader) IndexEntry {
	if version := reader.ReadUint8(); version != entryFormatVersion {
		reader.Fail(fmt.Errorf("index entry format version %d is not supported, expected %d", version, entryFormatVersion))
	}
	var entry IndexEntry
	flags := reader.ReadUint8()
	if entry.Hold, entry.EndOfShow = unpackFlags(flags); flags&flagAccessVersion != 0 {
		entry.AccessVersion = reader.ReadUvarint()
	}
	entry.Index, entry.Segment = reader.ReadUvarint(), reader.ReadUvarint()
	entry.PartInSegment, entry.DiscontinuitySequence = int(reader.ReadUvarint()), reader.ReadUvarint()
	entry.Start, entry.Duration = time.Duration(reader.ReadVarint()), time.Duration(reader.ReadVarint())
	entry.CaptureTime = time.UnixMicro(reader.ReadVarint())
	entry.CutDelay = time.Duration(reader.ReadVarint()) * time.Microsecond
	entry.Tracks = make([]TrackEntry, reader.ReadCount(TrackCount))
	for index := range entry.Tracks {
		track := &entry.Tracks[index]
		track.Track = ReadTrack(reader)
		track.Present, track.Keyframe = unpackFlags(reader.ReadUint8())
		if track.Timescale = uint32(reader.ReadUvarint()); track.Timescale == 0 {
			reader.Fail(errors.New("track timescale 0 must be positive"))
		}
		track.StartTicks, track.DurationTicks = reader.ReadVarint(), reader.ReadVarint()
		track.InitVersion = uint32(reader.ReadUvarint())
	}
	for range reader.ReadCount(TrackCount) {
		entry.Configs = append(entry.Configs, ReadTrackConfig(reader))
	}
	for range reader.ReadCount(math.MaxUint16) {
		entry.Events = append(entry.Events, Event{
			ID: reader.ReadString(), Type: reader.ReadString(), Time: time.Duration(reader.ReadVarint()), Data: reader.ReadBytes(),
		})
	}
	return entry
}

func packFlags(bit0, bit1 bool) (flags byte) {
	if bit0 {
		flags |= 1
	}
	if bit1 {
		flags |= 2
	}
	return flags
}

func unpackFlags(flags byte) (bit0, bit1 bool) { return flags&1 != 0, flags&2 != 0 }

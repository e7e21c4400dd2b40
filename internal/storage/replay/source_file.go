package replay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// A source file has the slots of a segment's own entries, so that a recording of archived time has the
// same bytes as before. It names each NAL unit that the segment's transport streams have by its hash.
//
//	file  = sourceMagic slot*
//	slot  = track(1) index(varint) is_saved(1) payload_hash(8) body(bytes)
//	body  = literal(bytes) (unit_hash(8) literal(bytes))*
const sourceMagic = "livedge segment source 1\n"

// minReferencedSize is the size from which a reference is shorter than its NAL unit.
const minReferencedSize = 16

// NALUnits has the NAL units of a transport stream by their hashes.
type NALUnits map[uint64][]byte

// IndexNALUnits returns the NAL units of a result of BuildSegment.
func IndexNALUnits(segment []byte) NALUnits {
	units := NALUnits{}
	for _, unit := range mpegts.ListNALUnits(segment) {
		if len(unit) >= minReferencedSize {
			units[xxhash.Sum64(unit)] = unit
		}
	}
	return units
}

// BuildSourceFile returns the source file of an Input from LoadAll. It refers to the earlier results of BuildSegment.
func (i *Input) BuildSourceFile() []byte { return encodeSourceFile(i.listOwnSlots(), i.writtenFrames) }

// BuildStandaloneSourceFile is BuildSourceFile without references, so it is valid with any transport streams.
func (i *Input) BuildStandaloneSourceFile() []byte { return encodeSourceFile(i.listOwnSlots(), nil) }

// listOwnSlots returns the loaded slots of the segment's own entries that are not empty.
func (i *Input) listOwnSlots() map[media.PartKey]Slot {
	slots := maps.Clone(i.slots)
	maps.DeleteFunc(slots, func(key media.PartKey, slot Slot) bool {
		return slot.Payload == nil || !containsIndex(i.plan.Entries, key.Index)
	})
	return slots
}

func encodeSourceFile(slots map[media.PartKey]Slot, writtenFrames map[*byte]bool) []byte {
	file, body := []byte(sourceMagic), []byte(nil)
	for _, key := range slices.SortedFunc(maps.Keys(slots), func(a, b media.PartKey) int {
		return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.Index, b.Index))
	}) {
		slot := slots[key]
		file = wire.AppendBool(binary.AppendUvarint(append(file, byte(key.Track)), key.Index), slot.Err == nil)
		body = appendBody(body[:0], key.Track, slot.Payload, writtenFrames)
		file = wire.AppendBytes(binary.BigEndian.AppendUint64(file, media.HashPayload(slot.Payload)), body)
	}
	return file
}

func appendBody(body []byte, track media.Track, payload []byte, writtenFrames map[*byte]bool) []byte {
	var frames []media.Frame
	if track.IsVideo() {
		frames, _ = media.DecodeFrames(nil, payload) // A payload without frames is all literal.
	}
	for _, frame := range frames {
		for unit := range bitstream.NALUnits(frame.Data) {
			if writtenFrames[&frame.Data[0]] && len(unit) >= minReferencedSize && mpegts.PreservesNALUnit(unit) {
				literal, rest, _ := bytes.Cut(payload, unit)
				body, payload = binary.BigEndian.AppendUint64(wire.AppendBytes(body, literal), xxhash.Sum64(unit)), rest
			}
		}
	}
	return wire.AppendBytes(body, payload)
}

// SourceFile is a decoded source file.
type SourceFile struct {
	// Indexes has those of its entries, in ascending order.
	Indexes []uint64
	slots   map[sourceKey]sourceSlot
}

type sourceKey struct {
	track media.Track
	index uint64
}

type sourceSlot struct {
	isSaved bool
	hash    uint64
	body    []byte
}

// DecodeSourceFile is the inverse of BuildSourceFile. The result aliases content.
func DecodeSourceFile(content []byte) (*SourceFile, error) {
	content, hasMagic := bytes.CutPrefix(content, []byte(sourceMagic))
	if !hasMagic {
		return nil, fmt.Errorf("a source file must start with %q", sourceMagic)
	}
	file, reader := &SourceFile{slots: map[sourceKey]sourceSlot{}}, wire.NewReader(content)
	for reader.Len() > 0 && reader.Err() == nil {
		key := sourceKey{media.ReadTrack(&reader), reader.ReadUvarint()}
		if file.slots[key] = (sourceSlot{reader.ReadBool(), reader.ReadUint64(), reader.ReadBytes()}); key.track == media.TrackIndex {
			file.Indexes = append(file.Indexes, key.index)
		}
	}
	return file, reader.Err()
}

// HasEntry reports whether the file has the entry at index, and so all of its slots that were saved.
func (f *SourceFile) HasEntry(index uint64) bool {
	_, found := f.slots[sourceKey{media.TrackIndex, index}]
	return found
}

// ListRecords returns the records of the file's entries. It omits a damaged one.
func (f *SourceFile) ListRecords() (records []*media.IndexRecord) {
	for _, index := range f.Indexes {
		payload, _ := f.ReadPart(media.TrackIndex, index, func() (NALUnits, error) { return nil, nil }) // An error gives no payload.
		if record, err := media.DecodeIndexRecord(payload); err == nil {
			records = append(records, record)
		}
	}
	return records
}

// ErrDamaged reports archived files that do not give the payload that was saved.
var ErrDamaged = errors.New("the archived part fails its checksum")

// ReadPart has the results of replica.Reader.ReadPart. It calls getUnits for a part that refers to the transport stream of track.
func (f *SourceFile) ReadPart(track media.Track, index uint64, getUnits func() (NALUnits, error)) ([]byte, error) {
	slot, found := f.slots[sourceKey{track, index}]
	if !found {
		return nil, replica.ErrAbsent
	}
	reader := wire.NewReader(slot.body)
	payload := slices.Clip(reader.ReadBytes())
	if reader.Len() > 0 {
		units, err := getUnits()
		if err != nil {
			return nil, err
		}
		for reader.Len() > 0 && reader.Err() == nil {
			payload = append(append(payload, units[reader.ReadUint64()]...), reader.ReadBytes()...)
		}
	}
	if media.HashPayload(payload) != slot.hash {
		return nil, ErrDamaged
	} else if !slot.isSaved {
		return payload, replica.ErrUnsaved
	}
	return payload, nil
}

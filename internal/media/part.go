package media

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Part indexes and segment numbers start at generation<<generationShift and
// increase by one, across shows and origins. A channel gets a new generation
// (a new stream identity) when it loses its quorum or is created again, so it
// never reuses a number. Values stay below 2^53, the limit of JavaScript.
const generationShift = 32

// FirstIndex returns the first part index and segment number of generation.
func FirstIndex(generation uint32) uint64 { return uint64(generation) << generationShift }

// GenerationOf returns the generation that a part index or segment number is in.
func GenerationOf(index uint64) uint32 { return uint32(index >> generationShift) }

// PartKey names a slot that has at most one saved content, for ever.
type PartKey struct {
	Channel string
	Track   Track
	Index   uint64
}

func (k PartKey) String() string { return fmt.Sprintf("%s/%s/%d", k.Channel, k.Track, k.Index) }

// AppendTo appends the encoding of k.
func (k PartKey) AppendTo(buffer []byte) []byte {
	return binary.AppendUvarint(append(wire.AppendBytes(buffer, k.Channel), byte(k.Track)), k.Index)
}

// ReadPartKey is the inverse of PartKey.AppendTo.
func ReadPartKey(reader *wire.Reader) PartKey {
	return PartKey{Channel: reader.ReadString(), Track: ReadTrack(reader), Index: reader.ReadUvarint()}
}

// Part is the unit that is saved and relayed.
type Part struct {
	PartKey
	// Payload is an encoded IndexRecord on TrackIndex, an encoded BacklogRecord
	// on a backlog track, and otherwise a concatenation of encoded frames.
	Payload []byte
}

// HashPayload returns the content hash that a SaveNotice carries.
func HashPayload(payload []byte) uint64 { return xxhash.Sum64(payload) }

// SaveNotice states that the payload with this size and hash is flushed in two
// regions and is the slot's content for ever.
type SaveNotice struct {
	PartKey
	Size int
	Hash uint64
}

// Matches reports whether payload is the saved content.
func (n SaveNotice) Matches(payload []byte) bool {
	return len(payload) == n.Size && HashPayload(payload) == n.Hash
}

// Frame is one H.264 access unit (4-byte length-prefixed NAL units) or one raw
// AAC frame on the channel's timeline. Times are in ticks of the track's
// timescale: VideoTimescale, or the sample rate. A late AAC frame whose format
// is not that of its entry has an ADTS header.
type Frame struct {
	DecodeTime        int64
	Duration          int64
	CompositionOffset int64
	// Keyframe is true for IDR access units and recovery points, which repeat
	// SPS and PPS in-band, and for all audio frames.
	Keyframe bool
	Data     []byte
}

// AppendTo appends the encoding of f to a part's payload.
func (f Frame) AppendTo(payload []byte) []byte { return append(f.appendHeader(payload), f.Data...) }

// appendHeader appends what precedes f.Data.
func (f Frame) appendHeader(payload []byte) []byte {
	payload = binary.AppendVarint(payload, f.DecodeTime)
	payload = binary.AppendVarint(payload, f.Duration)
	payload = binary.AppendVarint(payload, f.CompositionOffset)
	return binary.AppendUvarint(wire.AppendBool(payload, f.Keyframe), uint64(len(f.Data)))
}

// DecodeFrames appends the frames of payload to frames. Their Data aliases payload.
func DecodeFrames(frames []Frame, payload []byte) ([]Frame, error) {
	reader := wire.NewReader(payload)
	for reader.Len() > 0 {
		frames = append(frames, Frame{
			DecodeTime:        reader.ReadVarint(),
			Duration:          reader.ReadVarint(),
			CompositionOffset: reader.ReadVarint(),
			Keyframe:          reader.ReadBool(),
			Data:              reader.ReadBytes(),
		})
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode frames of a %d-byte payload: %w", len(payload), err)
	}
	return frames, nil
}

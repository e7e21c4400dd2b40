package replication

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// StreamID names one generation of a channel.
type StreamID struct {
	Channel    string
	Generation uint32
}

// SplitKey returns the stream and the slot that key names.
func SplitKey(key media.PartKey) (StreamID, Slot) {
	return StreamID{key.Channel, media.GenerationOf(key.Index)}, Slot{key.Index, key.Track}
}

// Key is the inverse of SplitKey.
func (id StreamID) Key(slot Slot) media.PartKey {
	return media.PartKey{Channel: id.Channel, Track: slot.Track, Index: slot.Index}
}

// Slot names a write-once register in a stream.
type Slot struct {
	Index uint64
	Track media.Track
}

// IsEntry reports whether s is on the index track.
func (s Slot) IsEntry() bool { return s.Track == media.TrackIndex }

// IsBacklog reports whether s holds frames that are only for the recording.
func (s Slot) IsBacklog() bool { return !s.IsEntry() && !s.Track.IsVideo() }

// HasVideo reports whether s holds a video part or a backlog record with video.
func (s Slot) HasVideo() bool { return s.Track.IsVideo() || s.Track == media.TrackVideoBacklog }

// IsAudioBacklog reports whether s holds late audio.
func (s Slot) IsAudioBacklog() bool { return s.Track == media.TrackAudioBacklog }

func compareSlots(a, b Slot) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Track, b.Track))
}

// Record is one replica's copy of a slot.
type Record struct {
	Slot
	// Epoch is the epoch in which the content was last proposed.
	Epoch uint64
	// Term is the epoch in which the entry at Index was created. PreviousTerm is
	// the term of the entry before it, and is set on entries only.
	Term, PreviousTerm uint64
	// Saved is false for a tentative record.
	Saved bool
	// EndsShow marks an entry after which the stream needs no origin.
	EndsShow bool
	// Time is when the entry at Index was created, in Unix milliseconds. It
	// starts the retention period and never decreases along a stream.
	Time int64
	// Size and Hash describe the payload.
	Size int
	Hash uint64
	// Payload is nil when the content is only in the store.
	Payload []byte
	// Rank is the number of the channel's renditions below this one, or RankBackground.
	// It orders writes and messages, lowest first, and is not stored.
	Rank uint8
	// IsCopy marks a record from catch-up, an election or repair, whose Time may be
	// long past. It is neither sent nor stored.
	IsCopy bool
	// isMarkedElsewhere reports that another node has flushed the record as saved. It is neither sent nor stored.
	isMarkedElsewhere bool
}

// RankBackground is the Rank of a record that no viewer waits for.
const RankBackground = math.MaxUint8

// RankTrack returns the Rank of a live part of track in a channel with these renditions.
func RankTrack(track media.Track, renditions media.TrackSet) uint8 {
	if !track.IsVideo() {
		return 0
	}
	return uint8(bits.OnesCount8(uint8(renditions) >> track >> 1))
}

// NewRecord returns the record to pass to Machine.Append.
func NewRecord(slot Slot, payload []byte, unixMilliseconds int64) Record {
	return Record{Slot: slot, Time: unixMilliseconds, Size: len(payload), Hash: media.HashPayload(payload), Payload: payload}
}

func (r *Record) hasSameContent(other *Record) bool {
	return r.Term == other.Term && r.Hash == other.Hash
}

// AppendHeader appends the encoding of every field except Payload, Rank and IsCopy. It is part of
// both the wire format and the disk format.
func (r *Record) AppendHeader(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(append(buffer, byte(r.Track)), r.Saved), r.EndsShow)
	for _, value := range [...]uint64{r.Index, r.Epoch, r.Term, r.PreviousTerm, uint64(r.Time), uint64(r.Size)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return binary.BigEndian.AppendUint64(buffer, r.Hash)
}

// ReadRecordHeader is the inverse of Record.AppendHeader.
func ReadRecordHeader(reader *wire.Reader) Record {
	var record Record
	record.Track, record.Saved, record.EndsShow = media.ReadTrack(reader), reader.ReadBool(), reader.ReadBool()
	record.Index, record.Epoch = reader.ReadUvarint(), reader.ReadUvarint()
	record.Term, record.PreviousTerm = reader.ReadUvarint(), reader.ReadUvarint()
	record.Time, record.Size, record.Hash = int64(reader.ReadUvarint()), int(reader.ReadUvarint()&math.MaxInt32), reader.ReadUint64()
	return record
}

// WriteKind says what a Write stores. The values are part of the disk format.
type WriteKind uint8

const (
	// WritePart stores a record with its payload.
	WritePart WriteKind = 1
	// WriteMark updates Epoch and Saved of the slot's last WritePart.
	WriteMark WriteKind = 2
	// WritePromise stores the stream's promise as Epoch, and the version of its
	// Config as Term. Its slot is the stream's first entry, and its PreviousTerm has the disk markers as bits.
	WritePromise WriteKind = 3
	// WriteChunk stores an encoded media.SourceChunk in the chunk log. Its Time is its sequence, and it has no stream.
	WriteChunk WriteKind = 4
)

const (
	// emptyDiskMarker says that a replica of a sealed stream started on an empty disk, and cannot know what it held before.
	emptyDiskMarker = 1 << iota
	// outdatedDiskMarker says that the disk's parts may be older than the version in the promise.
	outdatedDiskMarker
)

// Write is one item for the store. Entries and promises must be flushed in order, as must
// the writes for any other slot, and a crash may lose only a suffix of each sequence.
type Write struct {
	Kind   WriteKind
	Stream StreamID
	Record
}

// Config names the replicas of a stream.
type Config struct {
	// Version increases by one with each replacement or readmission, and by exclusionVersionStep with each rejoin.
	Version uint64
	// Replicas has two or three replica indexes. A replacement changes the node in one replica index.
	// Lower replica indexes win concurrent elections.
	Replicas []string
	// Joining is taking the replica index of Retiring. Both are empty once it has copied all that it can reach.
	Joining, Retiring string
	// Former has the replica index of each earlier Retiring whose history is not yet copied. Messages omit it.
	Former map[string]int
}

// The low bits of an epoch name the replica index that owns it, so no two replicas use the
// same epoch. They are zero in an epoch that only fences the earlier ones.
const (
	ownerBits = 2
	ownerMask = 1<<ownerBits - 1
	// MaxReplicas is the largest number of replica indexes.
	MaxReplicas = ownerMask
)

// getOwner returns the replica that may be the origin in epoch, or "".
func (c *Config) getOwner(epoch uint64) string {
	if replicaIndex := MaxReplicas - int(epoch&ownerMask); replicaIndex < len(c.Replicas) {
		return c.Replicas[replicaIndex]
	}
	return ""
}

// getNextEpoch returns an epoch above epoch that belongs to owner, or to no
// replica if owner is "".
func (c *Config) getNextEpoch(epoch uint64, owner string) uint64 {
	next := (epoch>>ownerBits + 1) << ownerBits
	if replicaIndex := slices.Index(c.Replicas, owner); replicaIndex >= 0 {
		next += uint64(MaxReplicas - replicaIndex)
	}
	return next
}

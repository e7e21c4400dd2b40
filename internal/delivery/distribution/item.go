package distribution

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// formatVersion is the first byte of every message.
const formatVersion = 4

// maxPartBytes limits the size of a part that does not arrive in one item.
const maxPartBytes = 32 << 20

// itemType is the type of an item.
type itemType uint8

const (
	// itemPart carries a payload from offset to its end.
	itemPart itemType = iota
	// itemPrefix carries a piece of a video part that is still open. Only release 65ef63e sends it.
	itemPrefix
	// itemNotice is a save notice without a payload.
	itemNotice
	// itemPlaylist carries a compressed playlist.
	itemPlaylist
	// itemRedirect asks the receiver to subscribe at the node that the payload names.
	itemRedirect
	// itemStatus concerns all channels.
	itemStatus
	// itemChunk carries a media.Chunk. It and the following types go only to a subscriber that has asked for chunks.
	itemChunk
	// itemRebuild carries a part without its last offset bytes, which the receiver has been sent in chunks.
	itemRebuild
	// itemChunkNotice carries a media.ChunkNotice.
	itemChunkNotice

	itemTypeCount
)

// itemFlags qualify an item.
type itemFlags uint8

const (
	// flagSaved makes the item a save notice for its hash.
	flagSaved itemFlags = 1 << iota
	// flagBackfill marks a part that a new subscription needs from the past.
	flagBackfill
	// flagSubscribed marks an index record or its notice in a subscription that
	// carries payloads. Only then are oldest and the track sets valid.
	flagSubscribed
	// flagDraining is the status of a node that is about to stop.
	flagDraining
	// flagIsolated is the status of a node that hears no other regional node.
	flagIsolated
	// flagImpaired is the status of an edge node that lacks CPU, or whose own ingress has a queue.
	flagImpaired
	// flagLeaseLost is the status that rejects the lease whose id is in index.
	flagLeaseLost
	// flagContinued marks a chunk that another one of its track follows in the message.
	flagContinued
)

// item is one unit of what travels downstream.
type item struct {
	channel  []byte
	track    media.Track
	index    uint64
	itemType itemType
	flags    itemFlags
	// cut determines the form of the payload.
	cut plan.Cut
	// hash is that of the saved form, whichever form the payload is in.
	hash, epoch, offset uint64
	payload             []byte
	// An itemChunk and an itemChunkNotice transmit only their field here, flags and payload. frames is set for itemRebuild.
	chunk       *media.Chunk
	chunkNotice *media.ChunkNotice
	frames      *partFrames
	// part is the decoded payload, which only passLocally transmits. The receiver owns it.
	part *stage.Part

	// The following fields are set on media.TrackIndex, except that a playlist
	// has its FirstIndex in oldest.

	// oldest is the segment start at which a new receiver begins, or 0.
	oldest uint64
	// newest is the newest saved index that the sender knows of.
	newest uint64
	// shed are the video tracks that the sender does not deliver at present.
	// Those in resuming only wait for a keyframe.
	shed, resuming media.TrackSet
	// withdrawn are the video tracks that it still delivers and will soon stop.
	withdrawn media.TrackSet

	// size and delay are the bytes and the time that a received item took on the link.
	size  int
	delay time.Duration
}

func (i *item) has(flag itemFlags) bool { return i.flags&flag != 0 }

func (i *item) isPart() bool { return i.itemType == itemPart || i.itemType == itemRebuild }

// getForm returns the form of a part's payload. Chunks are not packaged, so neither is a part that is rebuilt from them.
func (i *item) getForm() stage.Form {
	if i.itemType == itemRebuild {
		return stage.GetForm(min(i.cut, plan.CutAfterAudio), i.track)
	}
	return stage.GetForm(i.cut, i.track)
}

func (i *item) hasPosition() bool { return i.track == media.TrackIndex || i.itemType == itemPlaylist }

// newItemHeader starts a message of items, with the low 32 bits of now in microseconds.
func newItemHeader(now time.Time, capacity int) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, capacity), formatVersion), uint32(now.UnixMicro()))
}

func (i *item) appendTo(header []byte) []byte {
	return wire.AppendBytes(i.appendFields(header), i.payload)
}

// appendWithoutPayload appends the last item of a message, whose Payload is i.payload.
func (i *item) appendWithoutPayload(header []byte) []byte { return append(i.appendFields(header), 0) }

func (i *item) appendFields(header []byte) []byte {
	switch header = append(header, byte(i.itemType), byte(i.flags)); i.itemType {
	case itemChunk:
		return i.chunk.AppendHeader(header)
	case itemChunkNotice:
		return i.chunkNotice.AppendTo(header)
	default:
	}
	header = wire.AppendBytes(append(header, byte(i.cut), byte(i.track)), i.channel)
	header = binary.BigEndian.AppendUint64(binary.AppendUvarint(header, i.index), i.hash)
	header = binary.AppendUvarint(binary.AppendUvarint(header, i.epoch), i.offset)
	if i.hasPosition() {
		header = binary.AppendVarint(header, int64(i.index-i.oldest))
		header = append(binary.AppendVarint(header, int64(i.index-i.newest)), byte(i.shed), byte(i.resuming), byte(i.withdrawn))
	}
	if part := i.frames; i.itemType == itemRebuild {
		for _, value := range [...]uint64{part.session, part.FirstFrame, uint64(part.FrameCount), uint64(part.size)} {
			header = binary.AppendUvarint(header, value)
		}
		header = binary.BigEndian.AppendUint64(binary.AppendVarint(binary.AppendVarint(header, part.StartTicks), part.DurationTicks), part.hash)
	}
	return header
}

// decodeItems calls onItem for each item of a message, up to the first error.
func decodeItems(header, payload []byte, now time.Time, onItem func(item)) error {
	reader := wire.NewReader(header)
	readVersion(&reader)
	var delay time.Duration
	if sentAt := reader.ReadFixed(4); sentAt != nil {
		delay = time.Duration(int32(uint32(now.UnixMicro())-binary.BigEndian.Uint32(sentAt))) * time.Microsecond
	}
	for reader.Len() > 0 && reader.Err() == nil {
		start := reader.Len()
		decoded := readItem(&reader)
		if decoded.size, decoded.delay = start-reader.Len(), delay; reader.Len() == 0 && len(payload) > 0 {
			decoded.payload, decoded.size = payload, decoded.size+len(payload)
		}
		if decoded.chunk != nil {
			decoded.chunk.Payload = decoded.payload
		}
		if reader.Err() == nil {
			onItem(decoded)
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode a %d-byte batch of items: %w", len(header), err)
	}
	return nil
}

func readItem(reader *wire.Reader) item {
	decoded := item{itemType: itemType(readBelow(reader, "item type", uint8(itemTypeCount))), flags: itemFlags(reader.ReadUint8())}
	switch decoded.itemType {
	case itemChunk:
		decoded.channel = peekChannel(*reader)
		decoded.chunk, decoded.payload = media.ReadChunkHeader(reader), reader.ReadBytes()
		decoded.track = decoded.chunk.Track
		return decoded
	case itemChunkNotice:
		decoded.channel = peekChannel(*reader)
		decoded.chunkNotice, decoded.payload = new(media.ReadChunkNotice(reader)), reader.ReadBytes()
		return decoded
	default:
	}
	decoded.cut, decoded.track, decoded.channel = readCut(reader), media.ReadTrack(reader), reader.ReadBytes()
	decoded.index, decoded.hash, decoded.epoch, decoded.offset = reader.ReadUvarint(), reader.ReadUint64(), reader.ReadUvarint(), reader.ReadUvarint()
	if decoded.hasPosition() {
		decoded.oldest = decoded.index - uint64(reader.ReadVarint())
		decoded.newest = decoded.index - uint64(reader.ReadVarint())
		for _, tracks := range [...]*media.TrackSet{&decoded.shed, &decoded.resuming, &decoded.withdrawn} {
			*tracks = media.TrackSet(reader.ReadUint8())
		}
	}
	if decoded.itemType == itemRebuild {
		part := &partFrames{epoch: decoded.epoch, session: reader.ReadUvarint()}
		part.Track, part.FirstFrame = getFrameTrack(decoded.track), reader.ReadUvarint()
		part.FrameCount, part.size = int(reader.ReadUvarint()&math.MaxInt32), int(reader.ReadUvarint()&math.MaxInt32)
		part.StartTicks, part.DurationTicks, part.hash = reader.ReadVarint(), reader.ReadVarint(), reader.ReadUint64()
		decoded.frames = part
	}
	if decoded.payload = reader.ReadBytes(); decoded.offset > maxPartBytes {
		reader.Fail(fmt.Errorf("offset %d exceeds %d", decoded.offset, maxPartBytes))
	}
	return decoded
}

// peekChannel returns the channel with which the encodings of media.Chunk and media.ChunkNotice start.
func peekChannel(reader wire.Reader) []byte { return reader.ReadBytes() }

func readVersion(reader *wire.Reader) {
	if version := reader.ReadUint8(); version != formatVersion {
		reader.Fail(fmt.Errorf("format version %d is not supported, expected %d", version, formatVersion))
	}
}

func readCut(reader *wire.Reader) plan.Cut { return plan.Cut(readBelow(reader, "cut", plan.CutCount)) }

func readBelow(reader *wire.Reader, field string, limit uint8) uint8 {
	value := reader.ReadUint8()
	if value >= limit {
		reader.Fail(fmt.Errorf("%s %d must be less than %d", field, value, limit))
		return 0
	}
	return value
}

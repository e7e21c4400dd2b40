package distribution

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/wire"
)

// formatVersion is the first byte of every item and of every batch of requests.
const formatVersion = 3

// maxPartBytes limits the size of a part that arrives in chunks.
const maxPartBytes = 32 << 20

// itemType is the type of a message that travels downstream.
type itemType uint8

const (
	// itemPart carries a payload from offset to its end.
	itemPart itemType = iota
	// itemPrefix carries a chunk of a video part that is still open.
	itemPrefix
	// itemNotice carries no payload. It is a save notice if isSaved is set, and
	// otherwise shows how early the sender has an index record.
	itemNotice
	// itemPlaylist carries a compressed playlist.
	itemPlaylist
	// itemRedirect asks the receiver to subscribe at the node that the payload
	// names, or at any other node if the payload is empty.
	itemRedirect

	itemTypeCount
)

// itemFlags qualify an item.
type itemFlags uint8

const (
	// flagSaved makes the item a save notice for its hash.
	flagSaved itemFlags = 1 << iota
	// flagBackfill marks a part that a new subscription needs from the past.
	flagBackfill
	// flagCongested reports that the link has no room for more video.
	flagCongested
	// flagShedding reports that the link sheds video that the receiver demands.
	flagShedding
	// flagFull marks an index record or notice of a subscription in modeFull.
	flagFull
	// flagOptional marks video that the receiver does not demand.
	flagOptional
	// flagIsolated extends a redirect to the sender's whole region.
	flagIsolated
	// flagSlowSaves marks an index record or notice of a replica whose own save notices are overdue.
	flagSlowSaves
)

// item is the header of a message that travels downstream.
type item struct {
	media.PartKey
	itemType itemType
	flags    itemFlags
	// cut determines the form of the payload.
	cut plan.Cut
	// hash is that of the saved form, whichever form the payload is in.
	hash   uint64
	epoch  uint64
	offset uint64
	// sentAt is the low 32 bits of the cluster time in microseconds.
	sentAt uint32

	// The following fields are set on media.TrackIndex, except that a playlist
	// has its FirstIndex in oldest.

	// oldest is the segment start at which a new receiver begins, or 0.
	oldest uint64
	// newest is the newest saved index that the sender knows of.
	newest uint64
	// shed are the video tracks that the sender does not deliver at present.
	shed media.TrackSet
	// withdrawn are the video tracks that it still delivers and will soon stop.
	withdrawn media.TrackSet
}

func (i *item) has(flag itemFlags) bool { return i.flags&flag != 0 }

func (i *item) hasPosition() bool { return i.Track == media.TrackIndex || i.itemType == itemPlaylist }

// getDelay returns the time since the item was sent.
func (i *item) getDelay(now time.Time) time.Duration {
	return time.Duration(int32(uint32(now.UnixMicro())-i.sentAt)) * time.Microsecond
}

func (i *item) encode() []byte {
	buffer := append(make([]byte, 0, 48+len(i.Channel)), formatVersion, byte(i.itemType), byte(i.flags), byte(i.cut))
	buffer = i.AppendTo(buffer)
	buffer = binary.BigEndian.AppendUint64(buffer, i.hash)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, i.epoch), i.offset)
	buffer = binary.BigEndian.AppendUint32(buffer, i.sentAt)
	if i.hasPosition() {
		buffer = binary.AppendVarint(buffer, int64(i.Index-i.oldest))
		buffer = append(binary.AppendVarint(buffer, int64(i.Index-i.newest)), byte(i.shed), byte(i.withdrawn))
	}
	return buffer
}

func decodeItem(header []byte) (item, error) {
	reader := wire.NewReader(header)
	readVersion(&reader)
	decoded := item{
		itemType: itemType(readBelow(&reader, "item type", uint8(itemTypeCount))),
		flags:    itemFlags(reader.ReadUint8()),
		cut:      readCut(&reader),
		PartKey:  media.ReadPartKey(&reader),
		hash:     reader.ReadUint64(),
		epoch:    reader.ReadUvarint(),
		offset:   reader.ReadUvarint(),
	}
	if sentAt := reader.ReadFixed(4); sentAt != nil {
		decoded.sentAt = binary.BigEndian.Uint32(sentAt)
	}
	if decoded.hasPosition() {
		decoded.oldest = decoded.Index - uint64(reader.ReadVarint())
		decoded.newest = decoded.Index - uint64(reader.ReadVarint())
		decoded.shed, decoded.withdrawn = media.TrackSet(reader.ReadUint8()), media.TrackSet(reader.ReadUint8())
	}
	if decoded.offset > maxPartBytes {
		reader.Fail(fmt.Errorf("offset %d exceeds %d", decoded.offset, maxPartBytes))
	}
	if err := reader.Err(); err != nil {
		return item{}, fmt.Errorf("decode a %d-byte item header: %w", len(header), err)
	}
	return decoded, nil
}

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

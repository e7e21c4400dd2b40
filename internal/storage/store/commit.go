package store

import (
	"unsafe"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// directAlignment is what direct I/O requires of addresses, offsets and lengths.
	directAlignment = 4096
	// maxFrameHeaderSize bounds a frame without its channel name and payload.
	maxFrameHeaderSize = 96
)

// allocateAligned returns at least size bytes at an address that direct I/O accepts.
func allocateAligned(size int) []byte {
	memory := make([]byte, size+directAlignment)
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%directAlignment:]
}

// commitBuffers hold one encoded commit, and are reused for the next.
type commitBuffers struct {
	content   []byte
	locations []location
}

// reset empties b and makes room for batch, at an aligned address.
func (b *commitBuffers) reset(batch []replication.Write) {
	size := fileHeaderSize + directAlignment
	for position := range batch {
		size += maxFrameHeaderSize + len(batch[position].Stream.Channel) + getPayloadSize(&batch[position])
	}
	if size > cap(b.content) {
		b.content = allocateAligned(2 * size)
	}
	b.content, b.locations = b.content[:0], b.locations[:0]
}

// encode lays out batch for the end of target, and adds it to target's table.
func (b *commitBuffers) encode(batch []replication.Write, target *activeSegment) {
	b.reset(batch)
	if target.writtenSize == 0 {
		b.content = append(b.content, encodeFileHeader(segmentMagic)...)
	}
	magic := commitMagic
	for position := range batch {
		write, start := &batch[position], len(b.content)
		if write.Kind == replication.WriteChunk {
			write.Hash = media.HashPayload(write.Payload)
		}
		b.content, magic = appendFrameHeader(b.content, magic, write, target.salt), frameMagic
		b.content = append(b.content, write.Payload[:getPayloadSize(write)]...)
		offset, size := int(target.writtenSize)+start, len(b.content)-start
		b.locations = append(b.locations, location{target.number, uint32(offset), uint32(size)})
		if !target.omitsTable {
			target.table = append(appendTableLocation(target.table, offset, size), b.content[start+framePrefixSize:start+size-getPayloadSize(write)]...)
		}
	}
	if target.isDirect {
		b.content = append(b.content, make([]byte, -uint(len(b.content))%directAlignment)...)
	}
}

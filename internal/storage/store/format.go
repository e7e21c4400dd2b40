package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// docs/reference/storage.md specifies these formats.
const (
	formatVersion = 1
	segmentMagic  = "LVEDGSEG"
	tableMagic    = "LVEDGTAB"
	// commitMagic starts the first frame of a group commit, and frameMagic the others.
	commitMagic = "\xf7LVC"
	frameMagic  = "\xf7LVR"
	// fileHeaderSize covers the magic, the version and a checksum of both.
	fileHeaderSize = 16
	// framePrefixSize covers the magic, the checksum and the length of the frame header.
	framePrefixSize = 10
	checksumSize    = 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksum = errors.New("checksum does not match")
	// errVersion reports an intact file from another release.
	errVersion = errors.New("unsupported format version")
)

// location is the position of a frame in a log. The zero value is no frame.
type location struct{ segment, offset, size uint32 }

// frame is a write without its payload, and where it is stored.
type frame struct {
	replication.Write
	location
}

func appendChecksum(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoli))
}

// trimChecksum is the inverse of appendChecksum.
func trimChecksum(buffer []byte) ([]byte, error) {
	end := len(buffer) - checksumSize
	if end < 0 || crc32.Checksum(buffer[:end], castagnoli) != binary.BigEndian.Uint32(buffer[end:]) {
		return nil, errChecksum
	}
	return buffer[:end], nil
}

func encodeFileHeader(magic string) []byte {
	return appendChecksum(binary.BigEndian.AppendUint32([]byte(magic), formatVersion))
}

func checkFileHeader(content []byte, magic string) error {
	header, err := trimChecksum(content[:min(len(content), fileHeaderSize)])
	if err != nil || len(header) != fileHeaderSize-checksumSize || !bytes.HasPrefix(header, []byte(magic)) {
		return errChecksum
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); version != formatVersion {
		return fmt.Errorf("%w %d: this release reads version %d", errVersion, version, formatVersion)
	}
	return nil
}

func appendWriteHeader(buffer []byte, write *replication.Write) []byte {
	return write.AppendHeader(wire.AppendBytes(append(buffer, byte(write.Kind)), write.Stream.Channel))
}

func readWriteHeader(reader *wire.Reader) replication.Write {
	write := replication.Write{Kind: replication.WriteKind(reader.ReadUint8())}
	write.Stream.Channel, write.Record = reader.ReadString(), replication.ReadRecordHeader(reader)
	write.Stream.Generation = media.GenerationOf(write.Index)
	return write
}

func getPayloadSize(write *replication.Write) int {
	if write.Kind == replication.WritePart || write.Kind == replication.WriteChunk {
		return write.Size
	}
	return 0
}

// appendFrameHeader appends all of a frame but its payload. The checksum starts
// from the segment's random salt, so a host cannot embed a valid frame in a payload.
func appendFrameHeader(buffer []byte, magic string, write *replication.Write, salt uint32) []byte {
	start := len(buffer)
	buffer = appendWriteHeader(append(append(buffer, magic...), 0, 0, 0, 0, 0, 0), write)
	header := buffer[start:]
	binary.BigEndian.PutUint16(header[8:], uint16(len(header)-framePrefixSize))
	binary.BigEndian.PutUint32(header[4:], crc32.Update(salt, castagnoli, header[8:]))
	return buffer
}

// decodeFrame decodes and verifies the frame at the start of content. The
// payload aliases content.
func decodeFrame(content []byte, salt uint32) (write replication.Write, size int, err error) {
	if len(content) < framePrefixSize || string(content[:4]) != frameMagic && string(content[:4]) != commitMagic {
		return write, 0, errChecksum
	}
	size = framePrefixSize + int(binary.BigEndian.Uint16(content[8:]))
	if size > len(content) || crc32.Update(salt, castagnoli, content[8:size]) != binary.BigEndian.Uint32(content[4:]) {
		return write, 0, errChecksum
	}
	reader := wire.NewReader(content[framePrefixSize:])
	write = readWriteHeader(&reader)
	write.Payload = reader.ReadFixed(uint64(getPayloadSize(&write)))
	if reader.Err() != nil || getPayloadSize(&write) > 0 && media.HashPayload(write.Payload) != write.Hash {
		return write, 0, errChecksum
	}
	return write, len(content) - reader.Len(), nil
}

// scanSegment returns the table of the intact frames in a segment's content,
// and the number of bytes that it skipped. After a damaged frame it skips the rest
// of that commit, so a torn commit loses a suffix even if the disk reordered its pages.
func scanSegment(content []byte, salt uint32) (table []byte, damagedBytes int) {
	table = encodeFileHeader(tableMagic)
	for offset := fileHeaderSize; offset < len(content); {
		write, size, err := decodeFrame(content[offset:], salt)
		if err == nil {
			table = appendTableRow(table, &write, offset, size)
		} else {
			if size = 1 + bytes.Index(content[offset+1:], []byte(commitMagic)); size == 0 {
				size = len(content) - offset
			}
			damagedBytes += len(bytes.TrimLeft(content[offset:offset+size], "\x00")) // Zeros are padding.
		}
		offset += size
	}
	return table, damagedBytes
}

func appendTableRow(table []byte, write *replication.Write, offset, size int) []byte {
	return appendWriteHeader(appendTableLocation(table, offset, size), write)
}

// appendTableLocation appends the part of a row before the frame's header.
func appendTableLocation(table []byte, offset, size int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(table, uint64(offset)), uint64(size))
}

// visitTable calls visit for each row of a table without its trailing checksum.
func visitTable(table []byte, segment uint32, visit func(*frame)) error {
	reader := wire.NewReader(table[fileHeaderSize:])
	var row frame
	for reader.Len() > 0 {
		row.location = location{segment, uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())}
		if row.Write = readWriteHeader(&reader); reader.Err() == nil {
			visit(&row)
		}
	}
	return reader.Err()
}

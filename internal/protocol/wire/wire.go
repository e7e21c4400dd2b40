// Package wire has the primitives that livedge's binary formats share:
// varints and length-prefixed byte strings.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrTruncated reports input that ends inside a field.
var ErrTruncated = errors.New("input is truncated")

// AppendBytes appends value with a varint length prefix.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes fields from a buffer. It retains the first error, after which
// every read returns a zero value, so a caller checks Err once at the end.
// Returned slices alias the buffer.
type Reader struct {
	buffer []byte
	err    error
}

// NewReader returns a Reader at the start of buffer.
func NewReader(buffer []byte) Reader { return Reader{buffer: buffer} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.buffer) }

// Fail records err unless an error is already recorded.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.buffer = nil
}

// ReadFixed reads exactly size bytes.
func (r *Reader) ReadFixed(size uint64) []byte {
	if size > uint64(len(r.buffer)) {
		r.Fail(ErrTruncated)
		return nil
	}
	value := r.buffer[:size:size]
	r.buffer = r.buffer[size:]
	return value
}

// ReadRemaining reads all unread bytes.
func (r *Reader) ReadRemaining() []byte { return r.ReadFixed(uint64(len(r.buffer))) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if value := r.ReadFixed(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// ReadBool reads a value written by AppendBool.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint64 reads a big-endian 64-bit integer.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	if buffer := r.buffer; len(buffer) > 0 && buffer[0] < 0x80 {
		r.buffer = r.buffer[1:]
		return uint64(buffer[0])
	}
	value, size := binary.Uvarint(r.buffer)
	if size <= 0 {
		r.Fail(ErrTruncated)
		return 0
	}
	r.buffer = r.buffer[size:]
	return value
}

// ReadVarint reads a zigzag-encoded signed varint.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadBytes reads a value written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadUvarint()) }

// ReadString reads a value written by AppendBytes and copies it.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadCount reads the length of a list whose elements take at least one byte
// each, and fails if it exceeds limit or the unread input.
func (r *Reader) ReadCount(limit int) int {
	count := r.ReadUvarint()
	if count > uint64(min(limit, len(r.buffer))) {
		r.Fail(fmt.Errorf("list length %d exceeds the limit %d or the remaining input", count, limit))
		return 0
	}
	return int(count)
}

package wire

import (
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Structures that gain fields over time use the protobuf wire format: a reader
// skips the fields that it does not know, and a missing field has its zero value.

// Field is one field of a message in the protobuf wire format.
type Field struct {
	Number protowire.Number
	// Uint is set for a varint field, and Bytes for a length-delimited one.
	Uint  uint64
	Bytes []byte
}

// Int returns the value that AppendIntField wrote.
func (f Field) Int() int64 { return protowire.DecodeZigZag(f.Uint) }

// AppendUintField appends a varint field, unless value is 0.
func AppendUintField(buffer []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

// AppendIntField appends a zigzag-encoded varint field, unless value is 0.
func AppendIntField(buffer []byte, number protowire.Number, value int64) []byte {
	return AppendUintField(buffer, number, protowire.EncodeZigZag(value))
}

// AppendBoolField appends a varint field of 1 if value is true.
func AppendBoolField(buffer []byte, number protowire.Number, value bool) []byte {
	return AppendUintField(buffer, number, protowire.EncodeBool(value))
}

// AppendBytesField appends a length-delimited field, also if value is empty.
func AppendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	return AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// ReadFields iterates over the fields of message, which they alias. It fails r if message is malformed.
func (r *Reader) ReadFields(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for len(message) > 0 {
			number, kind, size := protowire.ConsumeField(message)
			if size < 0 {
				r.Fail(fmt.Errorf("decode a field: %w", protowire.ParseError(size)))
				return
			}
			_, _, tagSize := protowire.ConsumeTag(message)
			field := Field{Number: number}
			switch kind {
			case protowire.VarintType:
				field.Uint, _ = protowire.ConsumeVarint(message[tagSize:])
			case protowire.BytesType:
				field.Bytes, _ = protowire.ConsumeBytes(message[tagSize:size:size])
			}
			if message = message[size:]; !yield(field) {
				return
			}
		}
	}
}

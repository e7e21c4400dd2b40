package link

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// NumberBytes is the length of the number with which a datagram starts. Frames follow it.
const NumberBytes = 6

// The types of frames. A lane is added to frameMessage and frameFragment.
const (
	framePadding  = 0
	framePing     = 1
	frameWatch    = 2
	frameAck      = 3
	frameReport   = 4
	frameFloors   = 5
	frameMessage  = 16
	frameFragment = 32
	laneMask      = 15
)

// maxFragmentHeaderBytes bounds the type, ID, message size, offset and length of a fragment.
const maxFragmentHeaderBytes = 1 + 7 + 4 + 4 + 2

var errInvalidFrame = errors.New("invalid frame")

// ReadNumber returns the number of a datagram, which has at least NumberBytes bytes.
func ReadNumber(datagram []byte) uint64 {
	return uint64(binary.BigEndian.Uint16(datagram))<<32 | uint64(binary.BigEndian.Uint32(datagram[2:]))
}

func appendNumber(buffer []byte, number uint64) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(number>>32)), uint32(number))
}

func appendFields(buffer []byte, frameType byte, fields ...uint64) []byte {
	buffer = append(buffer, frameType)
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}

// appendPadding extends buffer to length with a padding frame.
func appendPadding(buffer []byte, length int) []byte {
	return append(buffer, make([]byte, length-len(buffer))...)
}

func encodeDuration(duration time.Duration) uint64 {
	return uint64(max(duration, 0) / time.Microsecond)
}

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUvarint()) * time.Microsecond
}

// roundUp returns the first multiple of interval from instant on. Timers of a node's links then expire together.
func roundUp(instant, interval time.Duration) time.Duration {
	return (instant + interval - 1) / interval * interval
}

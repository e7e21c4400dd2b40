// Package bitstream writes valid H.264 and AAC without an encoder, and reads
// the few structures of those formats that the pipeline needs.
package bitstream

import "math/bits"

// writer appends bits, most significant first.
type writer struct {
	buffer []byte
	// freeBits is the number of unused bits in the last byte of buffer.
	freeBits int
}

func (w *writer) writeBits(value uint64, count int) {
	for count > 0 {
		if w.freeBits == 0 {
			w.buffer, w.freeBits = append(w.buffer, 0), 8
		}
		step := min(count, w.freeBits)
		count -= step
		w.freeBits -= step
		w.buffer[len(w.buffer)-1] |= byte(value>>count&(1<<step-1)) << w.freeBits
	}
}

// writeFlag writes one bit, and returns value.
func (w *writer) writeFlag(value bool) bool {
	if w.writeBits(0, 1); value {
		w.buffer[len(w.buffer)-1] |= 1 << w.freeBits
	}
	return value
}

// writeGolomb writes each value as an unsigned Exp-Golomb code, ue(v).
func (w *writer) writeGolomb(values ...int) {
	for _, value := range values {
		code := uint64(value + 1)
		w.writeBits(code, 2*bits.Len64(code)-1)
	}
}

// writeAligned pads with zero bits to a byte boundary and writes data.
func (w *writer) writeAligned(data []byte) {
	w.buffer, w.freeBits = append(w.buffer, data...), 0
}

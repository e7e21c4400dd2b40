package httpserver

import (
	"bytes"

	"github.com/sobel-market/livedge/internal/delivery/httpserver/tlssession"
)

const (
	// maxBatchBytes is the body bytes in one write. It also bounds the ciphertext
	// that a slow reader's connection holds.
	maxBatchBytes = 128 << 10
	// minSharedBytes is the size below which a copy costs less than an I/O vector.
	minSharedBytes = 2048
	// maxBatchChunks allows a copied chunk before and after each shared chunk.
	maxBatchChunks = 2*maxBatchBytes/minSharedBytes + 1
)

// batch collects the bytes of one write.
type batch struct {
	// scratch holds framing and small chunks. Protocols append to it directly.
	scratch []byte
	// chunks covers scratch[:sealedSize] and the shared chunks, in order.
	chunks     [][]byte
	isShared   []bool
	sealedSize int
	// room is the number of body bytes that may still be added.
	room int
	// recordBytes limits the plaintext of a TLS record.
	recordBytes int
	// ciphertext is the memory of the only chunk after encrypt.
	ciphertext []byte
}

func (b *batch) reset(room int) {
	clear(b.chunks)
	b.scratch, b.chunks, b.isShared, b.sealedSize = b.scratch[:0], b.chunks[:0], b.isShared[:0], 0
	b.room, b.recordBytes = room, tlssession.SmallRecordBytes
}

// appendShared adds an immutable chunk of a body.
func (b *batch) appendShared(chunk []byte) {
	if b.room -= len(chunk); len(chunk) < minSharedBytes {
		b.scratch = append(b.scratch, chunk...)
		return
	}
	b.seal()
	b.chunks, b.isShared = append(b.chunks, chunk), append(b.isShared, true)
}

// encrypt replaces the content of b with the output of session.
func (b *batch) encrypt(session *tlssession.Session) (err error) {
	b.seal()
	b.ciphertext, err = session.Seal(b.ciphertext[:0], b.recordBytes, b.chunks...)
	if b.reset(b.room); len(b.ciphertext) > 0 {
		b.chunks, b.isShared = append(b.chunks, b.ciphertext), append(b.isShared, false)
	}
	return err
}

// seal brings chunks up to date.
func (b *batch) seal() {
	if len(b.scratch) > b.sealedSize {
		b.chunks, b.isShared = append(b.chunks, b.scratch[b.sealedSize:]), append(b.isShared, false)
		b.sealedSize = len(b.scratch)
	}
}

// retain returns the last chunks of b, as in unsent, in a form that outlives b.
func (b *batch) retain(unsent [][]byte) [][]byte {
	retained := make([][]byte, len(unsent))
	for index, chunk := range unsent {
		if retained[index] = chunk; !b.isShared[len(b.chunks)-len(unsent)+index] {
			retained[index] = bytes.Clone(chunk)
		}
	}
	return retained
}

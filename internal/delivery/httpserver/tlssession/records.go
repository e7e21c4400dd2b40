package tlssession

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

const (
	// recordsPerKey is under the limit of 2^24.5 for AES-GCM (§5.5). A viewer reaches it after about 16 hours.
	recordsPerKey = 1 << 24
	// maxEmptyRecords bounds a run of records without application data, as crypto/tls does.
	maxEmptyRecords = 16

	messageKeyUpdate = 24
	keyUpdateSize    = 5

	levelWarning, levelFatal = 1, 2
)

// alert is an alert description (§6).
type alert byte

const (
	alertCloseNotify       alert = 0
	alertUnexpectedMessage alert = 10
	alertBadRecordMAC      alert = 20
	alertRecordOverflow    alert = 22
	alertIllegalParameter  alert = 47
	alertDecodeError       alert = 50
	alertInternalError     alert = 80
	alertUserCanceled      alert = 90
)

// recordLayer is the server side of TLS 1.3 after the handshake (§4.6.3, §5, §6). For
// each record it makes one copy, where crypto/tls makes three and takes several locks.
type recordLayer struct {
	writeKey trafficKey
	// handshakeOutput is what the handshake has written and seal has not returned yet.
	handshakeOutput []byte
	// owesKeyUpdate is true from the peer's request until the next output.
	owesKeyUpdate bool
	// finalAlert, if set, is the level and description that the next output ends with. isEnded is true after that.
	finalAlert []byte
	isEnded    bool

	readKey trafficKey
	// partial is the start of a record, and message the start of a handshake message.
	partial, message []byte
	emptyCount       int
	// readErr ends the input.
	readErr error
}

// receive decrypts input in place.
func (r *recordLayer) receive(input []byte, deliver func([]byte)) error {
	isBuffered := len(r.partial) > 0
	if isBuffered {
		input = append(r.partial, input...)
	}
	remaining := input
	for r.readErr == nil && len(remaining) >= headerSize {
		size := readRecordSize(remaining)
		if remaining[0] != typeApplicationData {
			r.readErr = r.fail(alertUnexpectedMessage, "unprotected record of type %d", remaining[0])
		} else if size > headerSize+maxCiphertextSize {
			r.readErr = r.fail(alertRecordOverflow, "record size %d exceeds %d", size-headerSize, maxCiphertextSize)
		} else if size <= len(remaining) {
			r.readErr, remaining = r.readRecord(remaining[:size], deliver), remaining[size:]
		} else {
			break
		}
	}
	switch {
	case len(remaining) == 0 || r.readErr != nil:
		r.partial = nil
	case isBuffered && len(remaining) == len(input):
		r.partial = input
	default:
		r.partial = bytes.Clone(remaining)
	}
	return r.readErr
}

func (r *recordLayer) readRecord(record []byte, deliver func([]byte)) error {
	content, err := r.readKey.openRecord(record[headerSize:headerSize], record)
	if err != nil {
		return r.fail(alertBadRecordMAC, "record %d is not authentic", r.readKey.sequence)
	} else if len(content) > maxPlaintextSize+1 {
		return r.fail(alertRecordOverflow, "plaintext size %d exceeds %d", len(content)-1, maxPlaintextSize)
	} else if content = bytes.TrimRight(content, "\x00"); len(content) == 0 {
		return r.fail(alertUnexpectedMessage, "record has no content type")
	}
	contentType, content := content[len(content)-1], content[:len(content)-1]
	switch r.emptyCount++; {
	case len(r.message) > 0 && contentType != typeHandshake:
		return r.fail(alertUnexpectedMessage, "record of type %d interrupts a handshake message", contentType)
	case contentType == typeApplicationData && len(content) > 0:
		r.emptyCount = 0
		deliver(content)
		return nil
	case r.emptyCount > maxEmptyRecords:
		return r.fail(alertUnexpectedMessage, "%d records in a row have no application data", r.emptyCount)
	case contentType == typeApplicationData:
		return nil
	case contentType == typeAlert && len(content) > 0:
		return r.readAlert(content)
	case contentType == typeHandshake && len(content) > 0:
		return r.readHandshake(content)
	}
	return r.fail(alertUnexpectedMessage, "unexpected record of type %d and size %d", contentType, len(content))
}

func (r *recordLayer) readAlert(content []byte) error {
	switch {
	case len(content) != 2:
		return r.fail(alertDecodeError, "alert size %d must be 2", len(content))
	case alert(content[1]) == alertCloseNotify:
		return io.EOF
	case alert(content[1]) == alertUserCanceled:
		return nil
	}
	r.isEnded = true
	return fmt.Errorf("the peer sent the TLS alert %d", content[1])
}

// readHandshake takes a fragment of a KeyUpdate, the only message that a client may send unasked.
func (r *recordLayer) readHandshake(fragment []byte) error {
	r.message = append(r.message, fragment...)
	switch message := r.message; {
	case message[0] != messageKeyUpdate:
		return r.fail(alertUnexpectedMessage, "unexpected handshake message of type %d", message[0])
	case len(message) >= 4 && string(message[1:4]) != "\x00\x00\x01":
		return r.fail(alertDecodeError, "KeyUpdate size 0x%x must be 1", message[1:4])
	case len(message) < keyUpdateSize:
		return nil
	case len(message) > keyUpdateSize:
		return r.fail(alertUnexpectedMessage, "KeyUpdate does not end its record")
	case message[4] > 1:
		return r.fail(alertIllegalParameter, "request_update %d must be 0 or 1", message[4])
	}
	r.owesKeyUpdate, r.message = r.owesKeyUpdate || r.message[4] == 1, nil
	if err := r.readKey.update(); err != nil {
		return r.fail(alertInternalError, "update the read key: %w", err)
	}
	return nil
}

// fail makes description the next and last output, and returns the error for its cause.
func (r *recordLayer) fail(description alert, format string, arguments ...any) error {
	r.finalAlert = []byte{levelFatal, byte(description)}
	return fmt.Errorf("TLS alert %d: %w", description, fmt.Errorf(format, arguments...))
}

func (r *recordLayer) endOutput() {
	if r.finalAlert == nil {
		r.finalAlert = []byte{levelWarning, byte(alertCloseNotify)}
	}
}

// seal appends the records of plaintext to output. After a fatal error it appends only the alert.
func (r *recordLayer) seal(output []byte, plaintext *chunkReader, recordBytes int) ([]byte, error) {
	if output, r.handshakeOutput = append(output, r.handshakeOutput...), nil; r.isEnded {
		if plaintext.size > 0 {
			return output, errors.New("the TLS session has ended its output")
		}
		return output, nil
	}
	for r.finalAlert == nil || r.finalAlert[0] != levelFatal {
		if r.owesKeyUpdate || r.writeKey.sequence >= recordsPerKey {
			output, r.owesKeyUpdate = r.writeKey.appendRecord(output, typeHandshake, messageKeyUpdate, 0, 0, 1, 0), false
			if err := r.writeKey.update(); err != nil {
				r.isEnded = true
				return output, fmt.Errorf("update the write key: %w", err)
			}
		}
		size := min(plaintext.size, recordBytes)
		if size == 0 {
			break
		}
		output = r.writeKey.sealRecord(plaintext.appendTo(appendHeader(output, size), size), len(output), typeApplicationData)
	}
	if r.isEnded = r.finalAlert != nil; r.isEnded {
		output = r.writeKey.appendRecord(output, typeAlert, r.finalAlert...)
	}
	return output, nil
}

// chunkReader reads the concatenation of chunks.
type chunkReader struct {
	current []byte
	chunks  [][]byte
	// size is the number of unread bytes.
	size int
}

func newChunkReader(chunks [][]byte) chunkReader {
	reader := chunkReader{chunks: chunks}
	for _, chunk := range chunks {
		reader.size += len(chunk)
	}
	return reader
}

// appendTo appends the next count bytes to output.
func (c *chunkReader) appendTo(output []byte, count int) []byte {
	for c.size -= count; count > len(c.current); c.current, c.chunks = c.chunks[0], c.chunks[1:] {
		output, count = append(output, c.current...), count-len(c.current)
	}
	output, c.current = append(output, c.current[:count]...), c.current[count:]
	return output
}

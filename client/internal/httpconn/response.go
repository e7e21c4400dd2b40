package httpconn

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/push"
)

const maxHeaderLines = 200

// Response has the header fields that a viewer uses, and reads the body (RFC 9112).
// It is valid until the connection's next ReadResponse.
type Response struct {
	Status int
	// ContentLength is -1 if the body is chunked or ends with the connection.
	ContentLength int64
	// State, Refusal and MoveURL are the Livedge-State, Livedge-Refusal and Livedge-Move headers.
	State, Refusal, MoveURL, Location string
	RetryAfter                        time.Duration
	// IsFallback and IsWithdrawn are true if the response has a Livedge-Fallback or Livedge-Withdrawn header.
	IsGzip, IsFallback, IsWithdrawn bool
	// IsHandoverDue is true if it has a Livedge-Handover header.
	IsHandoverDue bool

	reader *bufio.Reader
	// remaining counts the unread bytes of the body, or of the current chunk if isChunked.
	remaining int64
	isChunked bool
}

// readLine returns a line without its end. It must fit in the read buffer.
func (r *Response) readLine() ([]byte, error) {
	line, err := r.reader.ReadSlice('\n')
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return bytes.TrimRight(line, "\r\n"), err
}

func (r *Response) readHeader(reader *bufio.Reader) error {
	*r = Response{reader: reader, ContentLength: -1, remaining: math.MaxInt64}
	line, err := r.readLine()
	if err != nil {
		return err
	}
	const statusStart, statusEnd = len("HTTP/1.1 "), len("HTTP/1.1 200")
	if len(line) >= statusEnd && bytes.HasPrefix(line, []byte("HTTP/1.")) {
		r.Status, _ = strconv.Atoi(string(line[statusStart:statusEnd]))
	}
	if r.Status < 100 {
		return fmt.Errorf("malformed HTTP status line %.80q", line)
	}
	for range maxHeaderLines {
		if line, err = r.readLine(); err != nil || len(line) == 0 {
			if r.isChunked {
				r.ContentLength, r.remaining = -1, 0
			}
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		if err := r.setField(name, bytes.TrimSpace(value)); err != nil {
			return err
		}
	}
	return fmt.Errorf("HTTP header has more than %d lines", maxHeaderLines)
}

func equalFold(text []byte, expected string) bool {
	return len(text) == len(expected) && (string(text) == expected || bytes.EqualFold(text, []byte(expected)))
}

func (r *Response) setField(name, value []byte) error {
	switch {
	case equalFold(name, "Content-Length"):
		length, err := strconv.ParseUint(string(value), 10, 63)
		if err != nil {
			return fmt.Errorf("malformed Content-Length %.40q", value)
		}
		r.ContentLength, r.remaining = int64(length), int64(length)
	case equalFold(name, "Transfer-Encoding"):
		r.isChunked = equalFold(value, "chunked")
	case equalFold(name, "Content-Encoding"):
		r.IsGzip = equalFold(value, "gzip")
	case equalFold(name, push.HeaderState):
		if r.State = push.StateHealthy; string(value) != push.StateHealthy {
			r.State = string(value)
		}
	case equalFold(name, push.HeaderFallback):
		r.IsFallback = true
	case equalFold(name, push.HeaderWithdrawn):
		r.IsWithdrawn = true
	case equalFold(name, push.HeaderHandover):
		r.IsHandoverDue = true
	case equalFold(name, push.HeaderRefusal):
		r.Refusal = string(value)
	case equalFold(name, push.HeaderMove):
		r.MoveURL = string(value)
	case equalFold(name, "Location"):
		r.Location = string(value)
	case equalFold(name, "Retry-After"):
		seconds, _ := strconv.ParseUint(string(value), 10, 16) // A date counts as 0.
		r.RetryAfter = time.Duration(seconds) * time.Second
	}
	return nil
}

// prepareRead returns nil if remaining is positive, and io.EOF at the end of the body.
func (r *Response) prepareRead() error {
	if r.remaining > 0 {
		return nil
	}
	if !r.isChunked {
		return io.EOF
	}
	line, err := r.readLine()
	if err == nil && len(line) == 0 { // The end of the previous chunk.
		line, err = r.readLine()
	}
	if err != nil {
		return err
	}
	line, _, _ = bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(string(line), 16, 63)
	if err != nil {
		return fmt.Errorf("malformed chunk size %.40q", line)
	}
	if r.remaining = int64(size); size > 0 {
		return nil
	}
	for r.isChunked = false; err == nil && len(line) > 0; { // The trailer.
		line, err = r.readLine()
	}
	if err != nil {
		return err
	}
	return io.EOF
}

// consume accounts for a read of byteCount bytes that returned err.
func (r *Response) consume(byteCount int, err error) error {
	if r.remaining -= int64(byteCount); errors.Is(err, io.EOF) && (r.isChunked || r.ContentLength >= 0) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Read implements io.Reader.
func (r *Response) Read(buffer []byte) (int, error) {
	if err := r.prepareRead(); err != nil {
		return 0, err
	}
	byteCount, err := r.reader.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	return byteCount, r.consume(byteCount, err)
}

// ReadByte implements io.ByteReader.
func (r *Response) ReadByte() (byte, error) {
	if err := r.prepareRead(); err != nil {
		return 0, err
	}
	value, err := r.reader.ReadByte()
	return value, r.consume(1, err)
}

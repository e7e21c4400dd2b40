package httpserver

import (
	"bytes"
	"errors"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// maxBacklogChunks bounds the replies to TLS messages of a peer that does not read.
const maxBacklogChunks = 64

// errWouldBlock is temporary, so crypto/tls resumes the same record at the next Read.
var errWouldBlock net.Error = unix.EAGAIN

// tlsSocket is the net.Conn under a tls.Conn. During the handshake it blocks on
// file. Afterwards it only moves bytes to and from the buffers of the loop.
type tlsSocket struct {
	connection *connection
	file       *os.File
	// tokens is the server's handshakeTokens.
	tokens                chan struct{}
	hasToken, hasAnswered bool
	// input is ciphertext that crypto/tls has not read yet.
	input []byte
	// output, if set, collects ciphertext.
	output *[]byte
}

// readHandshake returns with a token until the server has answered the
// ClientHello, which is nearly all the computation of a handshake.
func (s *tlsSocket) readHandshake(buffer []byte) (int, error) {
	s.releaseToken()
	count, err := s.file.Read(buffer)
	if err == nil && !s.hasAnswered {
		s.tokens <- struct{}{}
		s.hasToken = true
		// Otherwise handshakes pass the processor to one another for a whole time
		// slice, while a busy loop waits.
		runtime.Gosched()
	}
	return count, err
}

func (s *tlsSocket) releaseToken() {
	if s.hasToken {
		<-s.tokens
		s.hasToken = false
	}
}

func (s *tlsSocket) Read(buffer []byte) (int, error) {
	if s.file != nil {
		return s.readHandshake(buffer)
	}
	if len(s.input) == 0 {
		return 0, errWouldBlock
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *tlsSocket) Write(records []byte) (int, error) {
	switch {
	case s.file != nil:
		s.releaseToken()
		s.hasAnswered = true
		return s.file.Write(records)
	case s.output != nil:
		*s.output = append(*s.output, records...)
	case len(s.connection.backlog) < maxBacklogChunks:
		s.connection.backlog = append(s.connection.backlog, bytes.Clone(records))
	default:
		return 0, errors.New("the peer does not read the replies to its TLS messages")
	}
	return len(records), nil
}

func (*tlsSocket) Close() error                     { return nil }
func (*tlsSocket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*tlsSocket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*tlsSocket) SetDeadline(time.Time) error      { return nil }
func (*tlsSocket) SetReadDeadline(time.Time) error  { return nil }
func (*tlsSocket) SetWriteDeadline(time.Time) error { return nil }

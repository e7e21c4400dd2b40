// Package tlssession runs the server side of crypto/tls on an event loop's
// buffers. It performs no I/O and never blocks.
package tlssession

import (
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"syscall"
	"time"
)

// maxReplyBytes bounds the replies to a peer that does not read them.
const maxReplyBytes = 128 << 10

// maxRecordBytes of plaintext make a record that fits a TCP segment of any path. A client gets a record only whole,
// so larger ones hide from a player how fast its bytes arrive, and whether any do.
const maxRecordBytes = 1170

// errWouldBlock is temporary, so crypto/tls resumes the same record at the next Read.
var errWouldBlock net.Error = syscall.EAGAIN

// Session is one connection. It must not be used concurrently, and it must be closed.
//
// crypto/tls cannot resume a handshake after a Read has failed, so the handshake
// is a coroutine that yields when it needs input.
type Session struct {
	tls     *tls.Conn
	buffers buffers
	// resume and stop are set while the coroutine runs.
	resume                     func() (struct{}, bool)
	stop                       func()
	handshakeErr               error
	hasAnswered, isEstablished bool
}

// New returns a session that awaits a ClientHello.
func New(config *tls.Config) *Session {
	s := &Session{}
	s.tls = tls.Server(&s.buffers, config)
	return s
}

// HasAnswered reports whether the session has answered a ClientHello, which is
// nearly all the computation of a handshake.
func (s *Session) HasAnswered() bool { return s.hasAnswered }

// Protocol returns the result of ALPN. It requires that application data has arrived.
func (s *Session) Protocol() string { return s.tls.ConnectionState().NegotiatedProtocol }

// Receive decrypts input into scratch, and passes the application data to
// deliver, which must not call Receive. An error ends the input: it is io.EOF
// for close_notify. Seal may have output after any call.
func (s *Session) Receive(input, scratch []byte, deliver func([]byte)) error {
	s.buffers.input = input
	defer func() { s.buffers.input = nil }()
	if !s.isEstablished {
		if s.continueHandshake(); !s.isEstablished {
			return s.handshakeErr
		}
	}
	for {
		count, err := s.tls.Read(scratch)
		if count > 0 {
			deliver(scratch[:count])
		}
		if errors.Is(err, errWouldBlock) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// continueHandshake runs the handshake until it ends or needs more input.
func (s *Session) continueHandshake() {
	if s.resume == nil {
		s.resume, s.stop = iter.Pull(func(yield func(struct{}) bool) {
			s.buffers.yield = yield
			s.handshakeErr = s.tls.Handshake()
			s.buffers.yield, s.isEstablished = nil, s.handshakeErr == nil
		})
	}
	if _, isRunning := s.resume(); !isRunning {
		s.resume, s.stop = nil, nil
	}
	s.hasAnswered = s.hasAnswered || len(s.buffers.output) > 0
}

// Seal appends the session's own messages and the records of plaintext to
// output. plaintext must be empty until application data has arrived.
func (s *Session) Seal(output, plaintext []byte) (sealed []byte, err error) {
	s.buffers.output = append(output, s.buffers.output...)
	for s.buffers.isSealing = true; len(plaintext) > 0 && err == nil; {
		size := min(len(plaintext), maxRecordBytes)
		_, err = s.tls.Write(plaintext[:size])
		plaintext = plaintext[size:]
	}
	sealed, s.buffers.output, s.buffers.isSealing = s.buffers.output, nil, false
	return sealed, err
}

// EndOutput makes the next Seal send close_notify.
func (s *Session) EndOutput() {
	_ = s.tls.CloseWrite() // It fails only if there is no output to end.
}

// Close abandons an incomplete handshake.
func (s *Session) Close() {
	if s.stop != nil {
		s.stop()
	}
}

// buffers is the net.Conn under crypto/tls.
type buffers struct {
	// input is the ciphertext that crypto/tls has not read yet. output has its
	// replies or, while isSealing, is the caller's buffer.
	input, output []byte
	isSealing     bool
	// yield is set during the handshake.
	yield func(struct{}) bool
}

func (b *buffers) Read(buffer []byte) (int, error) {
	for len(b.input) == 0 {
		if b.yield == nil {
			return 0, errWouldBlock
		}
		if !b.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	count := copy(buffer, b.input)
	b.input = b.input[count:]
	return count, nil
}

func (b *buffers) Write(records []byte) (int, error) {
	if !b.isSealing && len(b.output) >= maxReplyBytes {
		return 0, errors.New("the peer does not read the replies to its TLS messages")
	}
	b.output = append(b.output, records...)
	return len(records), nil
}

func (*buffers) Close() error                     { return nil }
func (*buffers) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*buffers) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*buffers) SetDeadline(time.Time) error      { return nil }
func (*buffers) SetReadDeadline(time.Time) error  { return nil }
func (*buffers) SetWriteDeadline(time.Time) error { return nil }

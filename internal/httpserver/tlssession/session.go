// Package tlssession is the server side of a TLS connection for an event loop.
// It performs no I/O and never blocks.
//
// crypto/tls performs every handshake. If the result is TLS 1.3 with
// TLS_AES_128_GCM_SHA256, as it is for every browser on a processor with AES
// instructions, the session then protects the records itself: in the caller's
// buffers, and with a fraction of the state. Any other connection stays with
// crypto/tls. Section numbers refer to RFC 8446.
package tlssession

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"

	"github.com/sobel-market/livedge/internal/httpserver/prefetch"
)

const (
	headerSize = 5
	// maxPlaintextSize and maxCiphertextSize limit a record's content (§5.1, and
	// §6.2.3 of RFC 5246 for TLS 1.2).
	maxPlaintextSize  = 16 << 10
	maxCiphertextSize = maxPlaintextSize + 2048
	// maxReplyBytes bounds the replies to a peer that does not read them.
	maxReplyBytes = 128 << 10
)

// Content types (§5.1).
const (
	typeChangeCipherSpec = 20
	typeAlert            = 21
	typeHandshake        = 22
	typeApplicationData  = 23
)

// Config is shared by the sessions of one listener.
type Config struct{ library *tls.Config }

// NewConfig returns a Config that negotiates one of protocols with ALPN. It
// replaces the GetConfigForClient and KeyLogWriter of base.
func NewConfig(base *tls.Config, protocols ...string) *Config {
	template := base.Clone()
	template.NextProtos, template.DynamicRecordSizingDisabled, template.GetConfigForClient = protocols, true, nil
	// The session ticket keys are those of the outer configuration, so all sessions share them.
	outer := template.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		inner := template.Clone()
		inner.KeyLogWriter = &hello.Conn.(*libraryConnection).secrets
		return inner, nil
	}
	return &Config{library: outer}
}

// Session is one connection. It must not be used concurrently, and it must be closed.
type Session struct {
	// library is nil once records has taken over.
	library *libraryConnection
	// partial is the start of a record.
	partial []byte
	// replies are records that precede any other output.
	replies []byte
	records recordLayer

	protocol    string
	hasAnswered bool
}

// NewSession returns a session that awaits a ClientHello.
func NewSession(config *Config) *Session {
	s := &Session{}
	s.library = newLibraryConnection(config.library, &s.replies)
	return s
}

// HasAnswered reports whether the session has answered a ClientHello, which is
// nearly all the computation of a handshake.
func (s *Session) HasAnswered() bool { return s.hasAnswered }

// Protocol returns the result of ALPN. It is empty until the handshake is complete.
func (s *Session) Protocol() string { return s.protocol }

// Receive passes the application data in input to deliver, and overwrites input.
// The data is valid only during the call of deliver, which must not call Receive.
// An error ends the input: it is io.EOF for close_notify. Seal may have
// output after any call.
func (s *Session) Receive(input []byte, deliver func([]byte)) error {
	isBuffered := len(s.partial) > 0
	if isBuffered {
		input = append(s.partial, input...)
	}
	for len(input) >= headerSize {
		size := int(binary.BigEndian.Uint16(input[3:]))
		if input[0] < typeChangeCipherSpec || input[0] > typeApplicationData || size > maxCiphertextSize {
			return fmt.Errorf("%x is not the header of a TLS record", input[:headerSize])
		}
		if size += headerSize; len(input) < size {
			break
		}
		if err := s.receiveRecord(input[:size], deliver); err != nil {
			return err
		}
		input, isBuffered = input[size:], false
	}
	switch {
	case len(input) == 0:
		s.partial = nil
	case isBuffered:
		s.partial = input
	default:
		s.partial = bytes.Clone(input)
	}
	return nil
}

func (s *Session) receiveRecord(record []byte, deliver func([]byte)) error {
	switch {
	case s.library == nil:
		data, err := s.records.open(record)
		if len(data) > 0 {
			deliver(data)
		}
		return err
	case s.library.isEstablished:
		return s.library.decrypt(record, deliver)
	}
	// crypto/tls gets one record at a time, so it holds no input when the handshake ends.
	err := s.library.continueHandshake(record)
	if s.hasAnswered = s.hasAnswered || len(s.replies) > 0; err != nil || !s.library.isEstablished {
		return err
	}
	return s.completeHandshake()
}

func (s *Session) completeHandshake() error {
	library := s.library
	state, secrets, sent := library.tls.ConnectionState(), library.secrets, library.handshakeOutput
	s.protocol, library.secrets, library.handshakeOutput = state.NegotiatedProtocol, trafficSecrets{}, nil
	if state.Version != tls.VersionTLS13 || state.CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil
	}
	if err := s.records.start(secrets, sent); err != nil {
		return err
	}
	s.library = nil
	return nil
}

// Seal appends the session's own messages and the records of plaintext to
// output. plaintext must be empty until application data has arrived. Seal may
// overwrite one byte of its spare capacity.
func (s *Session) Seal(output, plaintext []byte) ([]byte, error) {
	if len(s.replies) > 0 {
		output, s.replies = append(output, s.replies...), nil
	}
	if s.library == nil {
		return s.records.seal(output, plaintext)
	}
	return s.library.encrypt(output, plaintext)
}

// EndOutput makes the next Seal send close_notify (§6.1).
func (s *Session) EndOutput() {
	if s.library == nil {
		s.records.queueAlert(alertCloseNotify)
	} else {
		_ = s.library.tls.CloseWrite() // It fails only if there is no output to end.
	}
}

// PrefetchKeys loads the keys into the processor's caches.
func (s *Session) PrefetchKeys() {
	prefetch.Target(s.records.receiving.aead)
	prefetch.Target(s.records.sending.aead)
}

// Close abandons an incomplete handshake.
func (s *Session) Close() {
	if s.library != nil {
		s.library.abandonHandshake()
	}
}

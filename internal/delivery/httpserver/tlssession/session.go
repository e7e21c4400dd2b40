// Package tlssession runs the server side of TLS on an event loop's buffers. It
// performs no I/O and never blocks.
//
// crypto/tls performs every handshake. After one of TLS 1.3 with AES-GCM, this
// package frames the records itself, and encrypts them with crypto/cipher. Other
// sessions stay in crypto/tls. journal/edge-cost.md has the gain.
package tlssession

import (
	"cmp"
	"crypto/tls"
	"errors"
	"iter"
)

// The most plaintext of a record. With the content type, both are a multiple of the 128 bytes that crypto/cipher encrypts at once.
const (
	// SmallRecordBytes fit a TCP segment of any path. A client gets a record only whole,
	// so larger ones hide from a player how fast its bytes arrive, and whether any do.
	SmallRecordBytes = 9*128 - 1
	// LargeRecordBytes cost less to encrypt, and still arrive within 250 ms if the path collapses to twice the audio bitrate.
	LargeRecordBytes = 32*128 - 1
)

// Config is the configuration of a listener's sessions.
type Config struct{ tls *tls.Config }

// NewConfig returns a Config with a copy of base. The sessions do not use its KeyLogWriter.
func NewConfig(base *tls.Config) *Config {
	shared, selectConfig := base.Clone(), base.GetConfigForClient
	// The session ticket keys remain those of shared.
	shared.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if selectConfig != nil {
			selected, err = selectConfig(hello)
		}
		selected = cmp.Or(selected, shared).Clone()
		selected.KeyLogWriter = &hello.Conn.(*buffers).keys
		return selected, err
	}
	return &Config{shared}
}

// Session is one connection. It must not be used concurrently or copied after its first use, and it must be closed.
type Session struct {
	// Exactly one of records, which points to recordState, and library is set.
	records     *recordLayer
	recordState recordLayer
	library     *librarySession
	protocol    string
	hasAnswered bool
}

// librarySession is a session in crypto/tls. That cannot resume a handshake after
// a Read has failed, so the handshake is a coroutine that yields when it needs input.
type librarySession struct {
	tls     *tls.Conn
	buffers buffers
	// resume and stop are set while the coroutine runs.
	resume        func() (struct{}, bool)
	stop          func()
	handshakeErr  error
	isEstablished bool
	// record is the memory of one record's plaintext.
	record []byte
}

// New returns a session that awaits a ClientHello.
func New(config *Config) Session {
	library := &librarySession{}
	library.tls = tls.Server(&library.buffers, config.tls)
	return Session{library: library}
}

// HasAnswered reports whether the session has answered a ClientHello, which is
// nearly all the computation of a handshake.
func (s *Session) HasAnswered() bool { return s.hasAnswered }

// Protocol returns the result of ALPN. It requires that application data has arrived.
func (s *Session) Protocol() string { return s.protocol }

// Receive decrypts input in place or into scratch, and passes the application data
// to deliver, which must not call Receive. An error ends the input: it is io.EOF
// for close_notify. Seal may have output after any call.
func (s *Session) Receive(input, scratch []byte, deliver func([]byte)) error {
	if s.records != nil {
		return s.records.receive(input, deliver)
	}
	library := s.library
	library.buffers.input = input
	defer func() { library.buffers.input = nil }()
	if !library.isEstablished {
		library.continueHandshake()
		if s.hasAnswered = s.hasAnswered || len(library.buffers.output) > 0; !library.isEstablished {
			return library.handshakeErr
		}
		if s.completeHandshake(); s.records != nil {
			return s.records.receive(library.buffers.input, deliver)
		}
	}
	for {
		count, err := library.tls.Read(scratch)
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
func (l *librarySession) continueHandshake() {
	if l.resume == nil {
		l.resume, l.stop = iter.Pull(func(yield func(struct{}) bool) {
			l.buffers.yield = yield
			l.handshakeErr = l.tls.Handshake()
			l.buffers.yield, l.isEstablished = nil, l.handshakeErr == nil
		})
	}
	if _, isRunning := l.resume(); !isRunning {
		l.resume, l.stop = nil, nil
	}
}

// completeHandshake takes the session out of crypto/tls if its suite allows that.
func (s *Session) completeHandshake() {
	state, buffers := s.library.tls.ConnectionState(), &s.library.buffers
	if s.protocol = state.NegotiatedProtocol; state.CipherSuite == tls.TLS_AES_128_GCM_SHA256 || state.CipherSuite == tls.TLS_AES_256_GCM_SHA384 {
		// With GODEBUG=fips140=only, AES-GCM is available only inside crypto/tls.
		if records, err := buffers.keys.newRecordLayer(); err == nil {
			records.handshakeOutput = buffers.output
			s.records, s.recordState, s.library = &s.recordState, *records, nil
		}
	}
	buffers.keys = keyLog{}
}

// Seal appends the session's own messages and the records of the concatenated
// chunks, with up to recordBytes in each, to output. chunks must be empty until application data has arrived.
func (s *Session) Seal(output []byte, recordBytes int, chunks ...[]byte) (sealed []byte, err error) {
	plaintext := newChunkReader(chunks)
	if s.records != nil {
		return s.records.seal(output, &plaintext, recordBytes)
	}
	library, buffers := s.library, &s.library.buffers
	buffers.output = append(output, buffers.output...)
	for buffers.isSealing = true; plaintext.size > 0 && err == nil; {
		library.record = plaintext.appendTo(library.record[:0], min(plaintext.size, recordBytes))
		_, err = library.tls.Write(library.record)
	}
	sealed, buffers.output, buffers.isSealing = buffers.output, nil, false
	return sealed, err
}

// EndOutput makes the next Seal send close_notify.
func (s *Session) EndOutput() {
	if s.records != nil {
		s.records.endOutput()
	} else {
		_ = s.library.tls.CloseWrite() // It fails only if there is no output to end.
	}
}

// Close abandons an incomplete handshake.
func (s *Session) Close() {
	if s.library != nil && s.library.stop != nil {
		s.library.stop()
	}
}

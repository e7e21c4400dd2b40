package tlssession

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// loopback is a client's net.Conn whose other end is a Session.
type loopback struct {
	net.Conn
	session *Session
	client  *tls.Conn
	// readSize is the number of bytes that the session gets at a time.
	readSize         int
	received, output []byte
	scratch          [5000]byte
	err              error
}

func (l *loopback) Write(input []byte) (int, error) {
	for chunk := range slices.Chunk(input, l.readSize) {
		if l.err == nil {
			l.err = l.session.Receive(bytes.Clone(chunk), l.scratch[:], func(data []byte) { l.received = append(l.received, data...) })
		}
	}
	return len(input), l.send(nil)
}

func (l *loopback) send(plaintext []byte) (err error) {
	l.output, err = l.session.Seal(l.output, SmallRecordBytes, plaintext)
	return err
}

func (l *loopback) Read(buffer []byte) (int, error) {
	if len(l.output) == 0 {
		return 0, io.ErrNoProgress
	}
	count := copy(buffer, l.output)
	l.output = l.output[count:]
	return count, nil
}

func newConfigs() (server, client *tls.Config) {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	client = certificates.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	client.ServerName, client.NextProtos = "example.com", []string{"h2"}
	return &tls.Config{Certificates: certificates.TLS.Certificates, NextProtos: client.NextProtos}, client
}

func newLoopback(t testing.TB, server *Config, client *tls.Config, readSize int) *loopback {
	l := &loopback{session: new(New(server)), readSize: readSize}
	l.Conn, _ = net.Pipe() // It supplies the addresses and deadlines.
	l.client = tls.Client(l, client)
	t.Cleanup(l.session.Close)
	return l
}

func (l *loopback) exchangeData(t *testing.T, size int) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	_, err := l.client.Write(data)
	require.NoError(t, err)
	require.NoError(t, l.err)
	require.True(t, bytes.Equal(data, l.received), "request of %d bytes", size)
	require.NoError(t, l.send(l.received))
	response := make([]byte, size)
	_, err = io.ReadFull(l.client, response)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, response), "response of %d bytes", size)
	l.received = nil
}

func TestDataResumptionAndClosure(t *testing.T) {
	for name, configure := range map[string]func(server, client *tls.Config){
		"default":            func(_, _ *tls.Config) {},
		"no session tickets": func(server, _ *tls.Config) { server.SessionTicketsDisabled = true },
		"HelloRetryRequest":  func(server, _ *tls.Config) { server.CurvePreferences = []tls.CurveID{tls.CurveP384} },
		"TLS 1.2":            func(_, client *tls.Config) { client.MaxVersion = tls.VersionTLS12 },
	} {
		t.Run(name, func(t *testing.T) {
			server, client := newConfigs()
			client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			configure(server, client)
			config := NewConfig(server)
			for attempt, readSize := range []int{1 << 20, 1, 1000} {
				l := newLoopback(t, config, client, readSize)
				assert.False(t, l.session.HasAnswered())
				for _, size := range []int{1, 16383, 16384, 16385, 32768, 100_000} {
					l.exchangeData(t, size)
				}
				state := l.client.ConnectionState()
				assert.True(t, l.session.HasAnswered())
				assert.Equal(t, state.Version == tls.VersionTLS13 && state.CipherSuite != tls.TLS_CHACHA20_POLY1305_SHA256, l.session.records != nil)
				assert.Equal(t, "h2", l.session.Protocol())
				assert.Equal(t, attempt > 0 && !server.SessionTicketsDisabled, state.DidResume)

				require.NoError(t, l.client.CloseWrite())
				assert.ErrorIs(t, l.err, io.EOF)
				l.session.EndOutput()
				require.NoError(t, l.send(nil))
				_, err := l.client.Read(make([]byte, 1))
				assert.ErrorIs(t, err, io.EOF)
			}
		})
	}
}

func TestEverySegmentOfAResponseYieldsPlaintext(t *testing.T) {
	const segmentSize, responseSize = 1200, 40_000
	server, client := newConfigs()
	l := newLoopback(t, NewConfig(server), client, segmentSize)
	l.exchangeData(t, 1)
	sealed, err := l.session.Seal(nil, SmallRecordBytes, make([]byte, responseSize))
	require.NoError(t, err)
	for segment := range slices.Chunk(sealed, segmentSize) {
		l.output = append(l.output, segment...)
		_, err := l.client.Read(make([]byte, responseSize))
		require.NoError(t, err)
	}
}

func TestCloseEndsAnIncompleteHandshake(t *testing.T) {
	server, _ := newConfigs()
	session := New(NewConfig(server))
	require.NoError(t, session.Receive([]byte("\x16\x03"), nil, nil))
	assert.False(t, session.HasAnswered())
	session.Close()
	assert.ErrorIs(t, session.library.handshakeErr, net.ErrClosed)
}

// FuzzInput checks that input without the keys never yields data.
func FuzzInput(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n"), false)
	f.Add([]byte("\x16\x03\x01\x00\x04\x01\x00\x01\x00"), false)
	f.Add([]byte("\x17\x03\x03\x00\x11seventeen bytes.."), true)
	server, client := newConfigs()
	f.Fuzz(func(t *testing.T, input []byte, isEstablished bool) {
		l := newLoopback(t, NewConfig(server), client, 7)
		if isEstablished {
			require.NoError(t, l.client.Handshake())
		}
		_, _ = l.Write(input)
		assert.Empty(t, l.received)
	})
}

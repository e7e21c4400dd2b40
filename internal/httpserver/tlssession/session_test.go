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
	err              error
}

func (l *loopback) Write(input []byte) (int, error) {
	for chunk := range slices.Chunk(bytes.Clone(input), l.readSize) {
		if l.err == nil {
			l.err = l.session.Receive(chunk, func(data []byte) { l.received = append(l.received, data...) })
		}
	}
	return len(input), l.send(nil)
}

func (l *loopback) send(plaintext []byte) (err error) {
	l.output, err = l.session.Seal(l.output, plaintext)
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
	return &tls.Config{Certificates: certificates.TLS.Certificates}, client
}

func newLoopback(t testing.TB, server *Config, client *tls.Config, readSize int) *loopback {
	l := &loopback{session: NewSession(server), readSize: readSize}
	l.Conn, _ = net.Pipe() // It supplies the addresses and deadlines.
	l.client = tls.Client(l, client)
	t.Cleanup(l.session.Close)
	return l
}

// connectDirectly returns a connection whose records the session protects.
func connectDirectly(t testing.TB) *loopback {
	server, client := newConfigs()
	l := newLoopback(t, NewConfig(server, "h2"), client, 1<<20)
	require.NoError(t, l.client.Handshake())
	if l.session.library != nil {
		t.Skip("crypto/tls prefers ChaCha20 on this processor")
	}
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
	require.True(t, bytes.Equal(data, l.received), "Seal must restore the plaintext")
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
			config := NewConfig(server, "h2")
			for attempt, readSize := range []int{1 << 20, 1, 1000} {
				l := newLoopback(t, config, client, readSize)
				assert.False(t, l.session.HasAnswered())
				for _, size := range []int{1, 16383, 16384, 16385, 32768, 100_000} {
					l.exchangeData(t, size)
				}
				state := l.client.ConnectionState()
				assert.True(t, l.session.HasAnswered())
				assert.Equal(t, "h2", l.session.Protocol())
				assert.Equal(t, state.CipherSuite == tls.TLS_AES_128_GCM_SHA256, l.session.library == nil)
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

// sendRecords sends each inner plaintext under the client's key, which crypto/tls offers no way to do.
func (l *loopback) sendRecords(inners ...string) {
	for _, inner := range inners {
		key := l.session.records.receiving
		_, _ = l.Write(key.seal(nil, []byte(inner)))
	}
}

func TestSendingKeyChangesBeforeItsLimit(t *testing.T) {
	l := connectDirectly(t)
	records := &l.session.records
	secret := records.sending.secret
	records.owesKeyUpdate = true
	l.exchangeData(t, 100)
	assert.NotEqual(t, secret, records.sending.secret, "crypto/tls must follow a KeyUpdate")

	records.sending.recordNumber = maxRecordsPerKey
	require.NoError(t, l.send([]byte("data")))
	assert.EqualValues(t, 1, records.sending.recordNumber)
}

func TestPaddingAndKeyUpdateOfThePeer(t *testing.T) {
	l := connectDirectly(t)
	records := &l.session.records
	sendingSecret, expected := records.sending.secret, records.receiving
	l.sendRecords("one\x17\x00\x00", "\x17", "\x01\x5a\x15", "\x18\x00\x00\x01\x00\x16", "two\x17")
	assert.Equal(t, sendingSecret, records.sending.secret)
	l.sendRecords("\x18\x00\x16", "\x00\x01\x01\x16", "three\x17")
	assert.NotEqual(t, sendingSecret, records.sending.secret)
	require.NoError(t, l.err)
	assert.Equal(t, "onetwothree", string(l.received))
	require.NoError(t, expected.update())
	require.NoError(t, expected.update())
	assert.Equal(t, expected.secret, records.receiving.secret)
}

func TestInvalidRecordsEndTheSession(t *testing.T) {
	inner := func(inners ...string) func(*loopback) { return func(l *loopback) { l.sendRecords(inners...) } }
	for name, test := range map[string]struct {
		send     func(*loopback)
		expected string
	}{
		"no content type":        {inner("\x00\x00"), "unexpected message"},
		"unknown content type":   {inner("data\x18"), "unexpected message"},
		"oversized":              {inner(string(make([]byte, maxPlaintextSize+1)) + "\x17"), "record overflow"},
		"endless empty records":  {inner(slices.Repeat([]string{"\x17"}, maxIdleRecords+1)...), "unexpected message"},
		"other handshake":        {inner("\x01\x00\x00\x01\x00\x16"), "unexpected message"},
		"data inside KeyUpdate":  {inner("\x18\x00\x16", "data\x17"), "unexpected message"},
		"bytes after KeyUpdate":  {inner("\x18\x00\x00\x01\x00\x18\x16"), "unexpected message"},
		"invalid update request": {inner("\x18\x00\x00\x01\x02\x16"), "illegal parameter"},
		"unprotected":            {func(l *loopback) { _, _ = l.Write([]byte("\x15\x03\x03\x00\x02\x01\x00")) }, "unexpected message"},
		"replayed": {func(l *loopback) {
			key := l.session.records.receiving
			_, _ = l.Write(bytes.Repeat(key.seal(nil, []byte("\x17")), 2))
		}, "bad record MAC"},
	} {
		t.Run(name, func(t *testing.T) {
			l := connectDirectly(t)
			test.send(l)
			require.Error(t, l.err)
			assert.NotErrorIs(t, l.err, io.EOF)
			assert.Empty(t, l.received)
			_, err := l.client.Read(make([]byte, 1))
			assert.ErrorContains(t, err, test.expected)
		})
	}
}

func TestRecordsDoNotAllocate(t *testing.T) {
	l := connectDirectly(t)
	key, inner, plaintext, buffer := l.session.records.receiving, []byte("request\x17"), make([]byte, 40_000, 40_001), make([]byte, 50_000)
	assert.Zero(t, testing.AllocsPerRun(10, func() {
		l.err = l.session.Receive(key.seal(buffer[:0], inner), func([]byte) {})
		_, _ = l.session.Seal(buffer[:0], plaintext)
	}))
	assert.NoError(t, l.err)
}

// FuzzInput checks that input without the keys never yields data.
func FuzzInput(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n"), false)
	f.Add([]byte("\x16\x03\x01\x00\x04\x01\x00\x01\x00"), false)
	f.Add([]byte("\x17\x03\x03\x00\x11seventeen bytes.."), true)
	server, client := newConfigs()
	config := NewConfig(server, "h2")
	f.Fuzz(func(t *testing.T, input []byte, isEstablished bool) {
		l := newLoopback(t, config, client, 7)
		if isEstablished {
			require.NoError(t, l.client.Handshake())
		}
		_, _ = l.Write(input)
		assert.Empty(t, l.received)
	})
}

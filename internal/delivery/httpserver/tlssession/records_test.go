package tlssession

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

// newRecordPeer returns an established session, and the key with which its client writes.
func newRecordPeer(t *testing.T) (*loopback, *trafficKey) {
	server, client := newConfigs()
	l := newLoopback(t, NewConfig(server), client, 1<<20)
	if l.exchangeData(t, 1); l.session.records == nil {
		t.Skip("crypto/tls prefers ChaCha20 on this processor")
	}
	key := l.session.records.readKey
	return l, &key
}

func TestInvalidRecordsGetTheirAlerts(t *testing.T) {
	type input func(key *trafficKey) []byte
	record := func(contentType byte, content string) input {
		return func(key *trafficKey) []byte { return key.appendRecord(nil, contentType, []byte(content)...) }
	}
	join := func(inputs ...input) input {
		return func(key *trafficKey) (records []byte) {
			for _, next := range inputs {
				records = append(records, next(key)...)
			}
			return records
		}
	}
	raw := func(data string) input { return func(*trafficKey) []byte { return []byte(data) } }
	for name, test := range map[string]struct {
		input    input
		expected alert
	}{
		"wrong tag":      {raw("\x17\x03\x03\x00\x11seventeen bytes.."), alertBadRecordMAC},
		"no tag":         {raw("\x17\x03\x03\x00\x00"), alertBadRecordMAC},
		"skipped record": {func(key *trafficKey) []byte { key.sequence++; return record(typeApplicationData, "a")(key) }, alertBadRecordMAC},
		"replay":         {func(key *trafficKey) []byte { key.sequence--; return record(typeApplicationData, "a")(key) }, alertBadRecordMAC},

		"plaintext alert":       {raw("\x15\x03\x03\x00\x02\x01\x00"), alertUnexpectedMessage},
		"change_cipher_spec":    {raw("\x14\x03\x03\x00\x01\x01"), alertUnexpectedMessage},
		"long ciphertext":       {raw("\x17\x03\x03\x41\x01"), alertRecordOverflow},
		"long plaintext":        {record(typeApplicationData, strings.Repeat("a", maxPlaintextSize+1)), alertRecordOverflow},
		"only padding":          {record(0, "\x00\x00"), alertUnexpectedMessage},
		"unknown type":          {record(24, "a"), alertUnexpectedMessage},
		"empty alert":           {record(typeAlert, ""), alertUnexpectedMessage},
		"short alert":           {record(typeAlert, "\x01"), alertDecodeError},
		"empty handshake":       {record(typeHandshake, ""), alertUnexpectedMessage},
		"ClientHello":           {record(typeHandshake, "\x01\x00\x00\x01\x00"), alertUnexpectedMessage},
		"long KeyUpdate":        {record(typeHandshake, "\x18\x00\x00\x02\x00\x00"), alertDecodeError},
		"KeyUpdate request 2":   {record(typeHandshake, "\x18\x00\x00\x01\x02"), alertIllegalParameter},
		"data after KeyUpdate":  {record(typeHandshake, "\x18\x00\x00\x01\x00\x18"), alertUnexpectedMessage},
		"interrupted KeyUpdate": {join(record(typeHandshake, "\x18\x00"), record(typeApplicationData, "a")), alertUnexpectedMessage},
		"old key":               {join(record(typeHandshake, "\x18\x00\x00\x01\x00"), record(typeApplicationData, "a")), alertBadRecordMAC},
		"many empty records":    {join(slices.Repeat([]input{record(typeApplicationData, "")}, maxEmptyRecords+1)...), alertUnexpectedMessage},
	} {
		t.Run(name, func(t *testing.T) {
			l, key := newRecordPeer(t)
			_, _ = l.Write(join(test.input, record(typeApplicationData, "later"))(key))
			require.Error(t, l.err)
			require.Error(t, l.session.Receive(record(typeApplicationData, "later")(key), nil, nil), "the error must be permanent")
			assert.Empty(t, l.received)
			_, err := l.client.Read(make([]byte, 1))
			assert.EqualError(t, err, "remote error: "+tls.AlertError(test.expected).Error())
			assert.Error(t, l.send([]byte("later")))
			assert.Empty(t, l.output)
		})
	}
}

func TestPaddingEmptyRecordsAndAFragmentedKeyUpdateAreAccepted(t *testing.T) {
	l, key := newRecordPeer(t)
	input := key.appendRecord(nil, 0, 'a', 0, typeApplicationData, 0, 0)
	input = key.appendRecord(input, typeApplicationData)
	input = key.appendRecord(input, typeAlert, levelWarning, byte(alertUserCanceled))
	input = key.appendRecord(key.appendRecord(input, typeHandshake, messageKeyUpdate, 0), typeHandshake, 0, 1, 1)
	require.NoError(t, key.update())
	writeSecret := l.session.records.writeKey.secret
	_, _ = l.Write(key.appendRecord(input, typeApplicationData, 'b'))
	require.NoError(t, l.err)
	assert.Equal(t, "a\x00b", string(l.received))
	assert.NotEqual(t, writeSecret, l.session.records.writeKey.secret)
	require.NoError(t, l.send([]byte("c")))
	response := make([]byte, 1)
	_, err := l.client.Read(response)
	require.NoError(t, err)
	assert.Equal(t, "c", string(response))
}

func TestFatalAlertOfThePeerEndsTheOutput(t *testing.T) {
	l, key := newRecordPeer(t)
	_, _ = l.Write(key.appendRecord(nil, typeAlert, levelFatal, byte(alertInternalError)))
	assert.EqualError(t, l.err, "the peer sent the TLS alert 80")
	assert.Error(t, l.send([]byte("a")))
	assert.Empty(t, l.output)
}

func TestWriteKeyIsUpdatedAtItsRecordLimit(t *testing.T) {
	l, _ := newRecordPeer(t)
	l.session.records.writeKey.sequence = recordsPerKey - 1
	client := &recordLayer{readKey: l.session.records.writeKey}
	data := bytes.Repeat([]byte("a"), 3*SmallRecordBytes)
	require.NoError(t, l.send(data))
	var received []byte
	require.NoError(t, client.receive(l.output, func(content []byte) { received = append(received, content...) }))
	assert.Equal(t, data, received)
	assert.EqualValues(t, 2, client.readKey.sequence)
}

// A client's first request can share a segment with its Finished message.
func TestRequestAfterFinishedIsReadAtEverySplit(t *testing.T) {
	server, client := newConfigs()
	for readSize := 1; readSize < 120; readSize++ {
		l := newLoopback(t, NewConfig(server), client, readSize)
		delayed := &delayingConn{loopback: l}
		_, err := tls.Client(delayed, client).Write([]byte("request"))
		require.NoError(t, err)
		_, _ = l.Write(delayed.pending)
		require.NoError(t, l.err)
		require.Equal(t, "request", string(l.received))
	}
}

// delayingConn passes on what it is given only at the next Read.
type delayingConn struct {
	*loopback
	pending []byte
}

func (c *delayingConn) Write(data []byte) (int, error) {
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *delayingConn) Read(buffer []byte) (int, error) {
	_, _ = c.loopback.Write(c.pending)
	c.pending = nil
	return c.loopback.Read(buffer)
}

func TestChunksAreSealedAsTheirConcatenation(t *testing.T) {
	server, client := newConfigs()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		client.MaxVersion = version
		l := newLoopback(t, NewConfig(server), client, 1<<20)
		l.exchangeData(t, 1)
		property.Check(t, func(t *rapid.T) {
			var chunks [][]byte
			for index, size := range rapid.SliceOf(rapid.OneOf(rapid.IntRange(0, 3*SmallRecordBytes), rapid.Just(SmallRecordBytes))).Draw(t, "sizes") {
				chunks = append(chunks, bytes.Repeat([]byte{byte(index)}, size))
			}
			var err error
			l.output, err = l.session.Seal(l.output, rapid.SampledFrom([]int{SmallRecordBytes, LargeRecordBytes}).Draw(t, "recordBytes"), chunks...)
			require.NoError(t, err)
			expected := bytes.Join(chunks, nil)
			received := make([]byte, len(expected))
			_, err = io.ReadFull(l.client, received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, received))
			require.Empty(t, l.output)
		})
	}
}

// OpenSSL's client sends a KeyUpdate for the input line "k", and one that requests the server's for "K".
func TestOpenSSLUpdatesKeysWithEachSuite(t *testing.T) {
	server, _ := newConfigs()
	for suite, usesRecordLayer := range map[string]bool{"TLS_AES_128_GCM_SHA256": true, "TLS_AES_256_GCM_SHA384": true, "TLS_CHACHA20_POLY1305_SHA256": false} {
		t.Run(suite, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			command := exec.CommandContext(t.Context(), "openssl", "s_client", "-quiet", "-no_ign_eof", "-ciphersuites", suite, "-connect", listener.Addr().String())
			input, _ := command.StdinPipe()
			output, _ := command.StdoutPipe()
			if err := command.Start(); errors.Is(err, exec.ErrNotFound) {
				t.Skip("openssl is not installed")
			}
			connection, err := listener.Accept()
			require.NoError(t, err)
			defer connection.Close()
			require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
			session, buffer := New(NewConfig(server)), make([]byte, 4096)
			defer session.Close()
			// echoInput sends back the application data of one read.
			echoInput := func() (received []byte) {
				count, err := connection.Read(buffer)
				require.NoError(t, err)
				require.NoError(t, session.Receive(buffer[:count], make([]byte, 4096), func(data []byte) { received = append(received, data...) }))
				sealed, err := session.Seal(nil, SmallRecordBytes, received)
				require.NoError(t, err)
				_, err = connection.Write(sealed)
				require.NoError(t, err)
				return received
			}
			exchangeLine := func(line string) {
				_, _ = io.WriteString(input, line)
				for len(echoInput()) == 0 {
				}
				response := make([]byte, len(line))
				_, err := io.ReadFull(output, response)
				require.NoError(t, err)
				require.Equal(t, line, string(response))
			}
			exchangeLine("first\n")
			require.Equal(t, usesRecordLayer, session.records != nil)
			for _, update := range []string{"k\n", "K\n", "K\n"} {
				_, _ = io.WriteString(input, update)
				require.Empty(t, echoInput())
				exchangeLine("after " + update)
			}
			_ = input.Close()
			assert.NoError(t, command.Wait())
		})
	}
}

func BenchmarkSealPart(b *testing.B) {
	server, client := newConfigs()
	l := newLoopback(b, NewConfig(server), client, 1<<20)
	require.NoError(b, l.client.Handshake())
	part := make([]byte, 64<<10)
	for _, recordBytes := range []int{SmallRecordBytes, LargeRecordBytes, maxPlaintextSize - 1} {
		b.Run(strconv.Itoa(recordBytes), func(b *testing.B) {
			b.SetBytes(int64(len(part)))
			for b.Loop() {
				l.output, _ = l.session.Seal(l.output[:0], recordBytes, part)
			}
		})
	}
}

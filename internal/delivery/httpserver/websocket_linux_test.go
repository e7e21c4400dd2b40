package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/websocket"
)

// requestUpgrade sends the handshake of RFC 6455 §1.2 with further header fields.
func requestUpgrade(t *testing.T, server *testServer, target, fields string) (net.Conn, *bufio.Reader, http.Response) {
	connection, reader := dialTestServer(t, server.plainAddress)
	_, err := io.WriteString(connection, "GET "+target+" HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"+fields+"\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = connection.Close(), response.Body.Close() })
	return connection, reader, *response
}

func TestWebSocketCarriesTheBodyOfAStream(t *testing.T) {
	server := startTestServer(t, Options{})
	for _, size := range []string{"125", "126", "300000"} {
		server.setVersion(2)
		config, err := websocket.NewConfig("wss://"+server.tlsAddress+"/stream", "https://page.example")
		require.NoError(t, err)
		config.TlsConfig = server.clientTLS.Clone()
		config.TlsConfig.NextProtos = nil
		socket, err := config.DialContext(t.Context())
		require.NoError(t, err)
		require.NoError(t, websocket.Message.Send(socket, strings.Repeat("0", len(size)*30)+size))
		body := make([]byte, 1)
		_, err = socket.Read(body)
		require.NoError(t, err)
		server.setVersion(-1)
		rest, err := io.ReadAll(socket)
		body = append(body, rest...)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(bytes.Repeat(testContent[:len(body)/2], 2), body))
		assert.Equal(t, size, strconv.Itoa(len(body)/2))
	}
}

func TestWebSocketAnswersPingsAndResetsAtAClose(t *testing.T) {
	server := startTestServer(t, Options{})
	connection, reader, response := requestUpgrade(t, server, "/stream?1", "")
	assert.Equal(t, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=", response.Header.Get("Sec-WebSocket-Accept"))
	for _, octet := range []byte{0x89, 0x82, 1, 2, 3, 4, 'h' ^ 1, 'i' ^ 2} {
		_, err := connection.Write([]byte{octet})
		require.NoError(t, err)
	}
	pong := make([]byte, 4)
	_, err := io.ReadFull(reader, pong)
	require.NoError(t, err)
	assert.Equal(t, "\x8a\x02hi", string(pong))
	_, err = connection.Write([]byte{0x88, 0x80, 1, 2, 3, 4})
	require.NoError(t, err)
	_, err = reader.ReadByte()
	require.ErrorIs(t, err, syscall.ECONNRESET)
	server.waitForActiveCount(t, 0)
}

type missingExchange struct{ Exchange }

func (missingExchange) Poll(output *Output) {
	output.Respond(http.StatusNotFound)
	output.Write([]byte("unknown"))
	output.Close()
}

func TestWebSocketClosesWithTheStatusOfAFailure(t *testing.T) {
	server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return missingExchange{exchange} })
	_, reader, _ := requestUpgrade(t, server, "/stream?1", "")
	frames, err := io.ReadAll(reader)
	require.NoError(t, err)
	assert.Equal(t, []byte{0x88, 2, 4404 >> 8, 4404 & 0xff}, frames)
}

// encodingExchange responds with the content coding that its request accepts.
type encodingExchange struct {
	Exchange
	acceptsGzip bool
}

func (e *encodingExchange) Start(request *Request) {
	e.acceptsGzip = request.AcceptsGzip
	e.Exchange.Start(request)
}

func (e *encodingExchange) Poll(output *Output) {
	output.Respond(http.StatusOK)
	output.Write([]byte(map[bool]string{false: "identity", true: "gzip"}[e.acceptsGzip]))
	output.Close()
}

func TestWebSocketBodyHasNoContentCoding(t *testing.T) {
	server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return &encodingExchange{Exchange: exchange} })
	_, reader, _ := requestUpgrade(t, server, "/stream?1", "Accept-Encoding: gzip\r\n")
	frames, err := io.ReadAll(reader)
	require.NoError(t, err)
	assert.Equal(t, "\x82\x08identity\x88\x02\x03\xe8", string(frames))
}

func TestWebSocketResetsAtAnInvalidQuery(t *testing.T) {
	server := startTestServer(t, Options{})
	for _, frame := range []string{"\x81\x82\x00\x00\x00\x001\n", "\x81\x041234", "\x01\x81\x00\x00\x00\x001", "\x81\xfe\xff\xff\x00\x00", "\x81\xff\x00\x00\x00\x00"} {
		connection, reader, _ := requestUpgrade(t, server, "/stream", "")
		_, err := io.WriteString(connection, frame)
		require.NoError(t, err)
		_, err = reader.ReadByte()
		require.ErrorIs(t, err, syscall.ECONNRESET, "%q", frame)
	}
}

func TestWebSocketUpgradesOnlyWhatThePageMayRead(t *testing.T) {
	server := startTestServer(t, Options{})
	for _, test := range []struct {
		target, fields string
		expected       int
	}{
		{"/stream?1", "Origin: https://b\r\n", http.StatusSwitchingProtocols},
		{"/stream?1", "Origin: https://a\r\nCookie: c=1\r\n", http.StatusSwitchingProtocols},
		{"/stream?1", "Authorization: Bearer t\r\n", http.StatusSwitchingProtocols},
		{"/stream?1", "Origin:\r\nCookie: c=1\r\n", http.StatusOK},
		{"/stream?1", "Origin: https://b\r\nCookie: c=1\r\n", http.StatusOK},
		{"/stream?1", "Origin: null\r\nAuthorization: Basic YTpi\r\n", http.StatusOK},
		{"/stream?1", "Sec-WebSocket-Version: 8\r\n", http.StatusOK},
	} {
		_, _, response := requestUpgrade(t, server, test.target, test.fields)
		assert.Equal(t, test.expected, response.StatusCode, "%s with %q", test.target, test.fields)
	}
}

package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"strconv"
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
		config, err := websocket.NewConfig("wss://"+server.tlsAddress+"/stream?"+size, "https://page.example")
		require.NoError(t, err)
		config.TlsConfig = server.clientTLS.Clone()
		config.TlsConfig.NextProtos = nil
		socket, err := config.DialContext(t.Context())
		require.NoError(t, err)
		server.setVersion(-1)
		body, err := io.ReadAll(socket)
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

func TestWebSocketUpgradesOnlyStreamsThatThePageMayRead(t *testing.T) {
	server := startTestServer(t, Options{})
	for _, test := range []struct {
		target, fields string
		expected       int
	}{
		{"/stream?1", "Origin: https://b\r\n", http.StatusSwitchingProtocols},
		{"/stream?1", "Origin: https://a\r\nCookie: c=1\r\n", http.StatusSwitchingProtocols},
		{"/stream?1", "Origin: https://b\r\nCookie: c=1\r\n", http.StatusOK},
		{"/stream?1", "Origin: null\r\nAuthorization: Basic YTpi\r\n", http.StatusOK},
		{"/stream?1", "Sec-WebSocket-Version: 8\r\n", http.StatusOK},
		{"/bytes?1", "", http.StatusOK},
	} {
		_, _, response := requestUpgrade(t, server, test.target, test.fields)
		assert.Equal(t, test.expected, response.StatusCode, "%s with %q", test.target, test.fields)
	}
}

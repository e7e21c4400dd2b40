package httpserver

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

func TestHTTP1Statuses(t *testing.T) {
	server := startTestServer(t, Options{})
	const last = "Connection: close\r\n\r\n"
	for input, expected := range map[string][]int{
		"GET /bytes?1 HTTP/1.1\r\nHost: a\r\n\r\nGET /bytes?2 HTTP/1.1\r\nHost: a\r\n" + last: {200, 200},
		"GET /bytes?1 HTTP/1.1\r\nHost: a\r\n\r\nnot a request\r\n":                           {200, 400},
		"\r\nGET /bytes?1 HTTP/1.0\n\n":                                                       {200},
		"GET http://a/bytes?1 HTTP/1.1\r\nHost: a\r\n" + last:                                 {200},
		"GET /bytes HTTP/1.1\r\nHost: a\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.0\r\n\r\n":  {200},
		"GET /bytes HTTP/1.0\r\nContent-Length: 0\r\nContent-Length: 00\r\n\r\n":              {200},
		"GET /bytes HTTP/1.0\r\nContent-Length: abc\r\n\r\n":                                  {400},
		"GET /bytes HTTP/1.0\r\nContent-Length:\r\n\r\n":                                      {400},
		"GET /bytes HTTP/1.0\r\nContent-Length: -1\r\n\r\n":                                   {400},
		"GET /bytes HTTP/1.0\r\nContent-Length: +1\r\n\r\n":                                   {400},
		"GET /bytes HTTP/1.0\r\nContent-Length: 99999999999999999999\r\n\r\n":                 {400},
		"GET /bytes HTTP/1.0\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n":               {400},
		"GET /bytes HTTP/1.0\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n":      {400},
		"not a request\r\n":                                 nil,
		"GET /bytes HTTP/1.1\r\n\r\n":                       {400},
		"GET /bytes HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n": {400},
		"GET /bytes HTTP/1.1\r\nHost : a\r\n\r\n":           {400},
		"GET /a\rb HTTP/1.1\r\nHost: a\r\n\r\n":             {400},
		"GET bytes HTTP/1.1\r\nHost: a\r\n\r\n":             {400},
		"GET /bytes HTTP/3.0\r\n\r\n":                       {400},
		"GET /" + strings.Repeat("a", maxHeaderBytes):       {431},
	} {
		for _, writeSize := range []int{len(input), 3} {
			connection, reader := dialTestServer(t, server.plainAddress)
			for offset := 0; offset < len(input); offset += writeSize {
				_, err := io.WriteString(connection, input[offset:min(len(input), offset+writeSize)])
				require.NoError(t, err)
			}
			var statuses []int
			for _, err := reader.Peek(1); err != io.EOF; _, err = reader.Peek(1) {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err, "input %.80q", input)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(t, errors.Join(err, response.Body.Close()))
				statuses = append(statuses, response.StatusCode)
			}
			assert.Equal(t, expected, statuses, "input %.80q in writes of %d bytes", input, writeSize)
		}
	}
}

func TestConnectionLimit(t *testing.T) {
	server := startTestServer(t, Options{MaxConnections: 2})
	for index := range 3 {
		connection, reader := dialTestServer(t, server.plainAddress)
		_, _ = io.WriteString(connection, "GET /stream?1 HTTP/1.1\r\nHost: a\r\n\r\n")
		_, err := reader.ReadString('\n')
		assert.Equal(t, index < 2, err == nil, "connection %d: %v", index, err)
	}
}

// watermarkExchange reports the TCP_NOTSENT_LOWAT of each request's socket.
type watermarkExchange struct {
	Exchange
	watermarks chan int
}

func (e watermarkExchange) Start(request *Request) {
	watermark, _ := unix.GetsockoptInt(request.Socket.(*connection).descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	e.watermarks <- watermark
	e.Exchange.Start(request)
}

func TestAcceptedSocketHasTheLowWatermark(t *testing.T) {
	watermarks := make(chan int, 1)
	server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return watermarkExchange{exchange, watermarks} })
	connection, _ := dialTestServer(t, server.plainAddress)
	_, err := io.WriteString(connection, "GET /bytes HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	assert.Equal(t, unsentLowWatermark, <-watermarks)
}

// FuzzConnection checks that no input crashes the server or leaves an exchange open.
func FuzzConnection(f *testing.F) {
	const settings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	f.Add([]byte("GET /bytes?700 HTTP/1.1\r\nHost: a\r\nAccept-Encoding: gzip\r\n\r\nHEAD /stream HTTP/1.0\r\n\r\n"))
	f.Add([]byte(http2.ClientPreface + settings + "\x00\x00\x0c\x01\x05\x00\x00\x00\x01\x82\x86\x04\x08/endless" +
		"\x00\x00\x04\x08\x00\x00\x00\x00\x01\x00\x00\x10\x00" + "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"))
	f.Add([]byte(http2.ClientPreface + settings + "\x00\x00\x02\x01\x00\x00\x00\x00\x01\x82\x86" +
		"\x00\x00\x01\x09\x04\x00\x00\x00\x01\x84" + "\x00\x00\x02\x00\x09\x00\x00\x00\x01\x01\x00"))
	server := startTestServer(f, Options{})
	f.Fuzz(func(t *testing.T, input []byte) {
		connection, reader := dialTestServer(t, server.plainAddress)
		// The server may close the connection at any point.
		_, _ = connection.Write(input)
		_ = connection.CloseWrite()
		_, _ = io.Copy(io.Discard, reader)
		_ = connection.SetLinger(0)
		require.Zero(t, server.activeCount.Load())
	})
}

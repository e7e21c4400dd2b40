package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testTimeout = 10 * time.Second

var (
	testContent = func() []byte {
		content := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
		return content
	}()
	constantField = NewConstantField("X-Constant", strings.Repeat("constant", 30))
)

// testServer serves these paths:
//
//	/bytes?N, /urgent?N  the first N bytes of testContent
//	/echo                the request's fields
//	/identity            the bearer token, and the count of such requests on the connection
//	/reset               nothing, after Request.ResetIdleConnection
//	/wait?N              one response once version reaches N
//	/stream?N            N bytes for each version, until version is negative
//	/endless             testContent repeatedly, as fast as the client reads
type testServer struct {
	plainAddress, tlsAddress string
	clientTLS                *tls.Config
	signal                   Signal
	version                  atomic.Int64
	activeCount              atomic.Int64
}

type testExchange struct {
	server      *testServer
	path        string
	argument    int
	echo        []byte
	hasStarted  bool
	sentVersion int64
}

func (e *testExchange) Start(request *Request) {
	*e = testExchange{server: e.server, path: string(request.Path)}
	e.argument, _ = strconv.Atoi(string(request.Query))
	e.echo = fmt.Appendf(nil, "%s %s %s %s %t %t", request.Method, request.Query, request.Host, request.CMCD, request.AcceptsGzip, request.IsTLS)
	if e.path == "/identity" {
		e.path, e.echo = "/echo", fmt.Appendf(nil, "%s %d", request.BearerToken, request.ConnectionValue.Add(1))
	}
	if e.path == "/reset" {
		request.ResetIdleConnection()
	}
	if e.path == "/cookie" {
		e.path, e.echo = "/echo", fmt.Appendf(nil, "%s", request.Cookie)
	}
	e.server.activeCount.Add(1)
}

func (e *testExchange) Finish() { e.server.activeCount.Add(-1) }

func (e *testExchange) Poll(output *Output) {
	version := e.server.version.Load()
	if e.path == "/wait" && version < int64(e.argument) {
		output.Wait(&e.server.signal, 3)
		return
	}
	if !e.hasStarted {
		output.Respond(http.StatusOK, constantField, NewField("X-Path", e.path))
	}
	switch e.hasStarted = true; e.path {
	case "/endless":
		output.Write(testContent[:64<<10])
		return
	case "/stream":
		for ; e.sentVersion < version; e.sentVersion++ {
			output.Write(testContent[:e.argument])
		}
		if version >= 0 {
			output.Wait(&e.server.signal, 3)
			return
		}
	case "/echo":
		output.Write(e.echo)
	case "/urgent":
		output.SetUrgent()
		fallthrough
	default:
		size := min(max(e.argument, 0), len(testContent))
		output.Write(testContent[:size/3])
		output.Write(testContent[size/3 : size])
	}
	output.Close()
}

func startTestServer(t testing.TB, options Options) *testServer {
	return startWrappedServer(t, options, func(exchange Exchange) Exchange { return exchange })
}

func startWrappedServer(t testing.TB, options Options, wrap func(Exchange) Exchange) *testServer {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	server := &testServer{clientTLS: certificates.Client().Transport.(*http.Transport).TLSClientConfig}
	options.NewExchange = func() Exchange { return wrap(&testExchange{server: server}) }
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	encrypted, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server.plainAddress, server.tlsAddress = plain.Addr().String(), encrypted.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		result <- Serve(ctx, options, Listener{Listener: plain}, Listener{encrypted, &tls.Config{Certificates: certificates.TLS.Certificates}})
	}()
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, <-result)
		server.waitForActiveCount(t, 0)
	})
	return server
}

func (s *testServer) setVersion(version int64) {
	s.version.Store(version)
	s.signal.Broadcast(1 << 3)
}

func (s *testServer) waitForActiveCount(t testing.TB, expected int64) {
	t.Helper()
	require.Eventually(t, func() bool { return s.activeCount.Load() == expected }, testTimeout, time.Millisecond, "active exchanges must reach %d", expected)
}

type testClient struct {
	*http.Client
	baseURL string
}

// get returns a copy of the response, whose body is closed.
func (c testClient) get(t testing.TB, path string) (http.Response, []byte) {
	response, err := c.Get(c.baseURL + path)
	if !assert.NoError(t, err) {
		return http.Response{}, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	return *response, body
}

// forEachVariant runs test for both implementations and all four protocols.
func forEachVariant(t *testing.T, options Options, test func(t *testing.T, server *testServer, client testClient)) {
	for variant := range 8 {
		options.UsesStandardLibrary = variant&4 != 0
		isHTTP2, isTLS := variant&2 != 0, variant&1 != 0
		options := options
		t.Run(fmt.Sprintf("standard=%t,http2=%t,tls=%t", options.UsesStandardLibrary, isHTTP2, isTLS), func(t *testing.T) {
			t.Parallel()
			server := startTestServer(t, options)
			transport := &http.Transport{TLSClientConfig: server.clientTLS.Clone(), Protocols: &http.Protocols{}, DisableCompression: true}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetHTTP2(isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			t.Cleanup(transport.CloseIdleConnections)
			client := testClient{&http.Client{Transport: transport, Timeout: 2 * testTimeout}, "http://" + server.plainAddress}
			if isTLS {
				client.baseURL = "https://" + server.tlsAddress
			}
			response, _ := client.get(t, "/bytes?0")
			require.Equal(t, isHTTP2, response.ProtoMajor == 2)
			test(t, server, client)
		})
	}
}

func TestResponsesOfEverySize(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		var clients sync.WaitGroup
		for _, size := range []int{0, 1, 511, 1536, 16384, 16385, 65535, 65536, 131073, len(testContent)} {
			clients.Go(func() {
				for range 2 {
					response, body := client.get(t, "/bytes?"+strconv.Itoa(size))
					assert.True(t, bytes.Equal(testContent[:size], body), "body of %d bytes", size)
					assert.EqualValues(t, size, response.ContentLength)
					assert.Equal(t, constantField.value, response.Header.Get("X-Constant"))
					assert.NotEmpty(t, response.Header.Get("Date"))
				}
			})
		}
		clients.Wait()
	})
}

func TestRequestFields(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		for encoding, acceptsGzip := range map[string]bool{"br, GZIP;q=0.5": true, "gzip;q=0.0": false, "identity": false} {
			request, err := http.NewRequest(http.MethodGet, client.baseURL+"/echo?a=%20", nil)
			require.NoError(t, err)
			request.Host, request.Header = "edge.example", http.Header{"Accept-Encoding": {encoding}, "Cmcd-Request": {"bl=100"}}
			response, err := client.Do(request)
			require.NoError(t, err)
			body, _ := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, fmt.Sprintf("GET a=%%20 edge.example bl=100, %t %t", acceptsGzip, response.TLS != nil), string(body))
		}
	})
}

func TestBearerTokenAndConnectionValue(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		for index, test := range [][2]string{{"Bearer a.b", "a.b"}, {"Bearer a.b", "a.b"}, {"Basic a", ""}, {"bEARER  c", "c"}, {"", ""}} {
			request, err := http.NewRequest(http.MethodGet, client.baseURL+"/identity", nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", test[0])
			response, err := client.Do(request)
			require.NoError(t, err)
			body, _ := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, fmt.Sprint(test[1], " ", index+1), string(body))
		}
	})
}

func TestHeadHasNoBody(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, server *testServer, client testClient) {
		for path, expectedLength := range map[string]int64{"/bytes?5000": 5000, "/endless": -1} {
			response, err := client.Head(client.baseURL + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, expectedLength, response.ContentLength)
			_, body := client.get(t, "/bytes?7")
			assert.Equal(t, testContent[:7], body)
		}
		server.waitForActiveCount(t, 0)
	})
}

func TestRequestBodyIsDiscarded(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		response, err := client.Post(client.baseURL+"/bytes?9", "text/plain", strings.NewReader(strings.Repeat("GET / HTTP/1.1\r\n\r\n", 1000)))
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Equal(t, testContent[:9], body)
	})
}

// Broadcasts race with the requests that wait for them, and none may be missed.
func TestNoBroadcastIsMissed(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, server *testServer, client testClient) {
		for version := 1; version <= 40; version++ {
			var clients sync.WaitGroup
			for range 8 {
				clients.Go(func() {
					_, body := client.get(t, "/wait?"+strconv.Itoa(version))
					assert.Len(t, body, version)
				})
			}
			if version%4 == 0 {
				server.waitForActiveCount(t, 8)
			}
			server.setVersion(int64(version))
			clients.Wait()
		}
	})
}

func TestStreamDeliversEachBroadcast(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, server *testServer, client testClient) {
		const size = 40_000
		response, err := client.Get(client.baseURL + "/stream?" + strconv.Itoa(size))
		require.NoError(t, err)
		defer response.Body.Close()
		received := make([]byte, size)
		for version := range int64(20) {
			server.setVersion(version + 1)
			_, err := io.ReadFull(response.Body, received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(testContent[:size], received))
		}
		server.setVersion(-1)
		rest, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Empty(t, rest)
	})
}

func TestCancellationFinishesTheExchange(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, server *testServer, client testClient) {
		for _, path := range []string{"/stream?1", "/endless"} {
			response, err := client.Get(client.baseURL + path)
			require.NoError(t, err)
			server.waitForActiveCount(t, 1)
			require.NoError(t, response.Body.Close())
			server.waitForActiveCount(t, 0)
		}
	})
}

func TestStalledReaderIsDisconnected(t *testing.T) {
	forEachVariant(t, Options{WriteTimeout: time.Second}, func(t *testing.T, server *testServer, client testClient) {
		response, err := client.Get(client.baseURL + "/endless")
		require.NoError(t, err)
		defer response.Body.Close()
		_, body := client.get(t, "/bytes?100")
		assert.Len(t, body, 100, "other requests go on")
		server.waitForActiveCount(t, 0)
		_, err = io.Copy(io.Discard, response.Body)
		assert.Error(t, err, "the client must see that the response is incomplete")
	})
}

// A pause makes the connection congested, which changes how it is written.
func TestSlowReaderGetsEveryByte(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		response, err := client.Get(client.baseURL + "/endless")
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(300 * time.Millisecond)
		received := make([]byte, 64<<10)
		for range 200 {
			_, err := io.ReadFull(response.Body, received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(testContent[:len(received)], received))
		}
	})
}

func dialTestServer(t testing.TB, address string) (*net.TCPConn, *bufio.Reader) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { _ = connection.Close() })
	return connection.(*net.TCPConn), bufio.NewReader(connection)
}

func TestSilentConnectionsTimeOut(t *testing.T) {
	server := startTestServer(t, Options{HeaderTimeout: 200 * time.Millisecond, IdleTimeout: 200 * time.Millisecond})
	for _, test := range []struct{ address, input string }{
		{server.plainAddress, ""},
		{server.plainAddress, "GET /bytes HTTP/1.1\r\nHost:"},
		{server.plainAddress, "GET /bytes HTTP/1.1\r\nHost: a\r\n\r\n"},
		{server.tlsAddress, "\x16\x03"},
	} {
		connection, reader := dialTestServer(t, test.address)
		_, err := io.WriteString(connection, test.input)
		require.NoError(t, err)
		_, err = io.ReadAll(reader)
		assert.NoError(t, err, "after input %q", test.input)
	}
}

func TestCookie(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		for range 4 {
			request, err := http.NewRequest(http.MethodGet, client.baseURL+"/cookie", nil)
			require.NoError(t, err)
			request.Header.Set("Cookie", "a=1; b=2")
			response, err := client.Do(request)
			require.NoError(t, err)
			body, _ := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, "a=1; b=2", string(body))
		}
	})
}

func TestStandardServerTimesOutAMissingBody(t *testing.T) {
	const timeout = 200 * time.Millisecond
	server := startTestServer(t, Options{UsesStandardLibrary: true, HeaderTimeout: timeout, IdleTimeout: timeout})
	connection, reader := dialTestServer(t, server.plainAddress)
	_, err := io.WriteString(connection, "POST /bytes?9 HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\n")
	require.NoError(t, err)
	_, err = io.ReadAll(reader)
	require.NoError(t, err)
}

func TestStreamOutlivesTheHeaderTimeout(t *testing.T) {
	const timeout = time.Second
	server := startTestServer(t, Options{UsesStandardLibrary: true, HeaderTimeout: timeout})
	var bodies []io.Reader
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: &http.Protocols{}}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		response, err := (&http.Client{Transport: transport}).Get("http://" + server.plainAddress + "/stream?9")
		require.NoError(t, err)
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	time.Sleep(2 * timeout)
	server.setVersion(1)
	for _, body := range bodies {
		_, err := io.ReadFull(body, make([]byte, 9))
		require.NoError(t, err)
	}
}

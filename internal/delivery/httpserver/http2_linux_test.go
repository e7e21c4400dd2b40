package httpserver

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameClient speaks HTTP/2 frame by frame.
type frameClient struct {
	*http2.Framer
	t *testing.T
}

func dialFrameClient(t *testing.T, server *testServer, settings ...http2.Setting) frameClient {
	connection, reader := dialTestServer(t, server.plainAddress)
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	client := frameClient{http2.NewFramer(connection, reader), t}
	client.AllowIllegalWrites, client.ReadMetaHeaders = true, hpack.NewDecoder(headerTableSize, nil)
	require.NoError(t, client.WriteSettings(settings...))
	return client
}

// encodeRequest returns a GET of path, followed by extra names and values.
func encodeRequest(path string, extra ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	fields := append([]string{":method", "GET", ":scheme", "http", ":path", path}, extra...)
	for ; len(fields) > 0; fields = fields[2:] {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true})
	}
	return block.Bytes()
}

// writeRequest ignores errors, because the server may have closed the connection.
func (c frameClient) writeRequest(id uint32, path string, extra ...string) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: encodeRequest(path, extra...), EndHeaders: true, EndStream: true})
}

// readData returns the DATA bytes of each stream that the server has sent once
// it has nothing more to send. A reply to PING precedes the other output of its
// batch, so the second reply marks the end.
func (c frameClient) readData() map[uint32]int {
	sizes := map[uint32]int{}
	for range 2 {
		require.NoError(c.t, c.WritePing(false, [8]byte{}))
		for isAcknowledged := false; !isAcknowledged; {
			received, err := c.ReadFrame()
			require.NoError(c.t, err)
			if data, isData := received.(*http2.DataFrame); isData {
				sizes[data.StreamID] += len(data.Data())
			}
			isAcknowledged = received.Header().Type == http2.FramePing
		}
	}
	return sizes
}

// readError returns the first GOAWAY or RST_STREAM.
func (c frameClient) readError() (http2.FrameType, http2.ErrCode) {
	for {
		received, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch received := received.(type) {
		case *http2.GoAwayFrame:
			return received.Type, received.ErrCode
		case *http2.RSTStreamFrame:
			return received.Type, received.ErrCode
		}
	}
}

func TestHTTP2FlowControl(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{}), http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
	client.writeRequest(1, "/endless")
	assert.Equal(t, map[uint32]int{1: 100}, client.readData())

	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 40}))
	require.NoError(t, client.WriteWindowUpdate(1, 61))
	assert.Equal(t, map[uint32]int{1: 1}, client.readData(), "the window was -60")

	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	assert.Equal(t, map[uint32]int{1: initialWindowSize - 101}, client.readData(), "the connection's window is the limit")

	client.writeRequest(3, "/urgent?700")
	require.NoError(t, client.WriteWindowUpdate(0, 1000))
	assert.Equal(t, map[uint32]int{3: 700, 1: 300}, client.readData(), "the urgent stream goes first")
}

func TestHTTP2WithoutDynamicTable(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{}), http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0})
	client.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	client.writeRequest(1, "/bytes?5")
	client.writeRequest(3, "/bytes?6")
	assert.Equal(t, map[uint32]int{1: 5, 3: 6}, client.readData())
}

func TestHTTP2Continuation(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{}))
	// The response repeats the path, whose Huffman code is longer than one frame.
	block := encodeRequest("/" + strings.Repeat("^", 12_000) + "?9")
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:5], EndStream: true, PadLength: 3}))
	require.NoError(t, client.WriteContinuation(1, false, block[5:9]))
	require.NoError(t, client.WriteContinuation(1, true, block[9:]))
	assert.Equal(t, map[uint32]int{1: 9}, client.readData())
}

func TestHTTP2Errors(t *testing.T) {
	server := startTestServer(t, Options{})
	const goAway, reset = http2.FrameGoAway, http2.FrameRSTStream
	for _, test := range []struct {
		name      string
		frameType http2.FrameType
		code      http2.ErrCode
		write     func(frameClient)
	}{
		{"even stream", goAway, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(2, "/") }},
		{"decreasing stream", goAway, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(5, "/"); c.writeRequest(3, "/") }},
		{"data on an idle stream", goAway, http2.ErrCodeProtocol, func(c frameClient) { _ = c.WriteData(1, true, []byte("a")) }},
		{"continuation without headers", goAway, http2.ErrCodeProtocol, func(c frameClient) { _ = c.WriteContinuation(1, true, nil) }},
		{"oversized frame", goAway, http2.ErrCodeFrameSize, func(c frameClient) { _ = c.WriteRawFrame(0xf0, 0, 0, make([]byte, maxFramePayload+1)) }},
		{"window overflow", goAway, http2.ErrCodeFlowControl, func(c frameClient) { _ = c.WriteWindowUpdate(0, maxWindowSize) }},
		{"invalid setting", goAway, http2.ErrCodeProtocol, func(c frameClient) { _ = c.WriteSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }},
		{"invalid HPACK index", goAway, http2.ErrCodeCompression, func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		}},
		{"unbounded continuation", goAway, http2.ErrCodeEnhanceYourCalm, func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 3 {
				_ = c.WriteContinuation(1, false, make([]byte, maxFramePayload))
			}
		}},
		{"repeated cancellation", goAway, http2.ErrCodeEnhanceYourCalm, func(c frameClient) {
			for id := uint32(1); id < 20*maxOverheadFrames; id += 2 {
				c.writeRequest(id, "/wait?1")
				_ = c.WriteRSTStream(id, http2.ErrCodeCancel)
			}
		}},
		{"too many streams", reset, http2.ErrCodeRefusedStream, func(c frameClient) {
			for index := range uint32(maxConcurrentStreams + 1) {
				c.writeRequest(2*index+1, "/wait?1")
			}
		}},
		{"data after the end", reset, http2.ErrCodeStreamClosed, func(c frameClient) { c.writeRequest(1, "/wait?1"); _ = c.WriteData(1, true, nil) }},
		{"invalid content-length", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "content-length", "abc") }},
		{"content-length without a body", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "content-length", "1") }},
		{"short body", reset, http2.ErrCodeProtocol, func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: encodeRequest("/", "content-length", "2"), EndHeaders: true})
			c.readData()
			_ = c.WriteData(1, true, []byte("a"))
		}},
		{"uppercase name", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "Name", "a") }},
		{"NUL in a value", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "name", "a\x00b") }},
		{"CR in a value", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "cookie", "a\rb") }},
		{"LF in the authority", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", ":authority", "a\nb") }},
		{"space before a value", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "name", " a") }},
		{"tab after a value", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "name", "a\t") }},
		{"connection field", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", "connection", "close") }},
		{"repeated path", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/", ":path", "/") }},
		{"line break in the path", reset, http2.ErrCodeProtocol, func(c frameClient) { c.writeRequest(1, "/\r\n") }},
	} {
		t.Run(test.name, func(t *testing.T) {
			client := dialFrameClient(t, server)
			test.write(client)
			frameType, code := client.readError()
			assert.Equal(t, test.frameType, frameType)
			assert.Equal(t, test.code, code)
		})
	}
}

func TestHTTP2RequestBodies(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{HeaderTimeout: time.Second}))
	for _, id := range []uint32{1, 3, 5} {
		require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: encodeRequest("/bytes?7"), EndHeaders: true}))
	}
	require.NoError(t, client.WriteData(1, true, []byte("a")))
	for range 3 {
		require.NoError(t, client.WriteData(3, false, make([]byte, maxFramePayload)))
	}
	assert.Equal(t, map[uint32]int{1: 7, 3: 7}, client.readData(), "a body that ends, and one that fills its window")
	frameType, code := client.readError()
	assert.Equal(t, http2.FrameRSTStream, frameType)
	assert.Equal(t, http2.ErrCodeCancel, code, "a body that never arrives")
}

func TestH2Spec(t *testing.T) {
	if _, err := exec.LookPath("h2spec"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("h2spec is not installed")
	}
	server := startTestServer(t, Options{})
	for address, flags := range map[string][]string{server.plainAddress: nil, server.tlsAddress: {"--tls", "--insecure"}} {
		host, port, _ := net.SplitHostPort(address)
		output, err := exec.CommandContext(t.Context(), "h2spec", append(flags, "--strict", "--host", host, "--port", port, "--path", "/bytes?100")...).CombinedOutput()
		require.NoError(t, err, "h2spec %v:\n%s", flags, output)
		assert.Regexp(t, `passed, 0 skipped, 0 failed\n$`, string(output))
	}
}

func TestOtherClients(t *testing.T) {
	server := startTestServer(t, Options{})
	url := "https://" + server.tlsAddress + "/bytes?300000"
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"curl", "-sSk", "--noproxy", "*", "--http1.1", url}, string(testContent[:300_000])},
		{[]string{"curl", "-sSk", "--noproxy", "*", "--http2", "--tls-max", "1.2", url}, string(testContent[:300_000])},
		{[]string{"nghttp", "--no-verify-peer", "--window-bits=10", "--padding=9", url}, string(testContent[:300_000])},
		{[]string{"h2load", "-n", "400", "-c", "4", "-m", "50", url}, "400 succeeded, 0 failed"},
	} {
		t.Run(test.arguments[0], func(t *testing.T) {
			if _, err := exec.LookPath(test.arguments[0]); err != nil && os.Getenv("CI") != "true" {
				t.Skipf("%s is not installed", test.arguments[0])
			}
			output, err := exec.CommandContext(t.Context(), test.arguments[0], test.arguments[1:]...).Output()
			require.NoError(t, err)
			assert.True(t, bytes.Contains(output, []byte(test.expected)), "output of %v: %.200q", test.arguments, output)
		})
	}
}

// dialSlowReader returns a client over TLS whose stream 1 has filled the connection's buffers.
func dialSlowReader(t *testing.T, server *testServer) frameClient {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10))
		})
	}}
	config := server.clientTLS.Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	connection, err := (&tls.Dialer{NetDialer: &dialer, Config: config}).DialContext(t.Context(), "tcp", server.tlsAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	client := frameClient{http2.NewFramer(connection, connection), t}
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	require.NoError(t, client.WriteWindowUpdate(0, 1<<20))
	client.writeRequest(1, "/bytes?1000000")
	server.waitForActiveCount(t, 1)
	return client
}

func TestCancelledStreamOfASlowReaderLeavesLittleOutput(t *testing.T) {
	server := startTestServer(t, Options{})
	client := dialSlowReader(t, server)
	require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
	server.waitForActiveCount(t, 0)
	assert.Less(t, client.readData()[1], maxBatchBytes)
}

func TestOnlyAnIdleConnectionIsResetOnRequest(t *testing.T) {
	server := startTestServer(t, Options{})
	client := dialSlowReader(t, server)
	client.writeRequest(3, "/wait?1")
	client.writeRequest(5, "/reset")
	for isAnswered := false; !isAnswered; {
		received, err := client.ReadFrame()
		require.NoError(t, err)
		isAnswered = received.Header().StreamID == 5
	}
	require.NoError(t, client.WriteRSTStream(1, http2.ErrCodeCancel))
	require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeCancel))
	client.writeRequest(7, "/reset")
	for {
		received, err := client.ReadFrame()
		if err != nil {
			require.ErrorIs(t, err, syscall.ECONNRESET)
			return
		}
		require.NotEqualValues(t, 7, received.Header().StreamID)
	}
}

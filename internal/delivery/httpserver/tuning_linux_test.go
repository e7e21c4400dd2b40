package httpserver

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const testPacingRate = 8_000_000

// pacingExchange limits its socket for requests with the query "1", and reports the socket of each request.
type pacingExchange struct {
	Exchange
	reports chan socketReport
}

type socketReport struct {
	isPaced, isForwarded bool
	peer                 Peer
}

func readPacingRate(socket Socket) (bytesPerSecond int) {
	read := func(descriptor uintptr) {
		bytesPerSecond, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
	}
	if standard, isStandard := socket.(*exclusiveSocket); isStandard {
		_ = standard.Socket.(standardSocket).Control(read)
	} else {
		read(uintptr(socket.(*connection).descriptor))
	}
	return bytesPerSecond
}

func (e pacingExchange) Start(request *Request) {
	if string(request.Query) == "1" {
		request.Socket.LimitPacingRate(testPacingRate)
	}
	e.reports <- socketReport{readPacingRate(request.Socket) == testPacingRate/8, request.IsForwarded, DescribePeer(request.Socket)}
	e.Exchange.Start(request)
}

// forEachSocketVariant runs test for both implementations, with a client that has one connection for all requests that its protocol can share.
func forEachSocketVariant(t *testing.T, isHTTP2 bool, test func(t *testing.T, send func(path string, header http.Header) (socketReport, net.Addr))) {
	for name, usesStandardLibrary := range map[string]bool{"event loops": false, "standard": true} {
		t.Run(name, func(t *testing.T) {
			reports := make(chan socketReport, 1)
			server := startWrappedServer(t, Options{UsesStandardLibrary: usesStandardLibrary}, func(exchange Exchange) Exchange { return pacingExchange{exchange, reports} })
			transport := &http.Transport{TLSClientConfig: server.clientTLS.Clone(), ForceAttemptHTTP2: isHTTP2, MaxConnsPerHost: 1}
			ctx, cancel := context.WithCancel(t.Context())
			defer transport.CloseIdleConnections()
			defer cancel()
			test(t, func(path string, header http.Header) (socketReport, net.Addr) {
				var address net.Addr
				trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { address = info.Conn.LocalAddr() }}
				request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, "https://"+server.tlsAddress+path, nil)
				require.NoError(t, err)
				if header != nil {
					request.Header = header
				}
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				t.Cleanup(func() { _ = response.Body.Close() })
				if response.ContentLength > 0 {
					_, _ = response.Body.Read(make([]byte, response.ContentLength+1))
					_ = response.Body.Close()
				}
				return <-reports, address
			})
		})
	}
}

func TestPacingLimitDoesNotOutliveItsResponse(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		forEachSocketVariant(t, isHTTP2, func(t *testing.T, send func(string, http.Header) (socketReport, net.Addr)) {
			first, _ := send("/bytes?1", nil)
			require.True(t, first.isPaced)
			second, _ := send("/bytes?2", nil)
			assert.False(t, second.isPaced)
		})
	}
}

func TestResponseDoesNotPaceASharedConnection(t *testing.T) {
	forEachSocketVariant(t, true, func(t *testing.T, send func(string, http.Header) (socketReport, net.Addr)) {
		first, _ := send("/stream?1", nil)
		require.True(t, first.isPaced)
		for _, path := range []string{"/stream?2", "/stream?1"} {
			report, _ := send(path, nil)
			assert.False(t, report.isPaced, path)
			assert.Equal(t, first.peer.Port, report.peer.Port, "the requests share a connection")
		}
	})
}

func TestRequestShowsItsPeerAndAProxy(t *testing.T) {
	forEachSocketVariant(t, true, func(t *testing.T, send func(string, http.Header) (socketReport, net.Addr)) {
		report, address := send("/bytes?2", nil)
		assert.False(t, report.isForwarded)
		assert.Equal(t, address.(*net.TCPAddr).Port, report.peer.Port)
		assert.Positive(t, report.peer.MinRoundTrip)
		for _, name := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto"} {
			for range 3 { // A repeated request takes its fields from a template.
				report, _ = send("/bytes?2", http.Header{name: {"a"}})
				assert.True(t, report.isForwarded, name)
			}
		}
	})
}

package httpserver

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// privateExchange marks complete bodies as private, and counts their bytes.
type privateExchange struct {
	Exchange
	producedBytes *atomic.Int64
}

func (e privateExchange) Poll(output *Output) {
	if e.Exchange.Poll(output); output.isDone {
		output.SetPrivate()
		e.producedBytes.Add(int64(output.Size()))
	}
}

func TestUnreadPrivateResponsesAreBoundedAndDelayNoRunningStream(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var producedBytes atomic.Int64
		server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return privateExchange{exchange, &producedBytes} })
		window, size := random.IntN(3), 5000+random.IntN(100_000)
		client := dialFrameClient(t, server, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(window)})
		require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
		client.writeRequest(1, "/stream?100")
		require.NoError(t, client.WriteWindowUpdate(1, 1000))
		const lastID = 2*maxConcurrentStreams - 1
		for id := uint32(3); id <= lastID; id += 2 {
			client.writeRequest(id, fmt.Sprint("/bytes?", size))
		}
		receivedBytes := 0
		readData := func() (streamedBytes int) {
			for id, count := range client.readData() {
				if id == 1 {
					streamedBytes = count
				} else {
					receivedBytes += count
				}
			}
			return streamedBytes
		}
		readData()
		require.Less(t, int(producedBytes.Load())-receivedBytes, maxPrivateBytes+size, "seed %d", seed)

		server.setVersion(1)
		for readData() == 0 {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
		for receivedBytes < (maxConcurrentStreams-1)*size {
			readData()
		}
	}
}

func TestLongTargetsOfWaitingRequestsAreRefused(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{}))
	for id := uint32(1); id < 20; id += 2 {
		client.writeRequest(id, "/stream?"+strings.Repeat("0", 15_000))
	}
	frameType, code := client.readError()
	assert.Equal(t, http2.FrameRSTStream, frameType)
	assert.Equal(t, http2.ErrCodeRefusedStream, code)
}

func TestReaderThatKeepsTooMuchOldOutputIsDisconnected(t *testing.T) {
	server := startTestServer(t, Options{WriteTimeout: 500 * time.Millisecond})
	client := dialFrameClient(t, server, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	const streamCount = maxStaleBytes/(4<<20) + 1
	for index := range uint32(streamCount) {
		client.writeRequest(2*index+1, fmt.Sprint("/bytes?", 4<<20))
	}
	server.waitForActiveCount(t, streamCount)
	// Each stream gets one more byte of window well within WriteTimeout.
	window := uint32(0)
	require.Eventually(t, func() bool {
		window++
		_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}) // It fails once the connection is aborted.
		return server.activeCount.Load() == 0
	}, testTimeout, 20*time.Millisecond)
}

func TestHostLongerThanADomainNameIsRefused(t *testing.T) {
	forEachVariant(t, Options{}, func(t *testing.T, _ *testServer, client testClient) {
		for size, expectsSuccess := range map[int]bool{maxHostBytes: true, maxHostBytes + 1: false} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, client.baseURL+"/echo", nil)
			require.NoError(t, err)
			request.Host = strings.Repeat("a", size)
			response, err := client.Do(request)
			if err == nil {
				response.Body.Close()
			}
			assert.Equal(t, expectsSuccess, err == nil && response.StatusCode == http.StatusOK, "%d bytes: %v", size, err)
		}
	})
}

// panickingExchange panics in the method that the query names.
type panickingExchange struct {
	Exchange
	method string
}

func (e *panickingExchange) Start(request *Request) {
	e.Exchange.Start(request)
	if e.method = string(request.Query); e.method == "Start" {
		panic("in Start")
	}
}

func (e *panickingExchange) Poll(output *Output) {
	if e.Exchange.Poll(output); e.method == "Poll" {
		panic("in Poll")
	}
}

func TestPanicCostsOnlyItsConnection(t *testing.T) {
	server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return &panickingExchange{Exchange: exchange} })
	bystander := dialFrameClient(t, server)
	for index, method := range []string{"Start", "Poll"} {
		multiplexed := dialFrameClient(t, server)
		multiplexed.writeRequest(1, "/stream?1")
		multiplexed.writeRequest(3, "/bytes?"+method)
		for err := error(nil); err == nil; {
			_, err = multiplexed.ReadFrame()
		}
		plain, reader := dialTestServer(t, server.plainAddress)
		_, err := fmt.Fprintf(plain, "GET /bytes?%s HTTP/1.1\r\nHost: a\r\n\r\n", method)
		require.NoError(t, err)
		_, err = reader.ReadByte()
		require.Error(t, err)

		id := uint32(2*index + 1)
		bystander.writeRequest(id, "/bytes?10")
		assert.Equal(t, map[uint32]int{id: 10}, bystander.readData())
	}
}

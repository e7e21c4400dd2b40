package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// locatedExchange records the loop of its last Poll, which its Output identifies.
type locatedExchange struct {
	Exchange
	outputs *sync.Map
}

func (e locatedExchange) Poll(output *Output) {
	e.outputs.Store(e, output)
	e.Exchange.Poll(output)
}

func TestWaitersOfOneSignalMoveToOneLoopAndMissNoBroadcast(t *testing.T) {
	const loopCount, waiterCount, chunkBytes, lastVersion = 4, groupSize/2 - 1, 20_000, 40
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(loopCount))
	for name, isHTTP2 := range map[string]bool{"http1": false, "http2": true} {
		t.Run(name, func(t *testing.T) {
			var outputs sync.Map
			server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return locatedExchange{exchange, &outputs} })
			for range loopCount * connectionsPerLoop {
				dialTestServer(t, server.plainAddress)
			}
			var waiters sync.WaitGroup
			for range waiterCount {
				transport := &http.Transport{TLSClientConfig: server.clientTLS.Clone(), ForceAttemptHTTP2: isHTTP2}
				t.Cleanup(transport.CloseIdleConnections)
				response, err := (&http.Client{Transport: transport, Timeout: testTimeout}).Get("https://" + server.tlsAddress + "/stream?20000") //nolint:bodyclose // The goroutine closes it.
				require.NoError(t, err)
				require.Equal(t, isHTTP2, response.ProtoMajor == 2)
				// This broadcast races with the move of the connection.
				server.setVersion(server.version.Load() + 1)
				waiters.Go(func() {
					defer response.Body.Close()
					body := make([]byte, lastVersion*chunkBytes)
					_, err := io.ReadFull(response.Body, body)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(bytes.Repeat(testContent[:chunkBytes], lastVersion), body))
				})
			}
			require.Eventually(t, func() bool {
				loops := map[any]bool{}
				for _, output := range outputs.Range {
					loops[output] = true
				}
				return len(loops) == 1
			}, testTimeout/2, time.Millisecond, "all %d waiters must be on one loop", waiterCount)
			server.setVersion(lastVersion)
			waiters.Wait()
		})
	}
}

func TestGroupsKeepLoopsBalanced(t *testing.T) {
	const loopCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(loopCount))
	s := &server{}
	s.connectionCount.Store(loopCount * connectionsPerLoop)
	for range loopCount {
		s.loops = append(s.loops, &loop{server: s})
	}
	// Every signal's group starts on the first loop, and one signal has half of all waiters.
	signals := make([]Signal, 100)
	for index := range signals {
		s.selectGroupLoop(&signals[index])
	}
	for index := range 10_000 {
		s.selectGroupLoop(&signals[index%2*(index%len(signals))]).connectionCount.Add(1)
		for _, other := range s.loops {
			require.LessOrEqual(t, other.connectionCount.Load(), s.findLeastLoadedLoop().connectionCount.Load()+maxLoopImbalance+1)
		}
	}
}

func TestLargeGroupLeavesOnlyAnOverfilledLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for connectionCount, expectsMove := range map[int64]bool{2 * maxLoopImbalance: false, maxConnectionsPerLoop: true} {
		s := &server{}
		s.connectionCount.Store(connectionCount)
		s.loops = []*loop{{server: s}, {server: s}}
		s.loops[0].connectionCount.Store(connectionCount)
		waiter := &connection{loop: s.loops[0]}
		waiter.planMove(&Signal{}, &waitList{wokenCount: int(connectionCount)})
		require.Equal(t, expectsMove, waiter.destination == s.loops[1], "%d connections", connectionCount)
	}
}

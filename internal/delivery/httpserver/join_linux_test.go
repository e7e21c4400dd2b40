package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// gatedExchange blocks the loop in the request for /gate, and counts the other requests.
type gatedExchange struct {
	Exchange
	*gate
}

type gate struct {
	entered, opened chan struct{}
	joinCount       atomic.Int64
	// joinsBeforeEcho is joinCount at the request for /echo.
	joinsBeforeEcho atomic.Int64
}

func (e gatedExchange) Start(request *Request) {
	switch string(request.Path) {
	case "/gate":
		close(e.entered)
		<-e.opened
	case "/join":
		e.joinCount.Add(1)
	case "/echo":
		e.joinsBeforeEcho.Store(e.joinCount.Load())
	}
	e.Exchange.Start(request)
}

func TestPassIncludesTheTimeThatTheLoopWasBusy(t *testing.T) {
	const busyTime = 50 * time.Millisecond
	var monitor LagMonitor
	shared := &gate{entered: make(chan struct{}), opened: make(chan struct{})}
	server := startWrappedServer(t, Options{Lag: &monitor}, func(exchange Exchange) Exchange { return gatedExchange{exchange, shared} })
	connection, _ := dialTestServer(t, server.plainAddress)
	_, err := io.WriteString(connection, "GET /gate HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	<-shared.entered
	assert.Eventually(t, func() bool { return monitor.TakeLag().LongestPass >= busyTime }, testTimeout, time.Millisecond)
	close(shared.opened)
	require.Eventually(t, func() bool { return monitor.TakeLag() == Lag{} }, testTimeout, time.Millisecond)
}

func TestEstablishedConnectionOvertakesABurstOfJoins(t *testing.T) {
	// This many connections share one loop.
	const joinCount = connectionsPerLoop - 10
	shared := &gate{entered: make(chan struct{}), opened: make(chan struct{})}
	server := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return gatedExchange{exchange, shared} })
	open := sync.OnceFunc(func() { close(shared.opened) })
	defer open()
	dial := func() (send func(path string), receive func()) {
		connection, reader := dialTestServer(t, server.plainAddress)
		return func(path string) {
				_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path)
				require.NoError(t, err)
			}, func() {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				_, _ = io.Copy(io.Discard, response.Body)
				require.NoError(t, response.Body.Close())
			}
	}
	var senders [joinCount]func(string)
	var receivers [joinCount]func()
	for index := range joinCount {
		senders[index], receivers[index] = dial()
	}
	sendEstablished, receiveEstablished := dial()
	sendEstablished("/bytes")
	receiveEstablished()
	sendGate, _ := dial()
	sendGate("/gate")
	<-shared.entered
	for _, send := range senders {
		send("/join")
	}
	sendEstablished("/echo")
	open()
	receiveEstablished()
	assert.Less(t, shared.joinsBeforeEcho.Load(), int64(joinCount/2))
	for _, receive := range receivers {
		receive()
	}
}

package httpserver

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestStandardServerBoundsUnreadPrivateResponses(t *testing.T) {
	const size, requestCount = 50_000, 90
	var producedBytes atomic.Int64
	options := Options{UsesStandardLibrary: true, WriteTimeout: time.Hour}
	server := startWrappedServer(t, options, func(exchange Exchange) Exchange { return privateExchange{exchange, &producedBytes} })
	client := dialFrameClient(t, server, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	require.NoError(t, client.WriteWindowUpdate(0, 1<<30))
	for index := range uint32(requestCount) {
		client.writeRequest(2*index+1, fmt.Sprint("/bytes?", size))
	}
	server.waitForActiveCount(t, requestCount)
	require.Less(t, int(producedBytes.Load()), maxPrivateBytes+size)

	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	for receivedBytes := 0; receivedBytes < requestCount*size; {
		for _, count := range client.readData() {
			receivedBytes += count
		}
	}
}

func TestStandardServerRefusesLongTargetsOfWaitingRequests(t *testing.T) {
	client := dialFrameClient(t, startTestServer(t, Options{UsesStandardLibrary: true}))
	for id := uint32(1); id < 20; id += 2 {
		client.writeRequest(id, "/stream?"+strings.Repeat("0", 15_000))
	}
	for {
		received, err := client.ReadFrame()
		require.NoError(t, err)
		if header, isHeader := received.(*http2.MetaHeadersFrame); isHeader && header.PseudoValue("status") == "503" {
			return
		}
	}
}

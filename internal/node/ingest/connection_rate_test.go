package ingest

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// The limits are far above the rate at which a host reconnects.
func TestConnectionRateOfAStreamKeyIsLimited(t *testing.T) {
	const connectionCount, maxBurst, maxPerSecond = 300, 4 * maxChannelConnections, 10
	f := newFixture(t)
	f.openControlLane().conn.Close()
	address := strings.TrimPrefix(f.cluster.Node("a").Self.PublishURL, publish.Scheme+"://")
	isAccepted := func() bool {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: f.cluster.Authority.Pool(), NextProtos: []string{publish.ALPN}})
		if err != nil {
			return false
		}
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		lane := &controlLane{fixture: f, conn: conn, reader: publish.NewReader(conn)}
		lane.sendMessages(publish.Hello{Channel: testChannel, StreamKey: testStreamKey})
		_, err = readMessage[publish.Route](lane)
		return err == nil
	}
	acceptedCount, startedAt := 0, time.Now()
	for range connectionCount {
		if isAccepted() {
			acceptedCount++
		}
	}
	elapsed := time.Since(startedAt)
	require.LessOrEqual(t, acceptedCount, maxBurst+int(maxPerSecond*elapsed.Seconds()), "connections that were accepted in %s", elapsed)
}

func TestSellerConnectsWhileItsStreamKeyExceedsTheConnectionRate(t *testing.T) {
	var limiter connectionLimiter
	flooder := clientKey{testChannel, testStreamKey, "192.0.2.1"}
	for range maxConnectionBurst {
		require.NoError(t, <-limiter.requestToken(flooder))
	}
	oldest := limiter.requestToken(flooder)
	require.Empty(t, oldest)
	for range 1000 {
		limiter.requestToken(flooder)
	}
	require.ErrorIs(t, <-oldest, errConnectionRate)
	require.NoError(t, limiter.waitForToken(t.Context(), testChannel, testStreamKey, "192.0.2.2:1935"), "another address")
	require.NoError(t, limiter.waitForToken(t.Context(), testChannel, "another-key", "192.0.2.1:1935"), "another key")

	newest := limiter.requestToken(flooder)
	for range maxQueuedConnections {
		require.Empty(t, newest)
		limiter.addTokens()
	}
	require.NoError(t, <-newest, "the same address")
	for range maxConnectionBurst {
		limiter.addTokens()
	}
	require.Empty(t, limiter.queues)
}

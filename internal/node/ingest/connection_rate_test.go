package ingest

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The limits are far above the rate at which a host reconnects.
func TestConnectionRateOfAStreamKeyIsLimited(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-15", func(t *testing.T) {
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
	})
}

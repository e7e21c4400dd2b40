package ingest

import (
	"crypto/tls"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestIdleNativeConnectionsAreBoundedAndKeepNoHostOut(t *testing.T) {
	const connectionCount = 3 * maxChannelConnections
	f := newFixture(t)
	address := strings.TrimPrefix(f.cluster.Node("a").Self.PublishURL, publish.Scheme+"://")
	var openCount atomic.Int32
	for range connectionCount {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: f.cluster.Authority.Pool(), NextProtos: []string{publish.ALPN}})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write(publish.Append(nil, publish.Hello{Channel: testChannel, StreamKey: testStreamKey}))
		require.NoError(t, err)
		openCount.Add(1)
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			openCount.Add(-1)
		}()
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = conn.Write(publish.Append(nil, publish.Ping{}))
			}
		}()
	}
	f.waitUntil(func() bool { return openCount.Load() <= maxChannelConnections })
	f.startHost(nil)
	f.waitForPartsAt("a", 3)
}

func TestAccessCheckFailsAfterAWithdrawalEvenIfTheChannelIsReopened(t *testing.T) {
	f := newFixture(t)
	node, _ := f.services.Load("d")
	hosts, request := node.(*Service), source.Request{Channel: testChannel, StreamKey: testStreamKey}
	changeRecord := func(change func(*cluster.Channel)) {
		record := hosts.env.Directory.GetChannelRecord(testChannel)
		record.Revision++
		change(&record)
		hosts.env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&record}})
	}
	checkEarlier := hosts.relay.NewAccessCheck(request)
	require.NoError(t, checkEarlier())
	changeRecord(func(record *cluster.Channel) { record.EndedAt = time.Now() })
	require.Equal(t, errChannelEnded, checkEarlier())
	checkLater := hosts.relay.NewAccessCheck(request)
	require.NoError(t, checkLater())
	changeRecord(func(record *cluster.Channel) { record.StreamKeyHash = "" })
	require.ErrorIs(t, checkLater(), client.ErrUnauthorized)
}

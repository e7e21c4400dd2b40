package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// stalledConnection is an encoder that sends some packets and then nothing.
type stalledConnection struct {
	*source.Queue
	closeReason atomic.Pointer[error]
}

func (c *stalledConnection) Accept() error      { return nil }
func (c *stalledConnection) Interrupt()         { c.Finish(io.EOF) }
func (c *stalledConnection) Close(reason error) { c.closeReason.Store(&reason) }
func (c *stalledConnection) isOpen() bool       { return c.closeReason.Load() == nil }

// offlineGateway reaches no node. Its publishers wait for an origin, so replaced sessions are slow to end.
type offlineGateway struct {
	Gateway
	isRevoked atomic.Bool
}

func newOfflineGateway() *offlineGateway {
	g := &offlineGateway{}
	g.Logger = slog.New(slog.DiscardHandler)
	g.Authorize = func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
		return client.PublisherOptions{
			URLs: []string{"livedge://node.test:1"}, Channel: request.Channel, StreamKey: request.StreamKey,
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
		}, nil
	}
	g.NewAccessCheck = func(source.Request) func() error {
		return func() error {
			if g.isRevoked.Load() {
				return client.ErrUnauthorized
			}
			return nil
		}
	}
	return g
}

// connectEncoder sends the first packetCount packets of an audio stream. The first is its configuration.
func (g *offlineGateway) connectEncoder(ctx context.Context, channel string, packetCount int) *stalledConnection {
	connection := &stalledConnection{Queue: source.NewQueue()}
	for index, data := 0, []byte{0x11, 0x90}; index < packetCount; index, data = index+1, []byte{1} {
		connection.WritePacket(source.Packet{IsConfig: index == 0, Data: data, DecodeTime: time.Duration(index) * 21333 * time.Microsecond, ArrivedAt: time.Now()})
	}
	go g.ServeSource(ctx, source.Request{Channel: channel, StreamKey: "key"}, connection)
	synctest.Wait()
	return connection
}

func countOpenConnections(connections []*stalledConnection) (count int) {
	for _, connection := range connections {
		if connection.isOpen() {
			count++
		}
	}
	return count
}

// The bubble also fails if a goroutine remains.
func TestStalledSessionsOfOneKeyAreBoundedAndEndWithIt(t *testing.T) {
	property.Check(t, func(draws *rapid.T) {
		packetCounts := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 2, 10}), 20, 40).Draw(draws, "packet counts")
		interval := rapid.SampledFrom([]time.Duration{0, time.Millisecond, 300 * time.Millisecond}).Draw(draws, "interval")
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute)
			defer cancel()
			g := newOfflineGateway()
			neighbor := g.connectEncoder(ctx, "other", 0)
			var connections []*stalledConnection
			for _, packetCount := range packetCounts {
				connections = append(connections, g.connectEncoder(ctx, "ch0", packetCount))
				require.LessOrEqual(t, countOpenConnections(connections), maxPendingPerKey+maxPublishingPerKey)
				time.Sleep(interval)
			}
			require.True(t, neighbor.isOpen())
			seller := g.connectEncoder(ctx, "ch0", 10)
			time.Sleep(2 * firstFrameTimeout)
			require.NoError(t, *cmp.Or(seller.closeReason.Load(), new(error)))
			require.True(t, seller.isOpen(), "the newest host publishes")
			require.Zero(t, countOpenConnections(connections))
			require.ErrorIs(t, *neighbor.closeReason.Load(), errFirstFrameTimeout)

			connections = []*stalledConnection{seller, g.connectEncoder(ctx, "ch0", 0)}
			g.isRevoked.Store(true)
			time.Sleep(2 * accessCheckInterval)
			for _, connection := range connections {
				require.False(t, connection.isOpen())
				require.ErrorIs(t, *connection.closeReason.Load(), client.ErrUnauthorized)
			}
			synctest.Wait()
			g.sessions.mutex.Lock()
			defer g.sessions.mutex.Unlock()
			require.Empty(t, g.sessions.keys)
		})
	})
}

func TestFullNodeEvictsFromTheKeyWithMostPendingSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newOfflineGateway()
		connections := []*stalledConnection{g.connectEncoder(t.Context(), "seller", 0)}
		for index := range maxPendingPerNode + 100 {
			connections = append(connections, g.connectEncoder(t.Context(), fmt.Sprint("ch", index/maxPendingPerKey), 0))
		}
		require.Equal(t, maxPendingPerNode, countOpenConnections(connections))
		require.True(t, connections[0].isOpen())
		require.ErrorContains(t, *connections[1].closeReason.Load(), "1024 such connections for each node")
	})
}

func TestEvictedRTMPEncoderLearnsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newOfflineGateway()
		conn, gatewaySide := newBufferedPipe()
		defer close(conn.writes)
		go g.ServeConn(t.Context(), gatewaySide, func() {})
		encoder, err := rtmp.NewClient(conn, "ch0", "key")
		require.NoError(t, err)
		for range maxPendingPerKey {
			g.connectEncoder(t.Context(), "ch0", 0)
		}
		require.ErrorContains(t, encoder.ReadStatus(), "4 such connections for each stream key")
	})
}

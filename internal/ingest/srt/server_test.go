package srt

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

func TestRepeatedConclusionIsAnswered(t *testing.T) {
	server, err := Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	go server.Serve(t.Context(), func(ctx context.Context, _ source.Request, connection source.Connection) {
		assert.NoError(t, connection.Accept())
		<-ctx.Done()
		connection.Close(nil)
	})
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer relay.Close()
	upstream, err := net.Dial("udp", server.listener.Addr().String())
	require.NoError(t, err)
	defer upstream.Close()
	go func() {
		config := gosrt.DefaultConfig()
		config.StreamId = "ch0:key"
		if conn, err := gosrt.Dial("srt", relay.LocalAddr().String(), config); err == nil {
			conn.Close()
		}
	}()

	request, response := make([]byte, 1500), make([]byte, 1500)
	require.NoError(t, upstream.SetDeadline(time.Now().Add(10*time.Second)))
	// exchangeHandshake skips the responses that are not of the request's handshake type, such as keepalives.
	exchangeHandshake := func(request []byte) []byte {
		_, err := upstream.Write(request)
		require.NoError(t, err)
		for {
			size, err := upstream.Read(response)
			require.NoError(t, err)
			if size >= 40 && string(response[:2]) == string(request[:2]) && string(response[36:40]) == string(request[36:40]) {
				return response[:size]
			}
		}
	}
	for {
		size, caller, err := relay.ReadFrom(request)
		require.NoError(t, err)
		const conclusionType = "\xff\xff\xff\xff"
		answer := exchangeHandshake(request[:size])
		if string(request[36:40]) == conclusionType {
			exchangeHandshake(request[:size])
			return
		}
		_, err = relay.WriteTo(answer, caller)
		require.NoError(t, err)
	}
}

// dialServer returns a caller with latency, and the server's side of it with the result of Accept.
func dialServer(t *testing.T, latency time.Duration) (gosrt.Conn, source.Connection, error) {
	server, err := Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	connections, acceptErrors := make(chan source.Connection, 1), make(chan error, 1)
	go server.Serve(t.Context(), func(ctx context.Context, _ source.Request, connection source.Connection) {
		acceptErrors <- connection.Accept()
		connections <- connection
		<-ctx.Done()
		connection.Close(nil)
	})
	config := gosrt.DefaultConfig()
	config.StreamId, config.PeerLatency = "ch0:key", latency
	caller, err := gosrt.Dial("srt", server.listener.Addr().String(), config)
	require.NoError(t, err)
	t.Cleanup(func() { caller.Close() })
	return caller, <-connections, <-acceptErrors
}

func TestLatencyThatWouldLoseTheLastFramesIsRefused(t *testing.T) {
	_, _, err := dialServer(t, 8*time.Second)
	require.ErrorContains(t, err, "latency of 8s exceeds the limit of 4s")
}

func TestInterruptedConnectionDeliversWhatWaitsForItsLatency(t *testing.T) {
	const frameCount = 3
	caller, accepted, err := dialServer(t, 2*time.Second)
	require.NoError(t, err)
	var datagramCount uint64
	for datagram := range slices.Chunk(multiplex(t, astits.StreamTypeH264Video, astits.StreamTypeAACAudio, generateVideoFrames(frameCount, 2000)), 7*packetSize) {
		_, err := caller.Write(datagram)
		require.NoError(t, err)
		datagramCount++
	}
	require.Eventually(t, func() bool {
		return accepted.(*connection).input.readStatistics().Accumulated.PktRecvUnique == datagramCount
	}, 10*time.Second, time.Millisecond)
	accepted.Interrupt()
	for count := 0; count < frameCount; {
		packet, err := accepted.ReadPacket()
		require.NoError(t, err, "after %d frames", count)
		if !packet.IsConfig {
			count++
		}
	}
	_, err = accepted.ReadPacket()
	require.ErrorIs(t, err, io.EOF)
}

package srt

import (
	"context"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// relayHandshake forwards each datagram from relay to upstream, and its answer back. It returns the caller's conclusion.
func relayHandshake(t *testing.T, relay net.PacketConn, upstream net.Conn) []byte {
	const conclusionType = "\xff\xff\xff\xff"
	for buffer := make([]byte, 1500); ; {
		size, caller, err := relay.ReadFrom(buffer)
		require.NoError(t, err)
		if string(buffer[36:40]) == conclusionType {
			return buffer[:size]
		}
		_, err = upstream.Write(buffer[:size])
		require.NoError(t, err)
		size, err = upstream.Read(buffer)
		require.NoError(t, err)
		_, err = relay.WriteTo(buffer[:size], caller)
		require.NoError(t, err)
	}
}

func TestHandshakeOfAPublishURLDoesNotContainTheStreamKey(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-17", func(t *testing.T) {
		const streamKey = "key-0123456789abcdef"
		server, err := Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		go server.Serve(t.Context(), func(context.Context, source.Request, source.Connection) {})
		relay, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		defer relay.Close()
		upstream, err := net.Dial("udp", server.listener.Addr().String())
		require.NoError(t, err)
		defer upstream.Close()
		arguments := strings.Fields("-nostdin -f lavfi -i sine=duration=1 -c:a aac -f mpegts")
		encoder := exec.CommandContext(t.Context(), "ffmpeg", append(arguments, FormatURL("srt://"+relay.LocalAddr().String(), "ch0", streamKey))...)
		require.NoError(t, encoder.Start())
		go func() {
			_ = encoder.Wait() // The handshake never completes, so ffmpeg fails.
			relay.Close()
		}()

		conclusion := relayHandshake(t, relay, upstream)
		// SRT sends the stream ID as little-endian words of 32 bits.
		for word := range slices.Chunk(conclusion, 4) {
			slices.Reverse(word)
		}
		require.NotContains(t, string(conclusion), streamKey)
	})
}

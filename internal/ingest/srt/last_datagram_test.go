package srt

import (
	"context"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// startTailDroppingRelay forwards one caller's datagrams to destination and back. It holds the first
// transmission of each data datagram until the next one, so that of the last is lost. It returns its address.
func startTailDroppingRelay(t *testing.T, destination string) string {
	const controlFlag, retransmissionFlag = 0x80, 0x04
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { relay.Close() })
	upstream, err := net.Dial("udp", destination)
	require.NoError(t, err)
	t.Cleanup(func() { upstream.Close() })
	var caller atomic.Value
	go func() {
		var held []byte
		buffer := make([]byte, 1500)
		for size, sender, err := relay.ReadFrom(buffer); err == nil; size, sender, err = relay.ReadFrom(buffer) {
			datagram := slices.Clone(buffer[:size])
			if caller.Store(sender); datagram[0]&controlFlag == 0 && datagram[4]&retransmissionFlag == 0 {
				datagram, held = held, datagram
			}
			if datagram != nil {
				_, _ = upstream.Write(datagram) // A failure is a further loss.
			}
		}
	}()
	go func() {
		buffer := make([]byte, 1500)
		for size, err := upstream.Read(buffer); err == nil; size, err = upstream.Read(buffer) {
			_, _ = relay.WriteTo(buffer[:size], caller.Load().(net.Addr)) // A failure is a further loss.
		}
	}()
	return relay.LocalAddr().String()
}

func TestLostLastDatagramIsRetransmitted(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-44", func(t *testing.T) {
		const expectedCount = 60
		server, err := Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		pictureCounts := make(chan int, 1)
		go server.Serve(t.Context(), func(_ context.Context, _ source.Request, connection source.Connection) {
			defer connection.Close(nil)
			assert.NoError(t, connection.Accept())
			pictureCount := 0
			for _, err := connection.ReadPacket(); err == nil; _, err = connection.ReadPacket() {
				pictureCount++
			}
			pictureCounts <- pictureCount
		})
		url := FormatURL("srt://"+startTailDroppingRelay(t, server.listener.Addr().String()), "ch0", "key")
		arguments := strings.Fields("-nostdin -re -f lavfi -i testsrc2=size=192x108:rate=30:duration=2 -c:v libx264 -preset ultrafast -tune zerolatency -f mpegts")
		output, err := exec.CommandContext(t.Context(), "ffmpeg", append(arguments, url)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expectedCount, <-pictureCounts)
	})
}

package virtualtcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

// measureTransfer returns how long size bytes take from the server to the client.
func measureTransfer(t *testing.T, conditions emulator.Conditions, size int, prepare func(server *Conn)) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		conditions.Delay = emulator.Duration(40 * time.Millisecond)
		client, server, err := Dial(t.Context(), emulator.NewLastMile(emulator.Profile{Conditions: conditions}))
		require.NoError(t, err)
		prepare(server)
		expected, received, start := make([]byte, size), make([]byte, size), time.Now()
		_, _ = rand.Read(expected)
		_, err = server.Write(expected)
		require.NoError(t, err)
		_, err = io.ReadFull(client, received)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
		duration = time.Since(start)
		require.NoError(t, client.Close())
		time.Sleep(2 * time.Minute)
		_, err = server.Write(expected)
		require.Error(t, err)
	})
	return duration
}

func TestSlowStartDoublesTheWindow(t *testing.T) {
	require.Equal(t, 40*time.Millisecond, measureTransfer(t, emulator.Conditions{}, 10*segmentBytes, func(*Conn) {}).Truncate(time.Millisecond))
	require.InDelta(t, 270, measureTransfer(t, emulator.Conditions{}, 70*segmentBytes, func(*Conn) {}).Milliseconds(), 40, "three paced flights")
}

func TestTransferFillsALossyLink(t *testing.T) {
	duration := measureTransfer(t, emulator.Conditions{Mbps: 2, Loss: 0.02}, 5_000_000, func(*Conn) {})
	require.InDelta(t, 23, duration.Seconds(), 3, "20 s is the link's rate")
}

func TestPacingRateLimitsATransfer(t *testing.T) {
	duration := measureTransfer(t, emulator.Conditions{Mbps: 10}, 500_000, func(server *Conn) { server.LimitPacingRate(1_000_000) })
	require.InDelta(t, 4, duration.Seconds(), 0.2)
}

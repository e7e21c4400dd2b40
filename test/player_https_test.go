package e2e

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
)

// epochWriter discards its input once current has left epoch.
type epochWriter struct {
	io.Writer
	epoch   int64
	current *atomic.Int64
}

func (w epochWriter) Write(data []byte) (int, error) {
	if w.current.Load() != w.epoch {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startNAT forwards connections to destination. dropConnections silences the open ones without closing them.
func startNAT(t *testing.T, destination string) (address string, dropConnections func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var epoch atomic.Int64
	copyData := func(to, from net.Conn) {
		context.AfterFunc(t.Context(), func() { _ = from.Close() })
		_, _ = io.Copy(epochWriter{to, epoch.Load(), &epoch}, from) // It ends with the connection.
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", destination); err == nil {
				go copyData(inbound, outbound)
				go copyData(outbound, inbound)
			}
		}
	}()
	return listener.Addr().String(), func() { epoch.Add(1) }
}

func TestPlayerLeavesASilentHTTP2ConnectionToItsOnlyEdge(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		running, channel := startSingleSite(t)
		startHost(t, running, channel, useLowBitrates)
		address, dropConnections := startNAT(t, strings.TrimPrefix(running.InSite("west-1")[0].HTTPSURL, "https://"))
		tab := startBrowser(t, chromedp.IgnoreCertErrors)
		tab.openWatchPage("https://"+address, "")
		dropConnections()
		assert.Less(t, tab.observe(5*time.Second).findLongestSilence(), 2000.0)
	})
}

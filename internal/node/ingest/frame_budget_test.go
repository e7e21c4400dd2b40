package ingest

import (
	"crypto/tls"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestIncompleteFramesOfAChannelAreBoundedAndReleased(t *testing.T) {
	f := newFixture(t)
	address := strings.TrimPrefix(f.cluster.Node("a").Self.PublishURL, publish.Scheme+"://")
	var openCount atomic.Int32
	startFrames := func() *tls.Conn {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: f.cluster.Authority.Pool(), NextProtos: []string{publish.ALPN}})
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		messages := publish.Append(nil, publish.Hello{Channel: testChannel, StreamKey: testStreamKey})
		for rendition := range media.MaxRenditions {
			messages = publish.Append(messages, publish.Fragment{Track: media.VideoTrack(rendition), Size: publish.MaxVideoFrameSize, Data: []byte{0}})
		}
		_, err = conn.Write(messages)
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
		return conn
	}
	var conns []*tls.Conn
	for range maxChannelConnections / 2 {
		conns = append(conns, startFrames())
	}
	f.waitUntil(func() bool { return openCount.Load() <= 2 })

	// The host keeps the channel, and with it the budget, while the others leave.
	f.startHost(nil)
	for _, conn := range conns {
		conn.Close()
	}
	f.waitForPartsAt("a", 3)
}

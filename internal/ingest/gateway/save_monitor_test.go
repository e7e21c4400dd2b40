package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

// publishWithoutAnOrigin sends audio for duration or until the encoder is refused, and returns the gateway's log.
func publishWithoutAnOrigin(t *testing.T, refusesUnsavedMedia bool, duration time.Duration) (log string, status error) {
	var output strings.Builder
	synctest.Test(t, func(t *testing.T) {
		relay := Gateway{Logger: slog.New(slog.NewTextHandler(&output, nil)), RefusesUnsavedMedia: refusesUnsavedMedia}
		relay.Authorize = func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
			return client.PublisherOptions{
				URLs: []string{"livedge://node.test:1"}, Channel: request.Channel, StreamKey: request.StreamKey,
				Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") },
			}, nil
		}
		conn, gatewaySide := newBufferedPipe()
		served := make(chan struct{})
		go func() {
			defer close(served)
			relay.ServeConn(t.Context(), gatewaySide, func() {})
		}()
		encoder, err := rtmp.NewClient(conn, "ch0", "key")
		assert.NoError(t, err)
		go func() {
			defer close(conn.writes)
			assert.NoError(t, encoder.WritePacket(rtmp.Packet{IsConfig: true, Data: []byte{0x11, 0x90}}))
			for timestamp := uint32(0); int64(timestamp) < duration.Milliseconds(); timestamp += 100 {
				assert.NoError(t, encoder.WritePacket(rtmp.Packet{Timestamp: timestamp, Data: []byte{1}}))
				time.Sleep(100 * time.Millisecond)
			}
		}()
		status = encoder.ReadStatus()
		<-served
	})
	return output.String(), status
}

func TestEncoderWhoseFramesAreNotSavedIsLoggedWithTheCause(t *testing.T) {
	log, status := publishWithoutAnOrigin(t, true, 4*time.Minute)
	assert.Equal(t, 1, strings.Count(log, "not being saved"))
	assert.Regexp(t, `WARN.*not being saved.*duration=[56]s.*livedge://node.test:1.*no route`, log)
	assert.NotErrorAs(t, status, new(rtmp.RefusalError), "the backlog can still be saved")
}

func TestOnlyANodeRefusesAnEncoderWhoseBacklogExpires(t *testing.T) {
	_, status := publishWithoutAnOrigin(t, true, 310*time.Second)
	assert.ErrorContains(t, status, "publish to another node")
	_, status = publishWithoutAnOrigin(t, false, 310*time.Second)
	assert.NotErrorAs(t, status, new(rtmp.RefusalError))
}

package gateway

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

func TestEncoderThatEndsItsStreamClosesTheConnectionFirst(t *testing.T) {
	for _, closeDelay := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			encoderSide, gatewaySide := net.Pipe()
			startedAt := time.Now()
			timer := time.AfterFunc(closeDelay, func() { encoderSide.Close() })
			defer timer.Stop()
			(&rtmpSource{conn: gatewaySide, server: rtmp.NewServerConn(gatewaySide)}).Close(nil)
			require.Equal(t, min(closeDelay, closeTimeout), time.Since(startedAt))
			_, err := gatewaySide.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.ErrClosedPipe)
		})
	}
}

package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

// captureTimeOrigin acknowledges nothing, and keeps the capture times of the newest session's frames.
type captureTimeOrigin struct {
	mutex        sync.Mutex // guards the fields below
	session      uint64
	captureTimes []time.Time
}

const captureTimeOriginURL = "livedge://origin.test:1"

func (o *captureTimeOrigin) serveLane(conn net.Conn) {
	defer conn.Close()
	reader := publish.NewReader(conn)
	hello, err := reader.ReadHello()
	if err == nil && hello.Lane == publish.LaneControl {
		route := publish.Route{IsOrigin: true, Term: publish.Term{Generation: 1, Epoch: 1}, SelfURL: captureTimeOriginURL, URLs: []string{captureTimeOriginURL}, Version: publish.Version}
		_, err = conn.Write(publish.Append(nil, route))
	}
	for session := uint64(0); err == nil; {
		var message publish.Message
		message, err = reader.Read()
		if ping, isPing := message.(publish.Ping); isPing {
			_, err = conn.Write(publish.Append(nil, publish.Pong{Value: ping.Value, Time: time.Now()}))
		}
		o.mutex.Lock()
		if start, isStart := message.(publish.Start); isStart {
			if session = start.Session; session > o.session {
				o.session, o.captureTimes = session, nil
			}
		} else if frame, isFrame := message.(publish.Frame); isFrame && session == o.session && frame.Number == uint64(len(o.captureTimes)) {
			o.captureTimes = append(o.captureTimes, media.GetSessionStart(session).Add(frame.DecodeTime+frame.CaptureOffset))
		}
		o.mutex.Unlock()
	}
}

// The gateway answers the second connection only after handoverDelay.
func TestEncoderThatRestartsBehindABacklogKeepsItsCaptureTimes(t *testing.T) {
	const pictureCount = 100
	for name, test := range map[string]struct {
		capturesWhileConnecting bool
		// sendInterval is the least time between two pictures, which are captured 40 ms apart.
		sendInterval time.Duration
	}{"capture from the answer on": {}, "burst": {true, 0}, "catch-up at twice real time": {true, 20 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var origin captureTimeOrigin
				relay := &Gateway{Logger: slog.New(slog.DiscardHandler), Authorize: func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
					return client.PublisherOptions{URLs: []string{captureTimeOriginURL}, Channel: request.Channel, StreamKey: request.StreamKey, Connect: func(string) net.Conn {
						hostSide, originSide := net.Pipe()
						go origin.serveLane(originSide)
						return hostSide
					}}, nil
				}}
				// The bubble's clock stops with the test, and the gateway's shutdown has timers.
				t.Cleanup(func() { time.Sleep(time.Minute) })
				var startedAt time.Time
				for range 2 {
					conn, gatewaySide := newBufferedPipe()
					go relay.ServeConn(t.Context(), gatewaySide, func() {})
					startedAt = time.Now()
					encoder, err := rtmp.NewClient(conn, "ch0", "key")
					require.NoError(t, err)
					go func() { _, _ = io.Copy(io.Discard, conn) }()
					if !test.capturesWhileConnecting {
						startedAt = time.Now()
					}
					for _, packet := range listVideoPackets(pictureCount) {
						time.Sleep(time.Until(startedAt.Add(time.Duration(packet.Timestamp) * time.Millisecond)))
						require.NoError(t, encoder.WritePacket(packet))
						time.Sleep(test.sendInterval)
					}
					close(conn.writes)
					time.Sleep(time.Second)
				}
				origin.mutex.Lock()
				defer origin.mutex.Unlock()
				require.Len(t, origin.captureTimes, pictureCount)
				for index, captureTime := range origin.captureTimes {
					captureError := captureTime.Sub(startedAt) - time.Duration(index)*40*time.Millisecond + assumedEncoderDelay
					require.LessOrEqual(t, captureError.Abs(), 40*time.Millisecond, "error of picture %d", index)
				}
			})
		})
	}
}

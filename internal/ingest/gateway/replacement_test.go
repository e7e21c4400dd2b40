package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

// replacementFixture is a gateway whose origin counts Starts and acknowledges nothing. It needs a synctest bubble.
type replacementFixture struct {
	*testing.T
	relay      Gateway
	startCount atomic.Int32
}

func newReplacementFixture(t *testing.T) *replacementFixture {
	const originURL = "livedge://origin.test:1"
	f := &replacementFixture{T: t}
	serveLane := func(conn net.Conn) {
		defer conn.Close()
		reader := publish.NewReader(conn)
		hello, err := reader.ReadHello()
		if err == nil && hello.Lane == publish.LaneControl {
			route := publish.Route{IsOrigin: true, Term: publish.Term{Generation: 1, Epoch: 1}, SelfURL: originURL, URLs: []string{originURL}, Version: publish.Version}
			_, err = conn.Write(publish.Append(nil, route))
		}
		for err == nil {
			var message publish.Message
			message, err = reader.Read()
			if ping, isPing := message.(publish.Ping); isPing {
				_, err = conn.Write(publish.Append(nil, publish.Pong{Value: ping.Value, Time: time.Now()}))
			} else if _, isStart := message.(publish.Start); isStart && hello.Lane == publish.LaneControl {
				f.startCount.Add(1)
			}
		}
	}
	f.relay.Logger = slog.New(slog.DiscardHandler)
	f.relay.Authorize = func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
		return client.PublisherOptions{URLs: []string{originURL}, Channel: request.Channel, StreamKey: request.StreamKey, Connect: func(string) net.Conn {
			hostSide, originSide := net.Pipe()
			go serveLane(originSide)
			return hostSide
		}}, nil
	}
	// The bubble's clock stops with the test, and the gateway's shutdown has timers.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return f
}

// mp3Data is the payload of the packets that mp3Conn marks as MP3.
const mp3Data = "an MP3 frame"

type mp3Conn struct{ bufferedConn }

func (c mp3Conn) Write(data []byte) (int, error) {
	return c.bufferedConn.Write(bytes.ReplaceAll(data, []byte("\xaf\x01"+mp3Data), []byte("\x2f\x01"+mp3Data)))
}

// publishRTMP sends each of packets at its timestamp, and returns a channel that gets the gateway's bytes once that has closed the connection.
func (f *replacementFixture) publishRTMP(packets []rtmp.Packet) <-chan string {
	conn, gatewaySide := newBufferedPipe()
	f.Cleanup(func() { close(conn.writes) })
	go f.relay.ServeConn(f.Context(), gatewaySide, func() {})
	encoder, err := rtmp.NewClient(mp3Conn{conn}, "ch0", "key")
	require.NoError(f, err)
	refusals, startedAt := make(chan string, 1), time.Now()
	go func() {
		// ReadStatus would answer pings while the test writes. The gateway closes the connection after a refusal.
		received, _ := io.ReadAll(conn)
		refusals <- string(received)
	}()
	for _, packet := range packets {
		time.Sleep(time.Until(startedAt.Add(time.Duration(packet.Timestamp) * time.Millisecond)))
		require.NoError(f, encoder.WritePacket(packet))
	}
	time.Sleep(5 * time.Second)
	return refusals
}

// listVideoPackets returns a configuration and pictureCount pictures, 40 ms apart.
func listVideoPackets(pictureCount uint32) []rtmp.Packet {
	packets := []rtmp.Packet{newConfigPacket(0, 320)}
	for index := range pictureCount {
		packets = append(packets, rtmp.Packet{IsVideo: true, Timestamp: 40 * index, Data: keyframeUnit})
	}
	return packets
}

func TestRefusedRTMPEncoderReplacesNoHost(t *testing.T) {
	for expectedReason, packets := range map[string][]rtmp.Packet{
		"audio codec MP3":            append(listVideoPackets(4), rtmp.Packet{Timestamp: 120, Data: []byte(mp3Data)}),
		"sample rate 8000 Hz":        {{IsConfig: true, Data: []byte{0x15, 0x88}}},
		"unsupported object type: 1": slices.Concat([]rtmp.Packet{{IsConfig: true, Data: []byte{0x09, 0x90}}}, listVideoPackets(4), []rtmp.Packet{{Data: []byte{1}}}),
		"no AAC sequence header":     {{Data: []byte{1}}, {Timestamp: 11_000, Data: []byte{1}}},
	} {
		t.Run(expectedReason, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newReplacementFixture(t)
				require.Contains(t, <-f.publishRTMP(packets), expectedReason)
				require.Zero(t, f.startCount.Load(), "Starts that would replace a host of another gateway")

				hostRefusals := f.publishRTMP(listVideoPackets(10))
				require.Contains(t, <-f.publishRTMP(packets), expectedReason)
				require.Empty(t, hostRefusals, "refusals of the same gateway's host")
				require.EqualValues(t, 1, f.startCount.Load())

				f.publishRTMP(listVideoPackets(10))
				require.Contains(t, <-hostRefusals, client.ErrReplaced.Error())
			})
		})
	}
}

func TestRefusedSourceReplacesNoHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		hostRefusals := f.publishRTMP(listVideoPackets(10))
		connection := &silentConnection{Queue: source.NewQueue()}
		connection.WritePacket(source.Packet{IsConfig: true, Data: []byte{0x15, 0x88}, ArrivedAt: time.Now()})
		connection.Finish(io.EOF)
		f.relay.ServeSource(t.Context(), source.Request{Channel: "ch0", StreamKey: "key"}, connection)
		require.ErrorContains(t, connection.closeReason, "sample rate 8000 Hz")
		require.Empty(t, hostRefusals)
	})
}

func TestPublisherWithARefusedConfigurationSendsNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		options, _ := f.relay.Authorize(t.Context(), source.Request{Channel: "ch0", StreamKey: "key"})
		publisher, err := client.NewPublisher(options)
		require.NoError(t, err)
		defer publisher.Close()
		time.Sleep(time.Second)
		require.NoError(t, publisher.Configure(client.TrackConfig{Track: client.TrackAudio, Data: []byte{0x15, 0x88}}))
		require.NoError(t, publisher.WriteFrame(client.HostFrame{Track: client.TrackAudio, Data: []byte{1}}))
		time.Sleep(time.Second)
		require.Zero(t, f.startCount.Load())
		require.ErrorIs(t, publisher.Err(), client.ErrInvalidMedia)
		require.ErrorContains(t, publisher.Err(), "sample rate 8000 Hz")
	})
}

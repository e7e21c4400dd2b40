package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

var (
	testStart    = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	keyframeUnit = bitstream.AppendNALUnit(nil, []byte{0x65, 0xb8})
	deltaUnit    = bitstream.AppendNALUnit(nil, []byte{0x41, 0xe2})
)

// recordingWriter keeps each track's latest picture width, and every frame.
type recordingWriter struct {
	widths [media.TrackCount]int
	frames []client.HostFrame
}

func (w *recordingWriter) Configure(config client.TrackConfig) error {
	description, err := fmp4.Describe(config)
	w.widths[config.Track] = description.Width
	return err
}

func (*recordingWriter) RecordFrame(client.HostFrame, client.TrackConfig) error {
	return errors.ErrUnsupported
}

func (w *recordingWriter) WriteFrame(frame client.HostFrame) error {
	w.frames = append(w.frames, frame)
	return nil
}

// rtmpStream is a stream behind an rtmpConverter. uplink applies to the next packet.
type rtmpStream struct {
	*stream
	converter rtmpConverter
	uplink    timing.Uplink
}

func newRTMPStream(writer frameWriter, onDefect func(Defect, error)) *rtmpStream {
	return &rtmpStream{stream: newStream(writer, onDefect)}
}

func (s *rtmpStream) writeRTMPPacket(packet rtmp.Packet, arrivedAt time.Time) error {
	converted := s.converter.convertPacket(packet, arrivedAt)
	converted.Uplink = s.uplink
	return s.writePacket(converted)
}

func writePackets(packets ...rtmp.Packet) (*recordingWriter, error) {
	writer := &recordingWriter{}
	converter := newRTMPStream(writer, func(Defect, error) {})
	for _, packet := range packets {
		if err := converter.writeRTMPPacket(packet, time.UnixMilli(int64(packet.Timestamp))); err != nil {
			return writer, err
		}
	}
	return writer, converter.flush()
}

func newConfigPacket(trackID uint8, width int) rtmp.Packet {
	return rtmp.Packet{IsVideo: true, IsConfig: true, TrackID: trackID, Data: bitstream.NewVideoWriter(width, 160).EncodeConfig()}
}

func TestRTMPTimestampsAreUnwrapped(t *testing.T) {
	for name, test := range map[string]struct{ first, mask uint32 }{
		"extended timestamp": {1<<24 - 5000, 1<<32 - 1}, "wrap at 2^31": {1<<31 - 5000, 1<<31 - 1}, "wrap at 2^32": {1<<32 - 5000, 1<<32 - 1},
	} {
		var converter rtmpConverter
		start := converter.convertPacket(rtmp.Packet{Timestamp: test.first}, testStart).DecodeTime
		for elapsed := time.Duration(0); elapsed < 12*time.Second; elapsed += 20 * time.Millisecond {
			require.Equal(t, start+elapsed, converter.convertPacket(rtmp.Packet{Timestamp: (test.first + uint32(elapsed.Milliseconds())) & test.mask}, testStart).DecodeTime, name)
		}
	}
}

func TestRenditionsAreOrderedByPictureSize(t *testing.T) {
	writer, err := writePackets(newConfigPacket(0, 320), newConfigPacket(1, 1280), newConfigPacket(7, 640),
		rtmp.Packet{IsVideo: true, Data: keyframeUnit}, rtmp.Packet{TrackID: 1, Data: []byte{1}}, newConfigPacket(2, 1920))
	require.NoError(t, err)
	assert.Equal(t, []int{1280, 640, 320, 1920, 0}, writer.widths[media.TrackVideo0:])
	require.Len(t, writer.frames, 1)
	assert.Equal(t, media.VideoTrack(2), writer.frames[0].Track)
}

func TestParameterSetsInTheirOwnPacketChangeTheConfiguration(t *testing.T) {
	parameterSets := bitstream.NewVideoWriter(640, 160).AppendParameterSets(nil)
	writer, err := writePackets(newConfigPacket(0, 320), rtmp.Packet{IsVideo: true, Keyframe: true, Data: deltaUnit},
		rtmp.Packet{IsVideo: true, Data: slices.Clone(parameterSets)}, rtmp.Packet{IsVideo: true, Timestamp: 33, Data: keyframeUnit})
	require.NoError(t, err)
	assert.Equal(t, 640, writer.widths[media.TrackVideo0])
	require.Len(t, writer.frames, 2)
	assert.False(t, writer.frames[0].Keyframe, "a P picture without a recovery point is no keyframe, whatever its flag says")
	assert.True(t, writer.frames[1].Keyframe)
	assert.Equal(t, slices.Concat(parameterSets, keyframeUnit), writer.frames[1].Data)
}

func TestShortNALUnitLengthsAreWidened(t *testing.T) {
	config := newConfigPacket(0, 320)
	config.Data[4] = 0xfd
	writer, err := writePackets(config, rtmp.Packet{IsVideo: true, Data: []byte{0, 2, 0x41, 0xe2, 0, 2, 0x41, 0xe2}})
	require.NoError(t, err)
	assert.Equal(t, slices.Concat(deltaUnit, deltaUnit), writer.frames[0].Data)
}

func TestUnusableMediaIsRefusedWithItsCause(t *testing.T) {
	repeatPacket := func(packet rtmp.Packet) (packets []rtmp.Packet) {
		for ; time.Duration(packet.Timestamp)*time.Millisecond <= maxUnusableDuration+2*time.Second; packet.Timestamp += 1000 {
			packets = append(packets, packet)
		}
		return packets
	}
	for expected, packets := range map[string][]rtmp.Packet{
		"no AAC sequence header":     repeatPacket(rtmp.Packet{Data: []byte{1}}),
		"PPS 0, which is missing":    repeatPacket(rtmp.Packet{IsVideo: true, Data: keyframeUnit}),
		"NAL unit length 9 exceeds":  repeatPacket(rtmp.Packet{IsVideo: true, Data: []byte{0, 0, 0, 9, 0x65}}),
		"unsupported object type: 1": {{IsConfig: true, Data: []byte{0x09, 0x90}}, {Data: []byte{1}}},
		"sample rate 8000 Hz":        {{IsConfig: true, Data: []byte{0x15, 0x88}}},
		"limit of 5 renditions": {
			newConfigPacket(0, 32), newConfigPacket(1, 32), newConfigPacket(2, 32), newConfigPacket(3, 32), newConfigPacket(4, 32), newConfigPacket(5, 32),
		},
	} {
		_, err := writePackets(packets...)
		assert.ErrorContains(t, err, expected)
	}
}

func TestRefusalsHaveCodesThatOBSShows(t *testing.T) {
	for expected, reason := range map[string]error{
		"NetStream.Publish.Denied": client.ErrUnauthorized, "NetStream.Publish.BadName": client.ErrUnknownChannel, "NetStream.Publish.Rejected": client.ErrReplaced,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		relay := Gateway{Logger: slog.New(slog.DiscardHandler), Authorize: func(context.Context, source.Request) (client.PublisherOptions, error) {
			return client.PublisherOptions{}, reason
		}}
		go Serve(t.Context(), listener, relay.ServeConn)
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		var received strings.Builder
		_, err = rtmp.NewClient(struct {
			io.Reader
			io.Writer
		}{io.TeeReader(conn, &received), conn}, "ch0", "key")
		conn.Close()
		assert.ErrorContains(t, err, reason.Error())
		assert.Contains(t, received.String(), expected)
	}
}

func TestAnotherCodecIsRefusedUnlessItsTrackIsRunning(t *testing.T) {
	converter := newRTMPStream(&recordingWriter{}, func(Defect, error) {})
	other := source.MalformedError{Err: source.UnsupportedCodecError{Codec: "MP3"}}
	assert.ErrorContains(t, converter.dropMessage(other, testStart), "MP3")
	require.NoError(t, converter.writeRTMPPacket(rtmp.Packet{IsConfig: true, Data: []byte{0x11, 0x90}}, testStart))
	assert.NoError(t, converter.dropMessage(other, testStart))
	assert.ErrorContains(t, converter.dropMessage(other, testStart.Add(maxUnusableDuration+time.Second)), "MP3")
}

func FuzzStream(f *testing.F) {
	f.Add(true, newConfigPacket(0, 320).Data, append(bitstream.NewVideoWriter(64, 64).AppendParameterSets(nil), keyframeUnit...))
	f.Add(false, []byte{0x11, 0x90}, []byte{1})
	f.Add(false, []byte{0x13, 0x10, 0x56, 0xe5, 0x98}, []byte{0xff, 0xf0, 0x4c, 0x80, 0x01, 0x5f, 0xfc, 1, 2, 3})
	f.Fuzz(func(t *testing.T, isVideo bool, config, frame []byte) {
		// An rtmp.ServerConn returns no empty packet.
		writer, _ := writePackets(slices.DeleteFunc([]rtmp.Packet{
			{IsVideo: isVideo, IsConfig: true, Data: config}, {IsVideo: isVideo, Data: frame}, {IsVideo: isVideo, Timestamp: 33, Data: config},
		}, func(packet rtmp.Packet) bool { return len(packet.Data) == 0 })...)
		require.LessOrEqual(t, len(writer.frames), len(config)+len(frame))
	})
}

func TestIdleConnectionsCannotKeepAHostOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		Serve(ctx, listener, func(_ context.Context, conn net.Conn, markAuthenticated func()) {
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				markAuthenticated()
				_, _ = io.Copy(conn, conn)
			}
		})
	}()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	requireEcho := func(conn net.Conn) {
		_, err := conn.Write([]byte("ab"))
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 2))
		require.NoError(t, err)
	}
	earlierHost := dial()
	requireEcho(earlierHost)
	oldestIdle, floodedAt := dial(), time.Now()
	for range maxUnauthenticated {
		dial()
	}
	_, err = oldestIdle.Read(make([]byte, 1))
	assert.ErrorIs(t, err, io.EOF)
	assert.Less(t, time.Since(floodedAt), setupTimeout)
	requireEcho(earlierHost)
	requireEcho(dial())
	cancel()
	<-stopped
}

// bufferedConn is one end of a net.Pipe whose peer can write before this end reads, as the RTMP handshake requires.
type bufferedConn struct {
	net.Conn
	writes chan []byte
}

func (c bufferedConn) Write(data []byte) (int, error) {
	c.writes <- slices.Clone(data)
	return len(data), nil
}

// newBufferedPipe returns a connection that stays open until encoder.writes is closed.
func newBufferedPipe() (encoder bufferedConn, gateway net.Conn) {
	encoderSide, gatewaySide := net.Pipe()
	conn := bufferedConn{encoderSide, make(chan []byte, 100)}
	go func() {
		defer encoderSide.Close()
		for data := range conn.writes {
			_, _ = encoderSide.Write(data) // A failure shows as missing frames.
		}
	}()
	return conn, gatewaySide
}

func TestGatewayKeepsItsBacklogUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var discardedCount int
		relay := Gateway{Logger: slog.New(slog.DiscardHandler), Authorize: func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
			return client.PublisherOptions{
				URLs: []string{"livedge://node.test:1"}, Channel: request.Channel, StreamKey: request.StreamKey,
				Dial:              func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
				OnAcknowledgement: func(acknowledgement client.Acknowledgement) { discardedCount += acknowledgement.FrameCount },
			}, nil
		}}
		conn, gatewaySide := newBufferedPipe()
		go func() {
			defer close(conn.writes)
			if encoder, err := rtmp.NewClient(conn, "ch0", "key"); assert.NoError(t, err) {
				assert.NoError(t, encoder.WritePacket(rtmp.Packet{IsConfig: true, Data: []byte{0x11, 0x90}}))
				assert.NoError(t, encoder.WritePacket(rtmp.Packet{Data: []byte{1}}))
			}
		}()
		startedAt := time.Now()
		relay.ServeConn(t.Context(), gatewaySide, func() {})
		assert.InDelta(t, 5*time.Minute, time.Since(startedAt), float64(5*time.Second))
		assert.Equal(t, 1, discardedCount)
	})
}

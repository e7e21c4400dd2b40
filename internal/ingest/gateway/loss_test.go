package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

func TestPicturesThatDependOnALostKeyframeAreDropped(t *testing.T) {
	const pictureCount, keyframeInterval, frameDuration = 60, 20, 40 * time.Millisecond
	for name, test := range map[string]struct{ firstLost, lostCount, expectedCount int }{
		"one delta picture":           {25, 1, pictureCount - 1},
		"a keyframe":                  {20, 1, pictureCount - keyframeInterval},
		"an outage around a keyframe": {15, 10, pictureCount - 25},
		"a picture of another track":  {21, 0, pictureCount},
	} {
		writer, encoder := &recordingWriter{}, bitstream.NewVideoWriter(64, 64)
		converter := newStream(writer, func(Defect, error) {})
		for index := range pictureCount {
			packet := source.Packet{IsVideo: true, DecodeTime: time.Duration(index) * frameDuration, Data: bitstream.AppendNALUnit(nil, encoder.EncodeDeltaFrame(index%keyframeInterval, nil))}
			if packet.ArrivedAt = testStart.Add(packet.DecodeTime); index%keyframeInterval == 0 {
				packet.Data = append(encoder.AppendParameterSets(nil), keyframeUnit...)
			}
			if index == test.firstLost {
				require.NoError(t, converter.dropMessage(source.MalformedError{IsVideo: true, Err: errors.New("lost")}, packet.ArrivedAt))
			}
			if index < test.firstLost || index >= test.firstLost+test.lostCount {
				require.NoError(t, converter.writePacket(packet))
			}
		}
		require.NoError(t, converter.flush())
		require.Equal(t, test.expectedCount, len(writer.frames), name)
	}
}

// silentConnection is an encoder that sends no media.
type silentConnection struct {
	*source.Queue
	acceptError, closeReason error
}

func (c *silentConnection) Accept() error      { return c.acceptError }
func (c *silentConnection) Interrupt()         { c.Finish(io.EOF) }
func (c *silentConnection) Close(reason error) { c.closeReason = reason }

func TestEncoderWithoutMediaReplacesNoHost(t *testing.T) {
	for _, acceptError := range []error{errors.New("the offer has no H.264"), nil} {
		relay := Gateway{Logger: slog.New(slog.DiscardHandler), Authorize: func(context.Context, source.Request) (client.PublisherOptions, error) {
			return client.PublisherOptions{}, nil
		}}
		live := relay.publishers.acquireLease(t.Context(), streamID{"ch0", "key"})
		live.handover <- nil
		connection := &silentConnection{Queue: source.NewQueue(), acceptError: acceptError}
		connection.Finish(io.EOF)
		relay.ServeSource(t.Context(), source.Request{Channel: "ch0", StreamKey: "key"}, connection)
		require.NoError(t, context.Cause(live.ctx))
		require.Equal(t, acceptError, connection.closeReason)
	}
}

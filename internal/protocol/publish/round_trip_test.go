package publish

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func draw[T any](t *rapid.T) T { return rapid.Make[T]().Draw(t, "value") }

func drawSize(t *rapid.T, limit int) int { return rapid.IntRange(0, limit).Draw(t, "size") }

func drawDuration(t *rapid.T, limit time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(-limit.Microseconds(), limit.Microseconds()).Draw(t, "microseconds")) * time.Microsecond
}

func drawData(t *rapid.T, maxSize int) []byte {
	return bytes.Repeat([]byte{draw[byte](t)}, rapid.IntRange(1, maxSize).Draw(t, "size"))
}

func drawURLs(t *rapid.T) (urls []string) {
	for range drawSize(t, maxRouteURLs) {
		urls = append(urls, rapid.StringN(0, 200, 200).Draw(t, "URL"))
	}
	return urls
}

// drawMessages returns one message of each type that follows a Hello.
func drawMessages(t *rapid.T) []Message {
	video := media.VideoTrack(drawSize(t, media.MaxRenditions-1))
	track := rapid.SampledFrom([]media.Track{media.TrackAudio, video}).Draw(t, "track")
	frame := Frame{
		Track: track, Keyframe: draw[bool](t), Number: draw[uint64](t), Discontinuity: draw[uint32](t), IsBacklog: draw[bool](t),
		DecodeTime: drawDuration(t, MaxTimestamp), CompositionOffset: drawDuration(t, MaxCompositionOffset), CaptureOffset: drawDuration(t, 2*MaxTimestamp),
	}
	if track.IsVideo() {
		frame.Size, frame.Checksum = drawSize(t, MaxVideoFrameSize), draw[uint64](t)
	} else {
		frame.Data = drawData(t, MaxAudioFrameSize)
		frame.Size = len(frame.Data)
	}
	data, acknowledgement := drawData(t, MaxFragmentSize), draw[Acknowledgement](t)
	acknowledgement.Track, acknowledgement.FrameCount = track, drawSize(t, math.MaxInt32)
	start := draw[Start](t)
	start.Version = drawSize(t, math.MaxInt32)
	return []Message{
		Route{IsOrigin: draw[bool](t), Term: draw[Term](t), SelfURL: draw[string](t), URLs: drawURLs(t), Version: start.Version}, Standbys{URLs: drawURLs(t)},
		draw[Refusal](t), draw[Ping](t), Pong{Value: draw[uint64](t), Time: time.UnixMicro(draw[int64](t))}, draw[Claim](t), start, draw[Resume](t),
		Config{Track: track, Codec: draw[media.Codec](t), Data: drawData(t, MaxConfigSize), Bitrate: drawSize(t, math.MaxInt32)},
		frame, Fragment{Track: video, Number: draw[uint64](t), Size: len(data), Data: data}, acknowledgement, draw[Finish](t),
		CreditRequest{Bytes: drawSize(t, math.MaxInt32)}, Credit{Bytes: drawSize(t, math.MaxInt32), RenditionCount: drawSize(t, media.MaxRenditions)},
		TargetBitrate{Bitrate: drawSize(t, math.MaxInt32)}, SendInterval{Duration: time.Duration(drawSize(t, int(MaxSendInterval.Milliseconds()))) * time.Millisecond},
	}
}

func TestEveryMessageRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		expectedHello, messages := Hello{Lane: Lane(drawSize(t, 1)), Channel: draw[string](t), StreamKey: draw[string](t)}, drawMessages(t)
		reader := NewReader(bytes.NewReader(append(encodeMessages(expectedHello), encodeMessages(messages...)...)))
		hello, err := reader.ReadHello()
		require.NoError(t, err)
		require.Equal(t, expectedHello, hello)
		for _, expected := range messages {
			actual, err := reader.Read()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestMessagesOfVersion1DecodeWithoutTheirTrailingFields(t *testing.T) {
	for _, test := range []struct {
		message      Message
		trailingSize int
	}{
		{Route{IsOrigin: true, SelfURL: "livedge://a:1"}, 1},
		{Start{Session: 1}, 1},
		{Config{Track: media.TrackAudio, Data: []byte{1}}, 1},
		{Frame{Track: media.TrackAudio, Size: 1, Data: []byte{1}}, 2},
		{Frame{Track: media.TrackVideo0, Size: 1, Checksum: 5}, 2},
		{Frame{Track: media.TrackVideo0, Size: 1}, 10},
		{Acknowledgement{Track: media.TrackAudio, FrameCount: 1, Saved: true, Hash: 5}, 1},
	} {
		encoded := encodeMessages(test.message)
		encoded = encoded[:len(encoded)-test.trailingSize]
		binary.BigEndian.PutUint16(encoded[1:], uint16(len(encoded)-headerSize))
		actual, err := NewReader(bytes.NewReader(encoded)).Read()
		require.NoError(t, err)
		require.Equal(t, test.message, actual)
	}
}

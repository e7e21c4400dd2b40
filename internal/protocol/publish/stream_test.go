package publish

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

var testMessages = []Message{
	Route{IsOrigin: true, Term: Term{Generation: 2, Epoch: 7}, SelfURL: "livedge://a:1", URLs: []string{"livedge://a:1", "livedge://b:1"}},
	Standbys{URLs: []string{"livedge://b:1"}},
	Refusal{Code: CodeReplaced, Reason: "replaced"},
	Ping{Value: 5},
	Pong{Value: 5, Time: time.UnixMicro(1_800_000_000_000_001)},
	Claim{Reason: ReasonLateMedia},
	Start{Term: Term{Epoch: 1}, Session: 99, FirstUnacknowledged: [media.TrackCount]uint64{1: 10, 3: 6}},
	Config{Track: media.TrackAudio, Data: []byte{0x11, 0x90}, Bitrate: 64000},
	Frame{Track: media.TrackAudio, Keyframe: true, Number: 3, DecodeTime: -time.Second, CaptureOffset: time.Hour, Size: 2, Data: []byte{1, 2}},
	Frame{Track: media.TrackVideo0, Number: 4, DecodeTime: time.Millisecond, CompositionOffset: -time.Millisecond, Size: 70000},
	Frame{Track: media.TrackVideo0, Number: 5, Size: 1, Checksum: 1<<63 + 1},
	Fragment{Track: media.TrackVideo0, Number: 4, Size: MaxFragmentSize, Data: make([]byte, MaxFragmentSize)},
	Acknowledgement{Track: media.TrackVideo0, FirstFrame: 6, FrameCount: 6, Saved: true, PartIndex: 1 << 40, Hash: 1<<64 - 1},
	Finish{EndShow: true},
}

func encodeMessages(messages ...Message) (buffer []byte) {
	for _, message := range messages {
		buffer = Append(buffer, message)
	}
	return buffer
}

func TestMessagesRoundTrip(t *testing.T) {
	expectedHello := Hello{Lane: LaneVideo, Channel: "ch0", StreamKey: "key"}
	unknownMessage := []byte{200, 0, 1, 0}
	input := append(append(encodeMessages(expectedHello), unknownMessage...), encodeMessages(testMessages...)...)
	reader := NewReader(iotest.HalfReader(bytes.NewReader(input)))
	hello, err := reader.ReadHello()
	require.NoError(t, err)
	assert.Equal(t, expectedHello, hello)
	var messages []Message
	for range testMessages {
		message, err := reader.Read()
		require.NoError(t, err)
		messages = append(messages, message)
	}
	assert.Equal(t, testMessages, messages)
	_, err = reader.Read()
	assert.ErrorIs(t, err, io.EOF)
}

func TestInterleavedFragmentsAreReassembled(t *testing.T) {
	top, low := media.VideoTrack(0), media.VideoTrack(1)
	reader := NewReader(bytes.NewReader(encodeMessages(
		Fragment{Track: top, Number: 9, Size: 4, Data: []byte("ab")},
		Fragment{Track: low, Number: 2, Size: 1, Data: []byte("x")},
		Fragment{Track: top, Number: 9, Size: 4, Offset: 2, Data: []byte("cd")},
	)))
	for _, expected := range []Fragment{{Track: low, Number: 2, Size: 1, Data: []byte("x")}, {Track: top, Number: 9, Size: 4, Data: []byte("abcd")}} {
		message, err := reader.Read()
		require.NoError(t, err)
		assert.Equal(t, expected, message)
	}
}

func TestInvalidMessagesAreErrors(t *testing.T) {
	for expected, input := range map[string][]byte{
		"body size 65535 exceeds":   {byte(typeFrame), 0xff, 0xff},
		"size 4194305 exceeds":      encodeMessages(Fragment{Track: media.TrackVideo0, Size: MaxVideoFrameSize + 1}),
		"does not continue frame 0": encodeMessages(Fragment{Track: media.TrackVideo0, Size: 9, Offset: 4, Data: []byte{1}}),
		"track slate must be audio": encodeMessages(Frame{Track: media.TrackSlate}),
		"decode time":               encodeMessages(Frame{Track: media.TrackAudio, DecodeTime: 2 * MaxTimestamp}),
	} {
		_, err := NewReader(bytes.NewReader(input)).Read()
		assert.ErrorContains(t, err, expected)
	}
	_, err := NewReader(bytes.NewReader(encodeMessages(Ping{}))).ReadHello()
	assert.ErrorContains(t, err, "expected Hello")
}

func FuzzReader(f *testing.F) {
	for _, message := range testMessages {
		f.Add(encodeMessages(message))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = NewReader(bytes.NewReader(input)).ReadHello()
		message, err := NewReader(bytes.NewReader(input)).Read()
		if fragment, isFragment := message.(Fragment); err != nil || isFragment && fragment.Size > MaxFragmentSize {
			return
		}
		decoded, err := NewReader(bytes.NewReader(encodeMessages(message))).Read()
		require.NoError(t, err)
		require.Equal(t, encodeMessages(message), encodeMessages(decoded))
	})
}

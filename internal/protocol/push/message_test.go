package push

import (
	"bytes"
	"io"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

var sampleMessages = []Message{
	Status{ServerTime: time.UnixMicro(1_799_388_740_123_456), Degraded: true, ContentAge: 1700 * time.Millisecond, Available: 0b10110, Isolated: true},
	Entry{&media.IndexEntry{Index: 1 << 32, CaptureTime: time.UnixMicro(5), Tracks: []media.TrackEntry{{Track: media.TrackAudio, Timescale: 48000}}}},
	Init{Track: media.TrackAudio, Version: 0xfedcba98, Codec: "mp4a.40.2", Data: []byte("moov")},
	Part{Track: media.TrackVideo0, Index: 1<<32 + 1, Data: bytes.Repeat([]byte("mdat"), 300)},
	Gap{Track: media.TrackVideo0, From: 7, To: 9, Cause: CauseSlowReader},
	Switch{Track: media.VideoTrack(1)},
	Move{URL: "https://edge.example", Site: "boston"},
	End{Reason: EndShutdown},
}

func TestMessagesRoundTripAroundUnknownTypes(t *testing.T) {
	var stream []byte
	for _, message := range sampleMessages {
		stream = message.AppendTo(appendFrame(stream, 200, []byte("unknown")))
	}
	reader := NewReader(bytes.NewReader(stream))
	for _, expected := range sampleMessages {
		message, err := reader.ReadMessage()
		require.NoError(t, err)
		assert.Equal(t, expected, message)
	}
	_, err := reader.ReadMessage()
	assert.Equal(t, io.EOF, err)
}

func TestTruncatedMessageIsNotEndOfFile(t *testing.T) {
	stream := sampleMessages[3].AppendTo(nil)
	for size := 1; size < len(stream); size++ {
		_, err := NewReader(bytes.NewReader(stream[:size])).ReadMessage()
		assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestRequestRoundTrip(t *testing.T) {
	tracks := media.TrackSet(0).With(media.TrackAudio).With(media.VideoTrack(1))
	for _, expected := range []Request{{}, {Tracks: tracks, AllowsSilence: true}, {Tracks: tracks, Delay: time.Second}, {Tracks: tracks, Resume: true, From: 9, VideoFrom: 5, AlignToKeyframe: true, MaxBacklog: time.Second}} {
		query, err := url.ParseQuery(expected.Encode())
		require.NoError(t, err)
		request, err := ParseRequest(query)
		require.NoError(t, err)
		assert.Equal(t, expected, request)
	}
	for _, invalid := range []string{"", "tracks=index", "tracks=v0,slate", "tracks=v9", "tracks=v0&from=-1", "tracks=v0&from=9007199254740992"} {
		query, _ := url.ParseQuery(invalid)
		_, err := ParseRequest(query)
		assert.Error(t, err, invalid)
	}
}

func FuzzReader(f *testing.F) {
	for _, message := range sampleMessages {
		f.Add(message.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		if message, err := NewReader(bytes.NewReader(stream)).ReadMessage(); err == nil {
			_, err := NewReader(bytes.NewReader(message.AppendTo(nil))).ReadMessage()
			require.NoError(t, err)
		}
	})
}

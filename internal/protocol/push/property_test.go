package push

import (
	"bytes"
	"encoding/json"
	"io"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// maxIndex is the largest part index, which a JavaScript number holds exactly.
const maxIndex = 1<<53 - 1

var (
	indexes = rapid.Uint64Range(0, maxIndex)
	tracks  = rapid.Map(rapid.IntRange(0, media.TrackCount-1), func(number int) media.Track { return media.Track(number) })
	// payloads are not empty, because an empty one is read as an empty slice or as nil.
	payloads = rapid.SliceOfN(rapid.Byte(), 1, 20_000)
)

func drawMilliseconds(t *rapid.T, label string) time.Duration {
	return time.Duration(rapid.Int64Range(0, 1<<24-1).Draw(t, label)) * time.Millisecond
}

// drawMessage omits Entry, whose body has the encoding and the property test of media.IndexEntry.
func drawMessage(t *rapid.T) Message {
	switch track := tracks.Draw(t, "track"); rapid.SampledFrom([]Type{TypeStatus, TypeInit, TypePart, TypeGap, TypeMove, TypeEnd, TypeSwitch, TypeChunk}).Draw(t, "type") {
	case TypeStatus:
		status := rapid.Make[struct {
			Degraded, Isolated bool
			Available          media.TrackSet
		}]().Draw(t, "status")
		return Status{
			ServerTime: time.UnixMicro(rapid.Int64Range(0, maxIndex).Draw(t, "server time")), ContentAge: drawMilliseconds(t, "content age"),
			Degraded: status.Degraded, Isolated: status.Isolated, Available: status.Available, DelayIncrease: drawMilliseconds(t, "delay increase"),
		}
	case TypeInit:
		return Init{Track: track, Version: rapid.Uint32().Draw(t, "version"), Codec: rapid.String().Draw(t, "codec"), Data: payloads.Draw(t, "data")}
	case TypePart:
		return Part{Track: track, Index: indexes.Draw(t, "index"), Data: payloads.Draw(t, "data")}
	case TypeGap:
		return Gap{Track: track, From: indexes.Draw(t, "from"), To: indexes.Draw(t, "to"), Cause: rapid.Make[Cause]().Draw(t, "cause")}
	case TypeMove:
		return rapid.Make[Move]().Draw(t, "move")
	case TypeEnd:
		return rapid.Make[End]().Draw(t, "end")
	case TypeChunk:
		return Chunk{
			Track: track, Keyframe: rapid.Bool().Draw(t, "keyframe"), Index: indexes.Draw(t, "index"), DiscontinuitySequence: indexes.Draw(t, "discontinuity"),
			Session: indexes.Draw(t, "session"), FirstFrame: indexes.Draw(t, "first frame"), FrameCount: indexes.Draw(t, "frame count"),
			Start: time.Duration(rapid.Int64().Draw(t, "start")), Duration: time.Duration(rapid.Int64().Draw(t, "duration")),
			CaptureTime: time.UnixMicro(rapid.Int64Range(0, maxIndex).Draw(t, "capture time")), Data: payloads.Draw(t, "data"),
		}
	default:
		return Switch{
			Track: track, Reason: rapid.Make[SwitchReason]().Draw(t, "reason"), Index: indexes.Draw(t, "index"), Bandwidth: rapid.IntRange(0, maxIndex).Draw(t, "bandwidth"),
		}
	}
}

func drawFramePosition(t *rapid.T) FramePosition {
	return FramePosition{
		Session: indexes.Draw(t, "session"), NextFrame: indexes.Draw(t, "next frame"), End: time.Duration(indexes.Draw(t, "end")) * time.Microsecond,
	}
}

func TestSwitchOfAnEarlierReleaseHasOnlyItsTrack(t *testing.T) {
	message, err := DecodeMessage(TypeSwitch, []byte{byte(media.TrackVideo0)})
	require.NoError(t, err)
	require.Equal(t, Switch{Track: media.TrackVideo0}, message)
}

func TestInvalidStreamingParametersAreNamed(t *testing.T) {
	for query, expected := range map[string]string{
		"tracks=audio&from=1&chunks=1&audio_after=1.2":     `audio_after "1.2" must be`,
		"tracks=audio&from=1&chunks=1&video_after=1.2.3.4": `video_after "1.2.3.4" must be`,
		"tracks=audio&chunks=1&audio_after=1.2.3":          "require from and chunks=1",
		"tracks=audio&adapt=audio":                         `adapt "audio" must be a rendition`,
		"tracks=slate&adapt=v0":                            "cannot be combined with the track slate",
	} {
		values, err := url.ParseQuery(query)
		require.NoError(t, err)
		_, err = ParseRequest(values)
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryMessageSequenceRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOf(rapid.Custom(drawMessage)).Draw(t, "messages")
		var stream []byte
		for _, message := range messages {
			stream = message.AppendTo(stream)
		}
		reader := NewReader(bytes.NewReader(stream))
		reader.ReuseBuffer = rapid.Bool().Draw(t, "reuses buffer")
		for _, expected := range messages {
			message, err := reader.ReadMessage()
			require.NoError(t, err)
			require.Equal(t, expected, message)
		}
		_, err := reader.ReadMessage()
		require.Equal(t, io.EOF, err)
	})
}

func TestPartOfTheLargestSizeRoundTrips(t *testing.T) {
	expected := Part{Track: media.TrackVideo0, Index: 1, Data: make([]byte, MaxMessageSize-2)}
	message, err := NewReader(bytes.NewReader(expected.AppendTo(nil))).ReadMessage()
	require.NoError(t, err)
	require.Len(t, message.(Part).Data, len(expected.Data))

	expected.Data = append(expected.Data, 0)
	_, err = NewReader(bytes.NewReader(expected.AppendTo(nil))).ReadMessage()
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestEveryRequestRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		expected := Request{
			Resume: rapid.Bool().Draw(t, "resume"), AllowsSubstitute: rapid.Bool().Draw(t, "substitute"), AllowsSilence: rapid.Bool().Draw(t, "silence"),
		}
		if rapid.Bool().Draw(t, "audio") {
			expected.Tracks = expected.Tracks.With(media.TrackAudio)
		}
		if video := tracks.Draw(t, "video"); video.IsVideo() || video == media.TrackSlate {
			expected.Tracks = expected.Tracks.With(video)
		}
		if expected.AllowsChunks = rapid.Bool().Draw(t, "chunks"); expected.AllowsChunks && expected.Resume {
			expected.AudioAfter, expected.VideoAfter = drawFramePosition(t), drawFramePosition(t)
			expected.VideoAfter.CaptureEndMicroseconds = rapid.Int64Range(0, maxIndex).Draw(t, "capture end")
		}
		if highest := tracks.Draw(t, "highest rendition"); highest.IsVideo() && !expected.Tracks.Contains(media.TrackSlate) {
			expected.MaxRendition, expected.IsJoin = highest, expected.Resume && rapid.Bool().Draw(t, "join")
		}
		if expected.Resume {
			expected.From, expected.VideoFrom = indexes.Draw(t, "from"), indexes.Draw(t, "video from")
			expected.IsVideoFromZero = expected.VideoFrom == 0 && rapid.Bool().Draw(t, "video from zero")
			expected.AlignToKeyframe, expected.MaxBacklog = rapid.Bool().Draw(t, "align"), drawMilliseconds(t, "max backlog")
		} else {
			expected.Delay = drawMilliseconds(t, "delay")
		}
		query, err := url.ParseQuery(expected.Encode())
		require.NoError(t, err)
		request, err := ParseRequest(query)
		require.NoError(t, err)
		require.Equal(t, expected, request)
	})
}

func checkJSONRoundTrip[Document any](t *rapid.T, expected Document) {
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	var decoded Document
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, expected, decoded)
}

func TestEveryDocumentRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		session := rapid.Make[Session]().Draw(t, "session")
		for index := range session.Tracks {
			session.Tracks[index].Name = tracks.Draw(t, "track")
		}
		checkJSONRoundTrip(t, session)
		checkJSONRoundTrip(t, rapid.Make[EdgeList]().Draw(t, "edges"))
		checkJSONRoundTrip(t, rapid.Make[EventPage]().Draw(t, "events"))
	})
}

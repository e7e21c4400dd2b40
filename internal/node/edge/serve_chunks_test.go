package edge

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

var streamingRequest = push.Request{Tracks: media.TrackSet(0).With(media.TrackAudio).With(topTrack), AllowsChunks: true}

// streamingFixture has a viewer that is at the live edge of a channel with one entry.
type streamingFixture struct {
	*fixture
	feed     *modelFeed
	channel  *channel
	exchange *exchange
}

// newStreamingFixture has a channel that the service does not list, so the directory never replaces its record.
func newStreamingFixture(t *testing.T) streamingFixture {
	f := newFixture(t, servicetest.Options{})
	channel := f.newModelChannel()
	t.Cleanup(channel.retire)
	return startStreaming(f, channel)
}

func startStreaming(base *fixture, channel *channel) streamingFixture {
	t, f := base.t, streamingFixture{fixture: base, feed: base.newModelFeed(), channel: channel}
	f.feed.putPart(f.channel)
	f.exchange = startPushExchange(t, f.channel, streamingRequest)
	f.expect("entry", "audio part", "v0 part")
	return f
}

// expect polls the response, and ignores its status and init messages.
func (f streamingFixture) expect(expected ...string) {
	f.t.Helper()
	var actual []string
	for _, message := range pollMessages(f.t, f.exchange) {
		switch message := message.(type) {
		case push.Entry:
			actual = append(actual, "entry")
		case push.Chunk:
			actual = append(actual, fmt.Sprintf("%s %d+%d", message.Track, message.FirstFrame%modelNumberOffset, message.FrameCount))
		case push.Part:
			actual = append(actual, message.Track.String()+map[bool]string{false: " part", true: " complete"}[len(message.Data) == 0])
		case push.Gap:
			actual = append(actual, "gap "+message.Track.String())
		case push.End:
			actual = append(actual, fmt.Sprint("end ", message.Reason))
		}
	}
	require.Equal(f.t, expected, actual)
}

func TestPartCompletesItsChunks(t *testing.T) {
	f := newStreamingFixture(t)
	f.source.withLock(func() { require.Equal(t, streamingRequest.Tracks, f.source.demand.Streamed) })
	f.feed.putFrame(f.channel)
	f.expect("audio 5+1", "v0 5+1")
	f.feed.streamChunk(topTrack, 1)
	for range 5 {
		f.channel.PutChunk(f.feed.streamChunk(topTrack, 1))
	}
	f.channel.PutChunk(f.feed.streamChunk(media.TrackAudio, 4))
	f.expect("audio 6+4")
	f.feed.putPart(f.channel)
	f.expect("entry", "audio complete", "v0 6+4", "v0 complete", "v0 10+1", "v0 11+1")
}

func TestRequestWithoutOptInGetsNoChunk(t *testing.T) {
	f := newStreamingFixture(t)
	f.exchange = startPushExchange(t, f.channel, push.Request{Tracks: streamingRequest.Tracks})
	f.feed.putFrame(f.channel)
	f.expect("entry", "audio part", "v0 part")
	f.feed.putPart(f.channel)
	f.expect("entry", "audio part", "v0 part")
}

func TestChunksObeyAccessAndAge(t *testing.T) {
	record := cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}, AccessVersion: 1}
	t.Run("newer access version", func(t *testing.T) {
		f := newStreamingFixture(t)
		f.feed.accessVersion = 1
		f.feed.putFrame(f.channel)
		f.expect()
	})
	t.Run("view that precedes the record", func(t *testing.T) {
		f := newStreamingFixture(t)
		private := record
		private.Private, f.feed.accessVersion = true, 1
		f.channel.mutex.Lock()
		f.channel.applyRecord(&private)
		f.channel.mutex.Unlock()
		f.feed.putFrame(f.channel)
		require.NotEmpty(t, f.channel.chunks[topTrack].load())
		f.expect()
		f.channel.refresh()
		f.expect("end unauthorized")
	})
	t.Run("deleted channel", func(t *testing.T) {
		f := newStreamingFixture(t)
		deleted := record
		deleted.Deleted = true
		f.channel.setRecord(&deleted)
		f.feed.putFrame(f.channel)
		f.expect("end channel_closed")
	})
	t.Run("unknown generation", func(t *testing.T) {
		f := newStreamingFixture(t)
		f.feed.index = media.FirstIndex(2)
		f.feed.putFrame(f.channel)
		require.Empty(t, f.channel.chunks[topTrack].load())
	})
	t.Run("old frame", func(t *testing.T) {
		f := newStreamingFixture(t)
		f.clock.Add(int64(f.service.limits.unlist))
		f.feed.putFrame(f.channel)
		f.expect()
	})
}

func TestNodeAtItsLongestWriteIntervalSendsWholeParts(t *testing.T) {
	f := newStreamingFixture(t)
	f.service.admission.writeInterval.Store(int64(admission.MaxWriteInterval))
	f.feed.putFrame(f.channel)
	f.expect()
	f.feed.putPart(f.channel)
	f.expect("entry", "audio part", "v0 part")
}

func TestAudioAndEntriesShareTheWriteOfVideo(t *testing.T) {
	base := newFixture(t, servicetest.Options{})
	f := startStreaming(base, base.openChannel())
	f.channel.mutex.Lock()
	f.service.coalescingTimeout = time.Hour
	f.channel.mutex.Unlock()
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.service.env.Self.HTTPURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	buffer := make([]byte, 64<<10)
	read := func(timeout time.Duration) int {
		require.NoError(t, connection.SetDeadline(time.Now().Add(timeout)))
		size, _ := connection.Read(buffer)
		return size
	}
	f.feed.putFrame(f.channel)
	_, err = fmt.Fprintf(connection, "GET /live/ch0/push?%s HTTP/1.1\r\nHost: edge\r\n\r\n", streamingRequest.Encode())
	require.NoError(t, err)
	require.Positive(t, read(testTimeout))
	require.Zero(t, read(100*time.Millisecond))

	f.channel.PutChunk(f.feed.streamChunk(media.TrackAudio, 8))
	f.feed.putPart(f.channel)
	require.Zero(t, read(100*time.Millisecond))
	f.channel.PutChunk(f.feed.streamChunk(topTrack, 1))
	require.Positive(t, read(testTimeout))

	f.service.admission.writeInterval.Store(int64(100 * time.Millisecond))
	f.channel.PutChunk(f.feed.streamChunk(topTrack, 1))
	require.Zero(t, read(100*time.Millisecond))
	f.advanceClock(100 * time.Millisecond)
	require.Positive(t, read(testTimeout))
}

func TestSendingChunksDoesNotAllocate(t *testing.T) {
	f := newStreamingFixture(t)
	f.feed.putFrame(f.channel)
	var output httpserver.Output
	var body []byte
	position := *f.exchange.push
	allocations := testing.AllocsPerRun(1000, func() {
		*f.exchange.push = position
		f.exchange.Poll(&output)
		body, _ = output.Take(body[:0])
	})
	require.NotEmpty(t, body)
	require.Zero(t, allocations)
}

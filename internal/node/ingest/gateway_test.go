package ingest

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/gateway"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// testGateway is a gateway whose only URL is that of node "a".
type testGateway struct {
	*fixture
	relay gateway.Gateway
	// isOffline makes every dial fail.
	isOffline                 atomic.Bool
	writtenCounts             [media.TrackCount]int64
	savedCounts               [media.TrackCount]atomic.Int64
	hasOrigin                 atomic.Bool
	unfinishedConnectionCount atomic.Int64
}

func (f *fixture) newGateway() *testGateway {
	g := &testGateway{fixture: f}
	options := client.PublisherOptions{
		URLs: []string{f.cluster.Node("a").Self.PublishURL}, Channel: testChannel, StreamKey: testStreamKey,
		TLSConfig: &tls.Config{RootCAs: f.cluster.Authority.Pool()},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if g.isOffline.Load() {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
		OnOrigin: func(string) { g.hasOrigin.Store(true) },
		OnAcknowledgement: func(acknowledgement client.Acknowledgement) {
			if acknowledgement.Saved {
				g.savedCounts[acknowledgement.Track].Add(int64(acknowledgement.FrameCount))
			}
		},
	}
	g.relay.Logger = slog.New(slog.DiscardHandler)
	g.relay.Authorize = func(context.Context, source.Request) (client.PublisherOptions, error) { return options, nil }
	return g
}

func (g *testGateway) connectEncoder() (*rtmp.Client, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g, err)
	defer listener.Close()
	encoderSide, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(g, err)
	g.Cleanup(func() { encoderSide.Close() })
	gatewaySide, err := listener.Accept()
	require.NoError(g, err)
	g.unfinishedConnectionCount.Add(1)
	go func() {
		g.relay.ServeConn(g.Context(), gatewaySide, func() {})
		g.unfinishedConnectionCount.Add(-1)
	}()
	encoder, err := rtmp.NewClient(encoderSide, testChannel, testStreamKey)
	require.NoError(g, err)
	return encoder, encoderSide.(*net.TCPConn)
}

// publishClip connects an encoder that sends 600 ms of renditionCount renditions at once, and disconnects.
func (g *testGateway) publishClip(renditionCount int) {
	g.publishWhile(renditionCount, func(frameTime time.Duration) bool { return frameTime < 600*time.Millisecond })
}

// publishWhile connects an encoder that sends renditionCount renditions until waitForFrame returns false, and disconnects.
func (g *testGateway) publishWhile(renditionCount int, waitForFrame func(frameTime time.Duration) bool) {
	encoder, encoderSide := g.connectEncoder()
	source, err := synthetic.NewSource(synthetic.Options{Channel: testChannel, VideoBitrates: []int{300_000, 100_000}[:renditionCount], AudioBitrate: 64000})
	require.NoError(g, err)
	writePacket := func(track media.Track, packet rtmp.Packet) {
		if packet.IsVideo = track.IsVideo(); packet.IsVideo {
			packet.TrackID = uint8(track.Rendition())
		}
		require.NoError(g, encoder.WritePacket(packet))
	}
	for _, config := range source.Configs() {
		writePacket(config.Track, rtmp.Packet{IsConfig: true, Data: config.Data})
	}
	for waitForFrame(source.NextTime()) {
		frame := source.Next()
		writePacket(frame.Track, rtmp.Packet{Keyframe: frame.Keyframe, Timestamp: uint32(frame.Time.Milliseconds()), Data: frame.Data})
		g.writtenCounts[frame.Track]++
	}
	// The gateway closes its side once it has read every packet.
	require.NoError(g, encoderSide.CloseWrite())
	_, err = io.Copy(io.Discard, encoderSide)
	require.NoError(g, err)
}

func (g *testGateway) requireAllFramesSaved() {
	g.Helper()
	g.waitUntil(func() bool { return g.unfinishedConnectionCount.Load() == 0 })
	for track, writtenCount := range g.writtenCounts {
		require.Equal(g, writtenCount, g.savedCounts[track].Load(), "saved frames of track %s", media.Track(track))
	}
}

// listSavedTracks returns the tracks of each session with frames in the log, in the order of the sessions.
func (g *testGateway) listSavedTracks() (tracks []media.TrackSet) {
	bySession := map[uint64]media.TrackSet{}
	for record, err := range g.reader.ScanIndex(g.Context(), testChannel, time.Time{}, time.Time{}) {
		require.NoError(g, err)
		runs, err := recording.ListRuns(record)
		require.NoError(g, err)
		for _, run := range runs {
			bySession[run.Session] = bySession[run.Session].With(run.Track)
		}
	}
	for _, session := range slices.Sorted(maps.Keys(bySession)) {
		tracks = append(tracks, bySession[session])
	}
	return tracks
}

// logObserver receives each line of a logger.
type logObserver func(line string)

func (observe logObserver) Write(line []byte) (int, error) {
	observe(string(line))
	return len(line), nil
}

func TestGatewayKeepsItsBacklogWhenTheEncoderRestarts(t *testing.T) {
	g := newFixture(t).newGateway()
	g.isOffline.Store(true)
	var onlineTime atomic.Pointer[time.Time]
	g.relay.Logger = slog.New(slog.NewTextHandler(logObserver(func(line string) {
		if strings.Contains(line, "the next connection continues the backlog") {
			onlineTime.Store(new(time.Now()))
			g.isOffline.Store(false)
		}
	}), nil))
	for _, renditionCount := range []int{2, 1, 1, 2} {
		g.publishClip(renditionCount)
	}
	// The gateway has four sessions at most, so the fifth encoder continues the fourth's. Only live media changes
	// the tracks of the entries, so this encoder publishes until the gateway has reconnected, after a random delay.
	startTime, nextCheck := time.Now(), time.Duration(0)
	g.publishWhile(1, func(frameTime time.Duration) bool {
		require.Less(t, frameTime, testTimeout, "the last encoder is not on air")
		time.Sleep(time.Until(startTime.Add(frameTime)))
		if frameTime < nextCheck || g.savedCounts[media.TrackAudio].Load() == 0 {
			return true
		}
		nextCheck = time.Since(startTime) + 500*time.Millisecond
		return !slices.ContainsFunc(g.readEntries(), func(entry media.IndexEntry) bool {
			return !entry.Hold && entry.CaptureTime.After(*onlineTime.Load())
		})
	})
	g.requireAllFramesSaved()
	one := media.TrackSet(0).With(media.TrackAudio).With(media.TrackVideo0)
	two := one.With(media.VideoTrack(1))
	assert.Equal(t, []media.TrackSet{two, one, one, two}, g.listSavedTracks())
	entries := g.readEntries()
	assert.Len(t, entries[len(entries)-1].Tracks, 2, "the last encoder has one rendition")
}

func TestEncoderThatRestartsInAnOutageReplacesTheHostThatTookOver(t *testing.T) {
	g := newFixture(t).newGateway()
	g.isOffline.Store(true)
	g.publishClip(1)
	// The clip is sent at once, so its last frames count as captured when it ends.
	substitute := g.startHost(nil)
	g.waitForParts(3)
	g.publishClip(1)
	g.isOffline.Store(false)
	require.ErrorIs(t, g.waitForHost(substitute), client.ErrReplaced)
	g.requireAllFramesSaved()
	assert.Len(t, g.listSavedTracks(), 3)
}

func TestGatewayReachesTheReplicasAfterItsOnlyURLIsLost(t *testing.T) {
	g := newFixture(t).newGateway()
	g.publishClip(1)
	g.requireAllFramesSaved()
	g.cluster.Stop("a")
	g.hasOrigin.Store(false)
	g.publishClip(1)
	g.waitUntil(g.hasOrigin.Load)
}

func TestGatewayDisconnectsTheOlderOfTwoEncoders(t *testing.T) {
	g := newFixture(t).newGateway()
	older, _ := g.connectEncoder()
	g.publishClip(1)
	assert.ErrorContains(t, older.ReadStatus(), client.ErrReplaced.Error())
	g.requireAllFramesSaved()
}

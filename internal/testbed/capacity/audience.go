package capacity

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sort"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// One to two times reconnectDelay follows a viewer's error, so that the handshakes of refused viewers do not keep an edge full.
const reconnectDelay = 1500 * time.Millisecond

// audience is a growing set of viewers of one server. Unlike the viewers of a
// scenario they have no playout buffer and no ladder, so each is cheap.
type audience struct {
	mode      Mode
	endpoint  endpoint
	tlsConfig *tls.Config
	recorder  recorder
	// firstParts has the time from each push viewer's start to its first video part.
	firstParts recorder
	channels   []*watchedChannel
	// cumulativeWeights selects a channel by Zipf's law.
	cumulativeWeights []float64
	random            *rand.Rand
	viewerCount       int
	sessionLength     time.Duration
	tasks             sync.WaitGroup
}

// watchedChannel has the audio and the video of one channel.
type watchedChannel struct {
	name   string
	tracks [2]watchedTrack
}

type watchedTrack struct {
	catalog
	playlists playlistCache
	frames    frameCatalog
}

func findTrackPosition(track media.Track) int {
	if track == media.TrackAudio {
		return 0
	}
	return 1
}

func newAudience(mode Mode, endpoint endpoint, tlsConfig *tls.Config, channels []string, seed uint64) *audience {
	a := &audience{mode: mode, endpoint: endpoint, tlsConfig: tlsConfig.Clone(), random: rand.New(rand.NewPCG(seed, 0))}
	a.tlsConfig.ServerName, a.tlsConfig.NextProtos = loopbackHost, []string{"http/1.1"}
	if mode.Transport == TransportHTTP2TLS {
		a.tlsConfig.NextProtos = []string{"h2"}
	}
	total := 0.0
	for rank, name := range channels {
		channel := &watchedChannel{name: name}
		channel.tracks[0].channel, channel.tracks[0].isAudio, channel.tracks[1].channel = name, true, name
		channel.tracks[0].frames.channel, channel.tracks[0].frames.isAudio, channel.tracks[1].frames.channel = name, true, name
		total += 1 / float64(rank+1)
		a.channels, a.cumulativeWeights = append(a.channels, channel), append(a.cumulativeWeights, total)
	}
	return a
}

// newBurst returns an empty audience with a's channels and its own recorders.
func (a *audience) newBurst() *audience {
	return &audience{
		mode: a.mode, endpoint: a.endpoint, tlsConfig: a.tlsConfig, channels: a.channels, cumulativeWeights: a.cumulativeWeights,
		random: rand.New(rand.NewPCG(a.random.Uint64(), 0)),
	}
}

// grow adds viewers evenly over duration until there are viewerCount. They stop
// when ctx ends. The first viewers take one channel each.
func (a *audience) grow(ctx context.Context, viewerCount int, duration time.Duration) {
	const tick = 10 * time.Millisecond
	perTick := int(math.Ceil(float64(viewerCount-a.viewerCount) * float64(tick) / float64(max(duration, tick))))
	for a.viewerCount < viewerCount && ctx.Err() == nil {
		for range min(perTick, viewerCount-a.viewerCount) {
			if a.viewerCount < len(a.channels) {
				a.startViewer(ctx, a.channels[a.viewerCount])
			} else {
				a.startSessions(ctx, rand.New(rand.NewPCG(a.random.Uint64(), 0)))
			}
			a.viewerCount++
		}
		time.Sleep(tick)
	}
}

// startSessions starts a viewer of a random channel, and replaces it at the end of each session.
func (a *audience) startSessions(ctx context.Context, random *rand.Rand) {
	drawChannel := func() *watchedChannel {
		return a.channels[sort.SearchFloat64s(a.cumulativeWeights, random.Float64()*a.cumulativeWeights[len(a.channels)-1])]
	}
	if a.sessionLength == 0 {
		a.startViewer(ctx, drawChannel())
		return
	}
	a.tasks.Go(func() {
		for ctx.Err() == nil {
			session, cancel := context.WithTimeout(ctx, time.Duration(random.ExpFloat64()*float64(a.sessionLength)))
			a.startViewer(session, drawChannel())
			<-session.Done()
			cancel()
		}
	})
}

func (a *audience) startViewer(ctx context.Context, channel *watchedChannel) {
	switch {
	case a.mode.Protocol == ProtocolWebRTC:
		a.keepWatching(ctx, func() error { return a.watchWebRTC(ctx, channel) })
	case a.mode.Protocol != ProtocolHLS:
		startTime := time.Now()
		recordFirstPart := sync.OnceFunc(func() { a.firstParts.recordDelay(startTime) })
		a.keepConnected(ctx, func(connection net.Conn) error { return a.watchPush(connection, channel, recordFirstPart) })
	case a.mode.Transport == TransportHTTP2TLS:
		a.keepConnected(ctx, func(connection net.Conn) error { return runChainsOverHTTP2(connection, a.newChains(channel)) })
	default:
		for position := range chainsPerViewer {
			a.keepConnected(ctx, func(connection net.Conn) error { return runChainOverHTTP1(connection, a.newChains(channel)[position]) })
		}
	}
}

// keepConnected calls watch with a new connection until ctx ends.
func (a *audience) keepConnected(ctx context.Context, watch func(net.Conn) error) {
	a.keepWatching(ctx, func() error { return a.watchOnce(ctx, watch) })
}

// keepWatching records each error of watch, and calls it again until ctx ends.
func (a *audience) keepWatching(ctx context.Context, watch func() error) {
	a.tasks.Go(func() {
		for {
			err := watch()
			// A dial can reach the deadline of a session before ctx does.
			if deadline, hasDeadline := ctx.Deadline(); ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline) {
				return
			}
			a.recorder.recordError(err)
			time.Sleep(reconnectDelay + rand.N(reconnectDelay))
		}
	})
}

func (a *audience) watchOnce(ctx context.Context, watch func(net.Conn) error) error {
	address := a.endpoint.plainAddress
	if a.mode.Transport != TransportHTTP1 {
		address = a.endpoint.tlsAddress
	}
	connection, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	// A reset frees the port at once, for the next measurement.
	_ = connection.(*net.TCPConn).SetLinger(0)
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if a.mode.Transport == TransportHTTP1 {
		return watch(connection)
	}
	return watch(tls.Client(connection, a.tlsConfig))
}

func formatPushPath(channel string) string {
	return push.ChannelURL("", channel, "") + "push?tracks=audio,v0"
}

func (a *audience) watchPush(connection net.Conn, channel *watchedChannel, onVideo func()) error {
	var body io.Reader
	var err error
	path := formatPushPath(channel.name)
	if a.mode.Protocol == ProtocolFrames {
		path += "&chunks=1"
	}
	if a.mode.Transport == TransportHTTP2TLS {
		body, err = openHTTP2Stream(connection, path)
	} else {
		body, err = requestOverHTTP1(connection, bufio.NewReader(connection), path)
	}
	if err != nil {
		return err
	}
	reader := push.NewReader(body)
	if reader.ReuseBuffer = true; a.mode.Protocol == ProtocolFrames {
		return a.readFrames(reader, channel)
	}
	var previous [2]*verifiedPart
	for {
		message, err := reader.ReadMessage()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case push.Part:
			position := findTrackPosition(message.Track)
			if message.Track.IsVideo() {
				onVideo()
			}
			if previous[position], err = channel.tracks[position].verify(message.Index, message.Data, previous[position]); err != nil {
				return err
			}
			a.recorder.recordDelivery(previous[position].sendTime)
		case push.Gap:
			a.recorder.recordError(fmt.Errorf("gap in %s with cause %s", message.Track, message.Cause))
			previous = [2]*verifiedPart{}
		}
	}
}

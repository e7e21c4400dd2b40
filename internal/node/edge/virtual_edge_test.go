package edge

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
	"github.com/sobel-market/livedge/internal/testbed/virtualtcp"
)

const (
	// A frame reaches the virtual edge virtualChunkDelay after its capture, and an entry virtualEntryDelay after that of its end.
	virtualChunkDelay = 220 * time.Millisecond
	virtualEntryDelay = 235 * time.Millisecond
	// virtualUnsentBytes is TCP_NOTSENT_LOWAT.
	virtualUnsentBytes = 16 << 10
)

// virtualEdge serves one channel inside a synctest bubble, over connections in memory.
type virtualEdge struct {
	service  *Service
	accepted chan net.Conn
	ctx      context.Context
	url      string
	channel  *channel
	// isStreaming is true while the channel gets chunks.
	isStreaming atomic.Bool
}

// startVirtualEdge shares the environment of f, which is outside the bubble. The edge runs until ctx ends.
func startVirtualEdge(ctx context.Context, t *testing.T, f *fixture, group *scenario.ChannelGroup, path virtualPath) *virtualEdge {
	model := f.service
	s := &Service{
		env: model.env, source: &fakeSource{backfill: map[media.Track]uint64{}}, now: time.Now, limits: model.limits, metrics: model.metrics, admission: model.admission,
		cookies: model.cookies, healthyCMSD: model.healthyCMSD, degradedCMSD: model.degradedCMSD, coalescingTimeout: coalescingTimeout, channels: map[string]*channel{},
		getShowStatus: model.getShowStatus, showCheckSemaphore: make(chan struct{}, 1),
	}
	startTime := time.Now()
	s.computeBudget.readClock, s.eventPages = func() time.Duration { return time.Since(startTime) }, model.eventPages
	s.health.Store(&health{})
	s.viewerSample.Store(&nodeViewerSample{})
	v := &virtualEdge{service: s, accepted: make(chan net.Conn), ctx: ctx, url: "http://edge"}
	v.channel = s.openChannel(&cluster.Channel{ID: testChannel}, time.Now())
	v.isStreaming.Store(path.isStreaming)
	context.AfterFunc(ctx, v.channel.retire)
	go runVirtualOrigin(ctx, newVirtualSource(t, group), group, v.channel, &v.isStreaming)
	var listener net.Listener = v
	if path.usesKernel {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		var err error
		listener, err = config.Listen(ctx, "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		v.url = "http://" + listener.Addr().String()
	}
	go func() {
		options := httpserver.Options{NewExchange: func() httpserver.Exchange { return &exchange{service: s} }, UsesStandardLibrary: !path.usesKernel}
		_ = httpserver.Serve(ctx, options, httpserver.Listener{Listener: listener}) // Accept fails when ctx ends.
	}()
	return v
}

func (v *virtualEdge) Accept() (net.Conn, error) {
	select {
	case conn := <-v.accepted:
		return conn, nil
	case <-v.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (v *virtualEdge) Close() error   { return nil }
func (v *virtualEdge) Addr() net.Addr { return &net.TCPAddr{} }

func newVirtualSource(t *testing.T, group *scenario.ChannelGroup) *synthetic.Source {
	options := synthetic.Options{
		Channel: testChannel, AudioBitrate: int(1000 * group.AudioKbps), SampleRate: group.AudioSampleRate, FrameRate: group.FrameRate,
		KeyframeInterval: group.KeyframeInterval, KeyframeSizeFactor: group.KeyframeSize, BitrateVariation: group.BitrateVariation, StartTime: time.Now(),
	}
	for _, kbps := range group.LadderKbps {
		options.VideoBitrates = append(options.VideoBitrates, int(1000*kbps))
	}
	source, err := synthetic.NewSource(options)
	require.NoError(t, err)
	return source
}

// runVirtualOrigin cuts source into parts of 200 ms, which divides its keyframe interval.
func runVirtualOrigin(ctx context.Context, source *synthetic.Source, group *scenario.ChannelGroup, channel *channel, isStreaming *atomic.Bool) {
	const partDuration = 200 * time.Millisecond
	startTime := time.Now()
	for count := uint64(0); ctx.Err() == nil; count++ {
		entry := &media.IndexEntry{
			Index: media.FirstIndex(1) + count, Segment: media.FirstIndex(1) + count/5, PartInSegment: int(count % 5), Session: modelSession,
			Start: time.Duration(count) * partDuration, Duration: partDuration, CaptureTime: startTime.Add(time.Duration(count) * partDuration), CutDelay: 100 * time.Millisecond,
		}
		if entry.PartInSegment == 0 {
			entry.Configs = source.Configs()
		}
		var frames [media.TrackCount][]media.Frame
		var tracks [media.TrackCount]media.TrackEntry
		for _, config := range source.Configs() {
			tracks[config.Track] = media.TrackEntry{Track: config.Track, Timescale: media.VideoTimescale, InitVersion: config.Version(), Present: true}
		}
		tracks[media.TrackAudio].Timescale = uint32(group.AudioSampleRate)
		for source.NextTime() < entry.End()-time.Millisecond {
			next := source.Next()
			trackEntry, ticks := &tracks[next.Track], int64(media.AudioFrameSamples)
			if next.Track.IsVideo() {
				ticks = int64(media.VideoTimescale / group.FrameRate)
			}
			frame := media.Frame{DecodeTime: int64(next.Index) * ticks, Duration: ticks, Keyframe: next.Keyframe, Data: next.Data}
			if trackEntry.FrameCount == 0 {
				trackEntry.FirstFrame, trackEntry.StartTicks, trackEntry.Keyframe = next.Index, frame.DecodeTime, frame.Keyframe
			}
			frames[next.Track], trackEntry.FrameCount, trackEntry.DurationTicks = append(frames[next.Track], frame), trackEntry.FrameCount+1, trackEntry.DurationTicks+ticks
			if time.Sleep(time.Until(next.CaptureTime.Add(virtualChunkDelay))); isStreaming.Load() {
				channel.PutChunk(&media.Chunk{
					Track: next.Track, Session: modelSession, FirstFrame: next.Index, FrameCount: 1, Index: entry.Index, InitVersion: trackEntry.InitVersion, Timescale: trackEntry.Timescale,
					StartTicks: frame.DecodeTime, DurationTicks: ticks, CaptureTime: next.CaptureTime, Keyframe: frame.Keyframe, Payload: frame.AppendTo(nil),
				})
			}
		}
		for _, config := range source.Configs() {
			entry.Tracks = append(entry.Tracks, tracks[config.Track])
		}
		time.AfterFunc(time.Until(entry.CaptureTime.Add(partDuration+virtualEntryDelay)), func() {
			channel.PutEntry(entry, fmp4.AppendPart(nil, entry.Index, frames[media.TrackAudio]))
			for _, trackEntry := range entry.Tracks[1:] {
				channel.PutVideo(trackEntry.Track, entry.Index, fmp4.AppendPart(nil, entry.Index, frames[trackEntry.Track]))
			}
		})
	}
}

// proxiedSocket is the server's end of a connection through the emulator's proxy. It shows
// the bytes that the link has taken, and emulator.ServerBufferBytes more, with no round trip.
type proxiedSocket struct {
	// Conn carries the requests.
	net.Conn

	mutex        sync.Mutex // guards the fields below
	changed      *sync.Cond
	unsent       []byte
	writtenBytes int64
	isClosed     bool
}

func (s *proxiedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent, s.writtenBytes = append(s.unsent, data...), s.writtenBytes+int64(len(data))
	for s.changed.Broadcast(); len(s.unsent) > virtualUnsentBytes+emulator.ServerBufferBytes && !s.isClosed; {
		s.changed.Wait()
	}
	if s.isClosed {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func (s *proxiedSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Broadcast()
	return s.Conn.Close()
}

func (s *proxiedSocket) Measure() httpserver.SocketState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return httpserver.SocketState{WrittenBytes: s.writtenBytes, DeliveredBytes: s.writtenBytes - int64(max(0, len(s.unsent)-emulator.ServerBufferBytes))}
}

func (s *proxiedSocket) RestartCongestionControl() {}

func (s *proxiedSocket) LimitPacingRate(int) {}

// linkEnd is the end of a proxiedSocket that the last mile has.
type linkEnd struct {
	net.Conn
	socket *proxiedSocket
}

func (e linkEnd) Read(buffer []byte) (int, error) {
	s := e.socket
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.unsent) == 0 && !s.isClosed {
		s.changed.Wait()
	}
	size := copy(buffer, s.unsent)
	if s.unsent = s.unsent[size:]; size == 0 {
		return 0, io.EOF
	}
	s.changed.Broadcast()
	return size, nil
}

// Close discards the unsent bytes, as a reset does.
func (e linkEnd) Close() error {
	e.socket.mutex.Lock()
	e.socket.unsent = nil
	e.socket.mutex.Unlock()
	_ = e.socket.Close()
	return e.Conn.Close()
}

// newDialer returns the way to v through lastMile.
func (v *virtualEdge) newDialer(lastMile *emulator.LastMile, path virtualPath) emulator.DialFunc {
	accept := func(near, far net.Conn) (net.Conn, error) {
		select {
		case v.accepted <- far:
			return near, nil
		case <-v.ctx.Done():
			return nil, net.ErrClosed
		}
	}
	switch {
	case path.usesKernel:
		return lastMile.DialContext
	case path.isProxied:
		return lastMile.Wrap(func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			socket := &proxiedSocket{Conn: far}
			socket.changed = sync.NewCond(&socket.mutex)
			return accept(linkEnd{near, socket}, socket)
		})
	}
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		near, far, err := virtualtcp.Dial(ctx, lastMile)
		if err != nil {
			return nil, err
		}
		return accept(near, far)
	}
}

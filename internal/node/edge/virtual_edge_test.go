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
	channel  *channel
	// isStreaming is true while the channel gets chunks.
	isStreaming atomic.Bool
}

// startVirtualEdge shares the environment of f, which is outside the bubble. The edge runs until ctx ends.
func startVirtualEdge(ctx context.Context, t *testing.T, f *fixture, group *scenario.ChannelGroup, isStreaming bool) *virtualEdge {
	model := f.service
	s := &Service{
		env: model.env, source: &fakeSource{backfill: map[media.Track]uint64{}}, now: time.Now, limits: model.limits, metrics: model.metrics, admission: model.admission,
		cookies: model.cookies, healthyCMSD: model.healthyCMSD, degradedCMSD: model.degradedCMSD, coalescingTimeout: coalescingTimeout, channels: map[string]*channel{},
		getShowStatus: model.getShowStatus, showCheckSemaphore: make(chan struct{}, 1),
	}
	s.health.Store(&health{})
	s.viewerSample.Store(&nodeViewerSample{})
	v := &virtualEdge{service: s, accepted: make(chan net.Conn), ctx: ctx}
	v.channel = s.openChannel(&cluster.Channel{ID: testChannel}, time.Now())
	v.isStreaming.Store(isStreaming)
	context.AfterFunc(ctx, v.channel.retire)
	go runVirtualOrigin(ctx, newVirtualSource(t, group), group, v.channel, &v.isStreaming)
	go func() {
		options := httpserver.Options{NewExchange: func() httpserver.Exchange { return &exchange{service: s} }, UsesStandardLibrary: true}
		_ = httpserver.Serve(ctx, options, httpserver.Listener{Listener: v}) // Accept fails when ctx ends.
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

// acknowledgement states that the server knows from time on that byteCount bytes have arrived.
type acknowledgement struct {
	time      time.Time
	byteCount int64
}

// virtualSocket is the server's end of a connection. It has a send buffer, and cumulative
// acknowledgements that take half a round trip from the viewer's reads.
type virtualSocket struct {
	// Conn carries the requests.
	net.Conn
	roundTrip time.Duration
	// hiddenBytes, unless 0, makes the socket show what the emulator's proxy does: the
	// bytes that the link has taken, and this many more, with no round trip.
	hiddenBytes int64

	mutex            sync.Mutex // guards the fields below
	changed          *sync.Cond
	unsent           []byte
	state            httpserver.SocketState
	readBytes        int64
	acknowledgements []acknowledgement
	isClosed         bool
}

func (s *virtualSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent, s.state.WrittenBytes = append(s.unsent, data...), s.state.WrittenBytes+int64(len(data))
	for s.changed.Broadcast(); len(s.unsent) > virtualUnsentBytes+int(s.hiddenBytes) && !s.isClosed; {
		s.changed.Wait()
	}
	if s.isClosed {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

func (s *virtualSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Broadcast()
	return s.Conn.Close()
}

func (s *virtualSocket) Measure() httpserver.SocketState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.acknowledgements) > 0 && !s.acknowledgements[0].time.After(time.Now()); s.acknowledgements = s.acknowledgements[1:] {
		s.state.DeliveredBytes, s.state.RoundTrip = s.acknowledgements[0].byteCount, s.roundTrip
	}
	if s.hiddenBytes > 0 {
		s.state.DeliveredBytes, s.state.RoundTrip = s.state.WrittenBytes-max(0, int64(len(s.unsent))-s.hiddenBytes), 0
	}
	return s.state
}

// linkEnd is the end of a virtualSocket that the last mile has.
type linkEnd struct {
	net.Conn
	socket *virtualSocket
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

// viewerEnd acknowledges what the viewer reads.
type viewerEnd struct {
	net.Conn
	socket *virtualSocket
}

func (e viewerEnd) Read(buffer []byte) (int, error) {
	size, err := e.Conn.Read(buffer)
	s := e.socket
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readBytes += int64(size)
	s.acknowledgements = append(s.acknowledgements, acknowledgement{time.Now().Add(s.roundTrip / 2), s.readBytes})
	return size, err
}

// newDialer returns the way to v through lastMile.
func (v *virtualEdge) newDialer(lastMile *emulator.LastMile, roundTrip time.Duration, hiddenBytes int64) emulator.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		near, far := net.Pipe()
		socket := &virtualSocket{Conn: far, roundTrip: roundTrip, hiddenBytes: hiddenBytes, state: httpserver.SocketState{RoundTrip: roundTrip}}
		socket.changed = sync.NewCond(&socket.mutex)
		conn, err := lastMile.Wrap(func(context.Context, string, string) (net.Conn, error) {
			select {
			case v.accepted <- socket:
				return linkEnd{near, socket}, nil
			case <-v.ctx.Done():
				return nil, net.ErrClosed
			}
		})(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return viewerEnd{conn, socket}, nil
	}
}

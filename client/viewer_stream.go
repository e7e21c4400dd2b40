package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/ladder"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	noVideo = media.TrackIndex
	// maxRetiredDuration covers the wait for a keyframe of the replacement.
	maxRetiredDuration = 5 * time.Second
	// maxReadGap caps each wait for bytes in a transfer's duration. A longer wait
	// is a retransmission or an outage, and says nothing about the bandwidth.
	maxReadGap = 120 * time.Millisecond
)

// streamRole says why a stream is open. Streams overlap, and the first copy of a
// part to arrive is played, so every change of streams is make-before-break.
type streamRole uint8

const (
	// roleActive streams are those that the ladder and the route select.
	roleActive streamRole = iota
	// roleHedge streams carry audio from an edge that may replace the serving one.
	roleHedge
	// roleRetired streams continue until active ones have caught up with them.
	roleRetired
)

// streamTracks is what one stream carries.
type streamTracks struct {
	audio bool
	video Track
}

// viewerStream is one connection: a push response, or one track of LL-HLS.
type viewerStream struct {
	streamTracks
	edge    push.Edge
	request push.Request
	cancel  context.CancelFunc
	// meter belongs to the stream's goroutine. Viewer.mutex guards the remaining fields.
	meter  transferMeter
	role   streamRole
	closed bool
	// roleTime is when the stream got its role, and messageTime when its last message was complete.
	roleTime, messageTime time.Duration
	// answered is true once the edge has sent a state. degraded, isolated and
	// available are its last one.
	answered, degraded, isolated bool
	available                    media.TrackSet
	// A hedge has been ahead of the serving edge since leadTime, unless that is 0.
	// isInBackoff is true if it opened during a backoff, and wasAhead if its first playlist had a new part.
	leadTime              time.Duration
	isInBackoff, wasAhead bool
	// Each next field is one more than the last index of its kind on this stream, or 0.
	nextEntry, nextAudio, nextVideo uint64
	// isLive is true once the stream has waited for a part, so its backlog has arrived.
	isLive, hasVideoPart bool
	// lateCount counts the latest video parts that arrived after they were due.
	lateCount int
	// skipCause explains the video that request leaves out.
	skipCause string
}

func (s *viewerStream) measureSilence(now time.Duration) time.Duration {
	return now - time.Duration(s.meter.readTime.Load())
}

// selectVideo returns the track that the ladder requests.
func (v *Viewer) selectVideo() Track {
	if rendition := v.ladder.Rendition(); rendition != ladder.AudioOnly {
		return media.VideoTrack(rendition)
	}
	return noVideo
}

func (v *Viewer) findStream(matches func(*viewerStream) bool) *viewerStream {
	if position := slices.IndexFunc(v.streams, matches); position >= 0 {
		return v.streams[position]
	}
	return nil
}

func (v *Viewer) closeStreams(matches func(*viewerStream) bool) {
	v.streams = slices.DeleteFunc(v.streams, func(stream *viewerStream) bool {
		if stream.closed = matches(stream); stream.closed {
			stream.cancel()
		}
		return stream.closed
	})
}

// reconcileStreams opens the streams that the ladder and the route select, and
// closes the others once they are replaced.
func (v *Viewer) reconcileStreams(now time.Duration) {
	video := v.selectVideo()
	if v.isInOutage {
		video = noVideo
	}
	required := []streamTracks{{video: video}, {audio: true}}
	if video == noVideo || v.options.Protocol == ProtocolPushSingle {
		required = []streamTracks{{audio: true, video: video}}
	}
	for _, stream := range v.streams {
		if stream.role == roleActive && (stream.edge.URL != v.edge.URL || !slices.Contains(required, stream.streamTracks)) {
			stream.role, stream.roleTime = roleRetired, now
		}
	}
	hasAudio, hasVideo := false, video == noVideo
	for _, tracks := range required {
		stream := v.findStream(func(stream *viewerStream) bool { return stream.role == roleActive && stream.streamTracks == tracks })
		if stream == nil && now >= v.retryTime {
			stream = v.resumeStream(now, tracks)
		}
		if stream != nil {
			hasAudio = hasAudio || tracks.audio && stream.nextAudio >= v.nextAudio
			hasVideo = hasVideo || tracks.video != noVideo && v.videoTrack == video && stream.nextVideo >= v.nextVideo
		}
	}
	v.closeStreams(func(stream *viewerStream) bool {
		isReplaced := (hasAudio || !stream.audio) && (hasVideo || stream.video == noVideo)
		return stream.role == roleRetired && (isReplaced || now-stream.roleTime > maxRetiredDuration)
	})
}

// resumeStream makes a stream for tracks active. It reuses a retired one, as after a failed step up.
func (v *Viewer) resumeStream(now time.Duration, tracks streamTracks) *viewerStream {
	stream := v.findStream(func(stream *viewerStream) bool {
		return stream.role == roleRetired && stream.streamTracks == tracks && stream.edge.URL == v.edge.URL &&
			tracks.video == v.videoTrack && now-stream.messageTime < idleTickInterval
	})
	if stream == nil {
		return v.openStream(now, v.edge, tracks, roleActive)
	}
	stream.role = roleActive
	return stream
}

func (v *Viewer) openStream(now time.Duration, edge push.Edge, tracks streamTracks, role streamRole) *viewerStream {
	ctx, cancel := context.WithCancel(v.ctx)
	stream := &viewerStream{
		streamTracks: tracks, edge: edge, request: v.buildRequest(now, tracks), cancel: cancel, role: role, roleTime: now, messageTime: now,
	}
	if stream.skipCause = ViewerGapLadderStep; v.buffer.HasStarted() && v.buffer.IsEmpty() {
		stream.skipCause = ViewerGapViewerOutage
	}
	stream.meter.viewer, stream.meter.stream = v, stream
	stream.meter.readTime.Store(int64(now))
	v.streams = append(v.streams, stream)
	position := v.listedPosition
	var conn *httpconn.Conn
	if role == roleActive {
		conn = v.takeIdleConn(ctx, edge.URL)
	}
	v.goroutines.Go(func() {
		err := v.runStream(ctx, stream, conn, position)
		v.update(stream, func(now time.Duration) { v.handleStreamEnd(now, stream, err) })
	})
	return stream
}

func (v *Viewer) runStream(ctx context.Context, stream *viewerStream, conn *httpconn.Conn, position playlistPosition) (err error) {
	report := ViewerResponse{
		EdgeURL: stream.edge.URL, Kind: ViewerRequestPush, Track: stream.video, Index: stream.request.From, Reconnect: true, Requested: time.Now(),
	}
	if stream.video == noVideo {
		report.Track = media.TrackAudio
	}
	if v.options.Protocol == ProtocolHLS {
		report.Kind = ViewerRequestPlaylist
	}
	if conn == nil {
		if conn, err = v.dial(ctx, report); err != nil {
			return err
		}
	}
	defer conn.Close()
	conn.OnRead = stream.meter.observeRead
	if v.options.Protocol == ProtocolHLS {
		return (&hlsReader{viewer: v, stream: stream, conn: conn, track: report.Track, position: position}).run(ctx)
	}
	return v.readPush(ctx, stream, conn, report)
}

func (v *Viewer) handleStreamEnd(now time.Duration, stream *viewerStream, err error) {
	v.closeStreams(func(other *viewerStream) bool { return other == stream })
	switch {
	case errors.Is(err, ErrViewerUnauthorized):
		v.stop(err)
	case errors.Is(err, errShowEnded) && stream.audio && stream.role == roleActive:
		v.showEnded = true
	case stream.role != roleActive:
	case stream.audio || stream.edge.URL != v.edge.URL:
		v.handleEdgeFailure(now, stream.edge)
	default:
		// If the edge has failed, the audio stream shows it and resets this delay.
		v.retryTime = now + addJitter(minRetryDelay<<min(v.videoFailureCount, 3))
		v.videoFailureCount++
	}
}

// transfer is the measurement of one part.
type transfer struct {
	// idle is the wait before the first byte, which arrived at started.
	idle, started time.Duration
	// byteCount bytes arrived on all connections in duration, after the first read.
	byteCount int
	duration  time.Duration
}

// transferMeter times the socket reads of one connection.
type transferMeter struct {
	viewer *Viewer
	// stream is nil for a probe.
	stream   *viewerStream
	readTime atomic.Int64
	// finishTime is when the previous transfer ended.
	finishTime, checkedDuration time.Duration
	baseBytes                   int64
	isActive                    bool
	current                     transfer
	// beforePause is the part of current before its first long wait. If the link
	// collapses during a transfer, those bytes would hide how slow it has become.
	beforePause transfer
	hasPaused   bool
}

func (m *transferMeter) begin() {
	started := time.Duration(m.readTime.Load())
	m.current, m.baseBytes, m.isActive, m.checkedDuration = transfer{started: started}, m.viewer.receivedBytes.Load(), true, 0
	if m.beforePause, m.hasPaused = (transfer{}), false; m.finishTime > 0 {
		m.current.idle = started - m.finishTime
	}
}

func (m *transferMeter) observeRead(byteCount int) {
	now, total := m.viewer.readClock(), m.viewer.receivedBytes.Add(int64(byteCount))
	m.viewer.readTime.Store(int64(now))
	gap := now - time.Duration(m.readTime.Swap(int64(now)))
	if !m.isActive {
		return
	}
	if gap >= maxReadGap/2 && !m.hasPaused {
		m.beforePause, m.hasPaused = m.current, true
	}
	m.current.byteCount = int(total - m.baseBytes)
	m.current.duration += min(gap, maxReadGap)
	if m.stream != nil && m.stream.video != noVideo && m.current.duration >= max(ladder.MinBacklogDuration, m.checkedDuration+busyTickInterval) {
		m.checkedDuration = m.current.duration
		progress := transfer{byteCount: m.current.byteCount - m.beforePause.byteCount, duration: m.current.duration - m.beforePause.duration}
		m.viewer.update(m.stream, func(now time.Duration) { m.viewer.observeBacklog(now, m.stream, 0, progress) })
	}
}

// finish ends a transfer of size bytes.
func (m *transferMeter) finish(size int) transfer {
	m.isActive, m.finishTime = false, time.Duration(m.readTime.Load())
	if m.current.duration < 5*time.Millisecond {
		m.current.byteCount = size // Most of it arrived with the first read.
	}
	return m.current
}

// bodyPools hold message bodies by size class, so an idle viewer holds none.
var bodyPools [2]sync.Pool

// readBody reads size bytes and passes them to consume, which must not retain them.
func readBody(reader io.Reader, size uint64, consume func(body []byte) error) error {
	const smallSize = 8 << 10
	if size > push.MaxMessageSize {
		return fmt.Errorf("body size %d exceeds the limit %d", size, push.MaxMessageSize)
	}
	pool := &bodyPools[min(size/smallSize, 1)]
	buffer, _ := pool.Get().(*[]byte)
	if buffer == nil {
		buffer = new([]byte)
	}
	defer pool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], max(int(size), smallSize))[:size]
	if _, err := io.ReadFull(reader, *buffer); err != nil {
		return err
	}
	return consume(*buffer)
}
